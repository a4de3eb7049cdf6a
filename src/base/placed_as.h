#pragma once

#include "base/guard.h"
#include "base/log_keys.h"

namespace holdfast::core {

// The part of a key whose hash picks its range. Keys that one write must see together share it.
inline std::string_view placed_as(std::string_view key) {
  while (key.ends_with(kGuardSuffix)) key = guarded_by(key);
  return is_record_key(key) ? length_key_of(key) : key;
}

}  // namespace holdfast::core
