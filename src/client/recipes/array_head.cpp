#include "client/recipes/array_head.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cstring>
#include <stdexcept>

#include "base/upload_keys.h"
#include "wire/codec.h"
#include "wire/excerpt.h"

namespace holdfast::core {
namespace {

// The head follows the elements, which so keep their alignment. Then come its length and this.
constexpr std::string_view kArrayMark = "holdfast array 1";
using HeadLength = uint16_t;

bool is_shape_of_an_array(const ArrayShape& shape) {
  try {
    std::ignore = shape.bytes();
  } catch (const std::invalid_argument&) {
    return false;
  }
  return shape.extents.size() <= kMaxDimensions;
}

}  // namespace

Value ArrayHead::with(std::string_view elements) const {
  std::string tail = encode(*this);
  const auto length = static_cast<HeadLength>(tail.size());
  tail.append(reinterpret_cast<const char*>(&length), sizeof length).append(kArrayMark);
  return Value::copy_of(elements, tail);
}

std::optional<ArrayHead> ArrayHead::at_end_of(std::string_view tail, uint64_t size) {
  std::string_view rest = tail;
  HeadLength length = 0;
  if (!rest.ends_with(kArrayMark) || rest.size() < kArrayMark.size() + sizeof length) return {};
  rest.remove_suffix(kArrayMark.size() + sizeof length);
  std::memcpy(&length, rest.data() + rest.size(), sizeof length);
  if (length > rest.size()) return {};
  auto head = decode<ArrayHead>(rest.substr(rest.size() - length));
  if (!head || !is_shape_of_an_array(head->shape)) return {};
  const bool is_whole = head->upload == 0
                            ? head->shape.bytes() == size - tail.size() + rest.size() - length
                            : head->chunk_bytes > ArrayHead::kChunkBytes / 2 &&
                                  head->chunk_bytes <= kMaxValueBytes &&
                                  head->chunk_bytes % head->shape.element_bytes() == 0;
  return is_whole ? head : std::nullopt;
}

std::optional<ArrayHead> ArrayHead::of(const Value& value) {
  return at_end_of(value.bytes(), value.bytes().size());
}

std::optional<ArrayHead> ArrayHead::in_answer(const Outcome& got, size_t tail_bytes) {
  if (!is_excerpt(got)) return of(got.value);
  const std::string_view bytes = got.value.bytes();
  return at_end_of(bytes.substr(bytes.size() - std::min(tail_bytes, bytes.size())),
                   whole_size(got));
}

uint64_t ArrayHead::upload_in(std::string_view value) {
  return at_end_of(value, value.size()).value_or(ArrayHead{}).upload;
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
