#include "recipes/array_head.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cstring>
#include <stdexcept>

#include "base/upload_keys.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

// The head follows the elements, which so keep their alignment. Then come its length and this.
constexpr std::string_view kArrayMark = "holdfast array 1";
using HeadLength = uint16_t;

}  // namespace

Value ArrayHead::with(std::string_view elements) const {
  std::string tail = encode(*this);
  const auto length = static_cast<HeadLength>(tail.size());
  tail.append(reinterpret_cast<const char*>(&length), sizeof length).append(kArrayMark);
  return Value::copy_of(elements, tail);
}

namespace {

std::optional<ArrayHead> head_in(std::string_view rest) {
  HeadLength length = 0;
  if (!rest.ends_with(kArrayMark) || rest.size() < kArrayMark.size() + sizeof length) return {};
  rest.remove_suffix(kArrayMark.size() + sizeof length);
  std::memcpy(&length, rest.data() + rest.size(), sizeof length);
  if (length > rest.size()) return {};
  auto head = decode<ArrayHead>(rest.substr(rest.size() - length));
  if (!head || head->shape.extents.size() > kMaxDimensions) return {};
  const bool is_whole = head->upload == 0
                            ? head->shape.bytes() == rest.size() - length
                            : head->chunk_bytes > ArrayHead::kChunkBytes / 2 &&
                                  head->chunk_bytes <= kMaxValueBytes &&
                                  head->chunk_bytes % head->shape.element_bytes() == 0;
  return is_whole ? head : std::nullopt;
}

}  // namespace

std::optional<ArrayHead> ArrayHead::of(const Value& value) { return head_in(value.bytes()); }

uint64_t ArrayHead::upload_in(std::string_view value) {
  try {
    return head_in(value).value_or(ArrayHead{}).upload;
  } catch (const std::exception&) {
    return 0;  // Its shape makes no sense, so no array has it.
  }
}

std::string chunk_key(std::string_view array, uint64_t upload, uint64_t index) {
  return fmt::format("{}{}{:x}/{}", array, kChunkMark, upload, index);
}

std::optional<ChunkName> ChunkName::of(std::string_view key) {
  if (key.find(kChunkMark) == std::string_view::npos) return std::nullopt;
  const std::string_view text = key.substr(key.rfind(kChunkMark) + kChunkMark.size());
  const std::vector<absl::string_view> words =
      absl::StrSplit(absl::string_view(text.data(), text.size()), '/');
  ChunkName name;
  if (words.size() != 2 || !absl::SimpleHexAtoi(words[0], &name.upload) ||
      !absl::SimpleAtoi(words[1], &name.index)) {
    return std::nullopt;
  }
  return name;
}

}  // namespace holdfast::core
