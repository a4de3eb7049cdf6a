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

// The answer to Op::kUsage. It is paged as a Page is.
struct UsagePage {
  std::vector<Usage> groups;
  uint64_t next = 0;
  bool last = false;
  std::string next_key;
  HOLDFAST_FIELDS(groups, next, last, next_key)
};

}  // namespace holdfast::core
