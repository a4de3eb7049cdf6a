#pragma once

#include <string>
#include <vector>

#include "base/types.h"

namespace holdfast::core {

struct Usage {
  std::string prefix;
  uint64_t keys = 0;
  uint64_t bytes = 0;  // Of the keys and one copy of their values.
  HOLDFAST_FIELDS(prefix, keys, bytes)

  void add(const Usage& other) {
    keys += other.keys;
    bytes += other.bytes;
  }
};

// The group in which a key that starts with `prefix` is counted: up to its next slash.
inline std::string_view usage_group(std::string_view key, std::string_view prefix) {
  const size_t slash = key.find('/', prefix.size());
  return slash == std::string_view::npos ? prefix : key.substr(0, slash + 1);
}

// The answer to Op::kUsage. It is paged as a Page is.
struct UsagePage {
  std::vector<Usage> groups;
  uint64_t next = 0;
  bool last = false;
  std::string next_key;
  HOLDFAST_FIELDS(groups, next, last, next_key)
};

}  // namespace holdfast::core
