#pragma once

#include <algorithm>
#include <bit>
#include <string_view>

#include "base/value.h"
#include "wire/shapes.h"

namespace holdfast::core {

static_assert(std::endian::native == std::endian::little, "fixed-width fields are little-endian");

constexpr size_t varint_bytes(uint64_t number) { return (std::bit_width(number | 1U) + 6) / 7; }

inline char* write_varint(char* out, uint64_t number) {
  for (; number >= 0x80; number >>= 7) *out++ = static_cast<char>(number | 0x80);
  *out++ = static_cast<char>(number);
  return out;
}

// Counts what a Writer would write.
struct Measurer {
  size_t total = 0;
  size_t large = 0;  // The part of `total` that is the bytes of large values.

  void varint(uint64_t number) { total += varint_bytes(number); }
  void raw(std::string_view bytes) { total += bytes.size(); }
  void payload(const Value& value) {
    total += value.size();
    if (value.large()) large += value.size();
  }
};

// Writes into room that a Measurer has sized.
struct Writer {
  char* out = nullptr;
  std::vector<Value>* attachments = nullptr;  // If set, large values go here instead.

  void varint(uint64_t number) { out = write_varint(out, number); }
  void raw(std::string_view bytes) { out = std::copy(bytes.begin(), bytes.end(), out); }
  void payload(const Value& value) {
    if (attachments != nullptr && value.large()) {
      attachments->push_back(value);
    } else {
      raw(value.bytes());
      out = std::fill_n(out, value.size() - value.bytes().size(), 0);  // Hollow values only.
    }
  }
};

inline uint64_t marked_size(const Value& value) {
  return value.size() + (value.is_head() ? shapes::kHeadMark : 0);
}

template <class Sink, class T>
void put(Sink& sink, const T& item) {
  if constexpr (shapes::Byte<T>) {
    const auto byte = static_cast<char>(item);
    sink.raw({&byte, 1});
  } else if constexpr (std::is_enum_v<T>) {
    sink.varint(static_cast<uint64_t>(item));
  } else if constexpr (std::is_unsigned_v<T>) {
    sink.varint(item);
  } else if constexpr (std::is_integral_v<T>) {  // Zigzag, so that small negatives stay short.
    const auto bits = static_cast<uint64_t>(item) << 1;
    sink.varint(item < 0 ? ~bits : bits);
  } else if constexpr (std::is_same_v<T, Duration>) {
    put(sink, item.count());
  } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
    sink.varint(item.size());
    sink.raw(item);
  } else if constexpr (std::is_same_v<T, Value>) {
    sink.varint(marked_size(item));
    if (item.size() == 0) return;
    const auto checksum = std::bit_cast<std::array<char, sizeof(uint32_t)>>(item.checksum());
    sink.raw({checksum.data(), checksum.size()});
    sink.payload(item);
  } else if constexpr (shapes::kIsList<T> || shapes::kIsArray<T>) {
    if constexpr (shapes::kIsList<T>) sink.varint(item.size());
    for (const auto& element : item) put(sink, element);
  } else if constexpr (shapes::kIsInstance<T, std::pair>) {
    put(sink, item.first);
    put(sink, item.second);
  } else if constexpr (shapes::kIsInstance<T, std::optional>) {
    put(sink, item.has_value());
    if (item) put(sink, *item);
  } else if constexpr (shapes::kIsInstance<T, std::variant>) {
    sink.varint(item.index());
    std::visit([&](const auto& held) { put(sink, held); }, item);
  } else {
    std::apply([&](const auto&... field) { (put(sink, field), ...); }, item.fields());
  }
}

}  // namespace holdfast::core
