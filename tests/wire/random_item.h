#pragma once

#include <random>

#include "wire/codec.h"

namespace holdfast::core {

// Makes random instances of any type that the codec knows.
class RandomItems {
 public:
  explicit RandomItems(uint64_t seed) : random_(seed) {}

  template <class T>
  T make() {
    T item{};
    fill(item);
    return item;
  }

  size_t below(size_t limit) { return random_() % limit; }

  std::string bytes(size_t size) {
    std::string text(size, '\0');
    for (char& byte : text) byte = static_cast<char>(random_());
    return text;
  }

 private:
  template <class T>
  void fill(T& item) {
    if constexpr (std::is_enum_v<T>) {
      item = static_cast<T>(below(static_cast<size_t>(T::kLast) + 1));
    } else if constexpr (std::is_arithmetic_v<T> || std::is_same_v<T, Duration>) {
      const uint64_t bits = random_();
      item = static_cast<T>(bits >> below(64));
    } else if constexpr (std::is_same_v<T, std::string>) {
      item = bytes(below(20));
    } else if constexpr (std::is_same_v<T, Value>) {
      item = Value::copy_of(bytes(below(16) == 0 ? kLargeValueBytes - 1 + below(3) : below(10)));
    } else if constexpr (shapes::kIsList<T> || shapes::kIsArray<T>) {
      if constexpr (shapes::kIsList<T>) item.resize(below(4));
      for (auto& element : item) fill(element);
    } else if constexpr (shapes::kIsInstance<T, std::pair>) {
      fill(item.first);
      fill(item.second);
    } else if constexpr (shapes::kIsInstance<T, std::optional>) {
      if (below(2) == 0) fill(item.emplace());
    } else if constexpr (shapes::kIsInstance<T, std::variant>) {
      fill_variant(item, std::make_index_sequence<std::variant_size_v<T>>());
    } else {
      std::apply([&](auto&... field) { (this->fill(field), ...); }, item.fields());
    }
  }

  template <class Variant, size_t... Index>
  void fill_variant(Variant& variant, std::index_sequence<Index...> /*indices*/) {
    const size_t chosen = below(sizeof...(Index));
    ((chosen == Index ? fill(variant.template emplace<Index>()) : void()), ...);
  }

  std::mt19937_64 random_;
};

}  // namespace holdfast::core
