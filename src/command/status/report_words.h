#pragma once

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <chrono>
#include <string>

#include "client/policy/health.h"
#include "command/system/shown.h"

// What the forms of a health report share.
namespace holdfast::tools {

inline std::string in_bytes(uint64_t bytes) {
  auto amount = static_cast<double>(bytes);
  size_t unit = 0;
  for (; amount >= 1024 && unit < 5; ++unit) amount /= 1024;
  return unit == 0 ? fmt::format("{} B", bytes)
                   : fmt::format("{:.1f} {}iB", amount, std::string_view(" KMGTP")[unit]);
}

inline int64_t seconds_since_1970() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::seconds(1);
}

// The bytes of the key in a row of assess_keys.
inline std::string key_in(const core::HealthReport& row) {
  std::string key = row.value("key", "");
  if (row.contains("key_base64")) absl::Base64Unescape(row["key_base64"].get<std::string>(), &key);
  return key;
}

}  // namespace holdfast::tools
