#pragma once

#include <algorithm>
#include <cstring>
#include <limits>
#include <string_view>

#include "base/value.h"
#include "wire/shapes.h"

namespace holdfast::core {

// Reads what encoder.h wrote. It trusts nothing: memory use is in proportion to the input, and a
// value that fails its checksum is malformed.
class Decoder {
 public:
  explicit Decoder(std::string_view input) : rest_(input) {}
  // For a frame's body. Large values are left unfilled and listed in `attachments`, which may add
  // up to `attachment_room` bytes. One that there is no memory for is left refused.
  Decoder(std::string_view input, std::vector<Value>& attachments, size_t attachment_room)
      : rest_(input), attachments_(&attachments), attachment_room_(attachment_room) {}

  // Whether the input is exactly one T. `item` must be freshly constructed.
  template <class T>
  [[nodiscard]] bool read_all(T& item) {
    return read(item) && rest_.empty();
  }

 private:
  static constexpr size_t kMaxReserveBytes = size_t{16} << 10;

  template <class T>
  bool read(T& item) {
    if constexpr (std::is_enum_v<T>) {
      return read_number(item, static_cast<uint64_t>(T::kLast));
    } else if constexpr (std::is_same_v<T, bool>) {
      return read_number(item, 1);
    } else if constexpr (shapes::Byte<T>) {
      return read_raw(&item, 1);
    } else if constexpr (std::is_unsigned_v<T>) {
      return read_number(item, std::numeric_limits<T>::max());
    } else if constexpr (std::is_integral_v<T>) {
      uint64_t bits = 0;
      if (!read_number(bits, std::numeric_limits<std::make_unsigned_t<T>>::max())) return false;
      item = static_cast<T>((bits & 1U) != 0 ? ~(bits >> 1) : bits >> 1);
      return true;
    } else if constexpr (shapes::kIsList<T>) {
      return read_list(item);
    } else if constexpr (shapes::kIsArray<T>) {
      return std::ranges::all_of(item, [this](auto& element) { return this->read(element); });
    } else if constexpr (shapes::kIsInstance<T, std::pair>) {
      return read(item.first) && read(item.second);
    } else if constexpr (shapes::kIsInstance<T, std::optional>) {
      bool present = false;
      return read(present) && (!present || read(item.emplace()));
    } else if constexpr (shapes::kIsInstance<T, std::variant>) {
      return read_variant(item, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (requires { T::kCannotBeRefused; }) {
      cannot_refuse_ = true;
      const bool is_read = read_fields(item);
      cannot_refuse_ = false;
      return is_read;
    } else {
      return read_fields(item);
    }
  }

  template <class T>
  bool read_fields(T& item) {
    return std::apply([&](auto&... field) { return (this->read(field) && ...); }, item.fields());
  }

  bool read(Duration& duration) {
    Duration::rep count = 0;
    if (!read(count)) return false;
    duration = Duration(count);
    return true;
  }

  // The text stays in the input, so this is not for a message, which outlives its frame.
  bool read(std::string_view& text) {
    size_t size = 0;
    if (!read_length(size)) return false;
    text = {rest_.data(), size};
    rest_.remove_prefix(size);
    return true;
  }

  bool read(std::string& text) {
    std::string_view bytes;
    if (!read(bytes)) return false;
    text = bytes;
    return true;
  }

  bool read(Value& value) {
    size_t size = 0;
    uint32_t checksum = 0;
    if (!read(size)) return false;
    if (size == 0) return true;
    const bool is_head = size > shapes::kHeadMark && size - shapes::kHeadMark <= kMostHeadBytes;
    if (is_head) size -= shapes::kHeadMark;
    if (!read_raw(&checksum, sizeof checksum)) return false;
    const bool attached = attachments_ != nullptr && size >= kLargeValueBytes;
    if (size > (attached ? attachment_room_ : rest_.size())) return false;
    if (cannot_refuse_ && size > kMostLoggedBytes) return false;
    const auto make = [&] { return Value::uninitialized(size, checksum); };
    value = attached && !cannot_refuse_ ? Value::or_refused(size, make) : make();
    if (is_head) value.mark_as_head();
    if (!attached) return read_raw(value.writable().data(), size) && value.intact();
    attachment_room_ -= size;
    attachments_->push_back(value);
    return true;
  }

  template <class List>
  bool read_list(List& list) {
    using Element = typename List::value_type;
    static_assert(!std::is_empty_v<Element>, "a list's length is bounded by its bytes");
    size_t count = 0;
    if (!read_length(count)) return false;
    list.reserve(std::min(count, kMaxReserveBytes / sizeof(Element)));
    for (; count > 0; --count) {
      if (!read(list.emplace_back())) return false;
    }
    return true;
  }

  template <class Variant, size_t... Index>
  bool read_variant(Variant& variant, std::index_sequence<Index...> /*indices*/) {
    size_t index = 0;
    return read(index) && ((index == Index && read(variant.template emplace<Index>())) || ...);
  }

  bool read_length(size_t& length) { return read(length) && length <= rest_.size(); }

  template <class T>
  bool read_number(T& item, uint64_t most) {
    uint64_t number = 0;
    if (!read_varint(number) || number > most) return false;
    item = static_cast<T>(number);
    return true;
  }

  bool read_varint(uint64_t& number) {
    for (int shift = 0; shift < 64 && !rest_.empty(); shift += 7) {
      const uint64_t byte = static_cast<uint8_t>(rest_.front());
      rest_.remove_prefix(1);
      number |= (byte & 0x7FU) << shift;
      // Only the shortest form counts, so that every item has one encoding.
      if (byte < 0x80) return shift == 0 || (byte != 0 && (shift < 63 || byte == 1));
    }
    return false;
  }

  bool read_raw(void* out, size_t size) {
    if (size > rest_.size()) return false;
    std::memcpy(out, rest_.data(), size);
    rest_.remove_prefix(size);
    return true;
  }

  std::string_view rest_;
  std::vector<Value>* attachments_ = nullptr;
  size_t attachment_room_ = 0;
  bool cannot_refuse_ = false;
};

}  // namespace holdfast::core
