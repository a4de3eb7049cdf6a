#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "wire/decoder.h"
#include "wire/encoder.h"

// Encoding and decoding, derived from HOLDFAST_FIELDS. An enum needs a kLast.
namespace holdfast::core {

template <class T>
size_t encoded_size(const T& item) {
  Measurer measurer;
  put(measurer, item);
  return measurer.total;
}

template <class T>
std::string encode(const T& item) {
  std::string bytes(encoded_size(item), '\0');
  Writer writer{bytes.data()};
  put(writer, item);
  return bytes;
}

template <class T>
Value encode_value(const T& item) {
  return Value::written_by(encoded_size(item), [&](char* out) {
    Writer writer{out};
    put(writer, item);
  });
}

// Nothing if the bytes are anything but one whole T whose values match their checksums.
template <class T>
std::optional<T> decode(std::string_view bytes) {
  std::optional<T> item(std::in_place);
  if (!Decoder(bytes).read_all(*item)) item.reset();
  return item;
}

template <class T>
std::optional<T> decode_value(const Value& value) {
  return decode<T>(value.bytes());
}

}  // namespace holdfast::core
