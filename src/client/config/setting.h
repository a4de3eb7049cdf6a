#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "node/runtime/address.h"

namespace holdfast::core {

// "4GiB", "1.5G", "500MB" or "1048576". A unit without B, or with iB, is a power of 1,024.
std::optional<double> bytes_in(std::string text);

// A setting's text and where it came from, so that an error can name both. The methods throw
// std::invalid_argument.
struct Setting {
  std::string source;  // Such as "HOLDFAST_PORTS" or "the option ports".
  std::string text;

  [[nodiscard]] bool given() const { return !text.empty(); }
  [[nodiscard]] uint32_t as_number(uint32_t least, uint32_t most) const;
  [[nodiscard]] uint64_t as_bytes(uint64_t least) const;
  [[nodiscard]] PortRange as_ports() const;
  [[nodiscard]] Duration as_seconds() const;
  [[nodiscard]] std::string as_name() const;
  // The index of the word given, or 0 if none is.
  [[nodiscard]] size_t as_choice(std::initializer_list<std::string_view> words) const;

  [[noreturn]] void refuse(std::string_view advice) const;
};

}  // namespace holdfast::core
