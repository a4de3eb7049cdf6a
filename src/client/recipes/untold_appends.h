#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "base/secret_hash.h"
#include "client/recipes/write_fate.h"

namespace holdfast::core {

// The appends that may have happened though their callers got an error. Each is kept for its
// repeat, under a hash of the log's name and the record. Thread-safe.
class UntoldAppends {
 public:
  void add(const SecretHash& hash, WriteFate fate) {
    const std::scoped_lock lock(mutex_);
    fates_[{hash, ++last_}] = fate;
    by_age_[last_] = hash;
    if (by_age_.size() <= kMostKept) return;
    fates_.erase({by_age_.begin()->second, by_age_.begin()->first});
    by_age_.erase(by_age_.begin());
  }

  std::optional<WriteFate> take(const SecretHash& hash) {
    const std::scoped_lock lock(mutex_);
    const auto oldest = fates_.lower_bound({hash, 0});
    if (oldest == fates_.end() || oldest->first.first != hash) return std::nullopt;
    by_age_.erase(oldest->first.second);
    return fates_.extract(oldest).mapped();
  }

 private:
  static constexpr size_t kMostKept = size_t{1} << 18;  // An older ticket can no longer be settled.

  std::mutex mutex_;
  uint64_t last_ = 0;
  std::map<std::pair<SecretHash, uint64_t>, WriteFate> fates_;  // By hash and age.
  std::map<uint64_t, SecretHash> by_age_;
};

}  // namespace holdfast::core
