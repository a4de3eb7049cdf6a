// The arguments of the C++ API. None of these types owns the memory that it names.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <forward_list>
#include <ranges>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "holdfast/holdfast.h"

namespace holdfast {

// Any std::chrono duration converts to this.
using Seconds = std::chrono::duration<double>;
inline constexpr Seconds kForever{HOLDFAST_FOREVER};

// A string, vector, array or span of plain data.
template <class Range>
concept PlainRange = std::ranges::contiguous_range<Range> && std::ranges::sized_range<Range> &&
    std::is_trivially_copyable_v<std::ranges::range_value_t<Range>>;

// NOLINTBEGIN(google-explicit-constructor): containers are meant to convert.

namespace detail {

// The element of a string literal, with any prefix.
template <class T>
concept Character = std::is_same_v<T, char> || std::is_same_v<T, char8_t> ||
    std::is_same_v<T, char16_t> || std::is_same_v<T, char32_t> || std::is_same_v<T, wchar_t>;

// From an object that converts to a C string.
struct ConvertedText {
  template <class Text>
  requires std::is_class_v<std::remove_reference_t<Text>> &&
      std::is_convertible_v<Text, const char*>
      ConvertedText(Text&& object)  // NOLINT(bugprone-forwarding-reference-overload)
      : text(std::forward<Text>(object)) {}

  const char* text;
};

}  // namespace detail

// A value to store. A container gives all of its bytes. A string literal, or a C string that is
// given as a pointer, ends before its NUL.
struct Bytes {
  constexpr Bytes(const void* data, std::size_t size) : data(data), size(size) {}
  // A plain `const char*` would also take arrays whose size is not part of their type.
  template <class Char>
  requires std::is_same_v<const Char, const char> Bytes(Char* const& text)
      : Bytes(std::string_view(text)) {}
  Bytes(detail::ConvertedText converted) : Bytes(converted.text) {}
  // Any other array of const characters could be text or data, and a guess would lose bytes. If the
  // compiler stops here, write std::span(array) for all of it, or std::string_view(array) for text.
  template <detail::Character Char, std::size_t Size>
  consteval Bytes(const Char (&text)[Size])
      : Bytes(text, sizeof text - (text[Size - 1] == Char{} ? sizeof(Char) : 0)) {
    if (size < sizeof text && std::char_traits<Char>::length(text) + 1 < Size) {
      use_span_or_string_view();
    }
  }
  template <detail::Character Char, std::size_t Size>
  Bytes(Char (&array)[Size]) : Bytes(array, sizeof array) {}
  template <PlainRange Range>
  requires(!detail::Character<std::remove_extent_t<Range>>) Bytes(const Range& range)
      : Bytes(std::ranges::data(range),
              std::ranges::size(range) * sizeof(std::ranges::range_value_t<Range>)) {}

  const void* data;
  std::size_t size;

 private:
  static void use_span_or_string_view() {}  // Not constexpr, so calling it stops the compiler.
};

// Memory to read a value into.
struct Buffer {
  Buffer(void* data, std::size_t size) : data(data), size(size) {}
  template <PlainRange Range>
  Buffer(Range&& range)  // NOLINT(bugprone-forwarding-reference-overload): a Buffer is no range.
      : Buffer(std::ranges::data(range),
               std::ranges::size(range) * sizeof(std::ranges::range_value_t<Range>)) {}

  void* data;
  std::size_t size;
};

// Unlike a std::pair, this can be made from a string literal.
struct KeyValue {
  KeyValue(std::string_view key, Bytes value) : key(key), value(value) {}
  template <class Key, class Value>
  KeyValue(const std::pair<Key, Value>& pair) : key(pair.first), value(pair.second) {}

  std::string_view key;
  Bytes value;
};

// NOLINTEND(google-explicit-constructor)

// One call of a batch, a task or a queue. Its key and value must last until it is handed to the
// store, and a buffer until its result is handed back.
class Call {
 public:
  static Call get(std::string_view key) { return {HOLDFAST_GET, key}; }
  static Call get_into(std::string_view key, Buffer buffer) {
    Call call(HOLDFAST_GET_INTO, key);
    call.raw_.buffer = buffer.data;
    call.raw_.capacity = buffer.size;
    return call;
  }
  static Call get_range(std::string_view key, std::int64_t offset, std::size_t size = SIZE_MAX) {
    return get_range_into(key, offset, {nullptr, size}).as(HOLDFAST_GET_RANGE);
  }
  static Call get_range_into(std::string_view key, std::int64_t offset, Buffer buffer) {
    Call call = get_into(key, buffer).as(HOLDFAST_GET_RANGE_INTO);
    call.raw_.amount = offset;
    return call;
  }
  static Call put(std::string_view key, Bytes value) { return {HOLDFAST_PUT, key, 0, value}; }
  static Call put_if(std::string_view key, Bytes value, std::uint64_t version) {
    return {HOLDFAST_PUT_IF, key, version, value};
  }
  static Call erase(std::string_view key) { return {HOLDFAST_ERASE, key}; }
  static Call erase_if(std::string_view key, std::uint64_t version) {
    return {HOLDFAST_ERASE_IF, key, version};
  }
  static Call add(std::string_view key, std::int64_t amount) {
    Call call(HOLDFAST_ADD, key);
    call.raw_.amount = amount;
    return call;
  }
  static Call wait(std::string_view key, std::uint64_t newer_than, Seconds timeout) {
    Call call(HOLDFAST_WAIT, key, newer_than);
    call.raw_.timeout = timeout.count();
    return call;
  }
  static Call wait_version(std::string_view key, std::uint64_t newer_than, Seconds timeout) {
    return wait(key, newer_than, timeout).as(HOLDFAST_WAIT_VERSION);
  }
  static Call settle(std::uint64_t ticket) {
    Call call(HOLDFAST_SETTLE, {});
    call.raw_.ticket = ticket;
    return call;
  }

  // The same call, whose Result::tag() will be `tag`.
  [[nodiscard]] Call tagged(std::uint64_t tag) const {
    Call call = *this;
    call.raw_.tag = tag;
    return call;
  }

  // An array of Calls is an array of holdfast_calls, as that is their only member.
  static const holdfast_call* raw(const Call* calls) {
    return reinterpret_cast<const holdfast_call*>(calls);
  }

 private:
  friend class Store;

  Call(holdfast_op op, std::string_view key, std::uint64_t version = 0,
       Bytes value = {nullptr, 0}) {
    raw_.op = op;
    raw_.key = key.data();
    raw_.key_size = key.size();
    raw_.version = version;
    raw_.value = value.data;
    raw_.value_size = value.size;
  }

  Call as(holdfast_op op) {
    raw_.op = op;
    return *this;
  }

  // A null pointer stays, so that the store still refuses one that has a size.
  void point_at_copies(std::forward_list<std::string>& copies) {
    const auto copy = [&](const void* data, std::size_t size) -> const char* {
      return data ? copies.emplace_front(static_cast<const char*>(data), size).data() : nullptr;
    };
    raw_.key = copy(raw_.key, raw_.key_size);
    raw_.value = copy(raw_.value, raw_.value_size);
  }

  holdfast_call raw_{};
};

static_assert(std::is_standard_layout_v<Call> && sizeof(Call) == sizeof(holdfast_call));

}  // namespace holdfast
