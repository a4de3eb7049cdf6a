#pragma once

#include <algorithm>
#include <deque>
#include <mutex>
#include <optional>

#include "base/memory_reserve.h"
#include "base/secret_hash.h"

namespace holdfast::core {

struct TaskClaim {
  int64_t task = 0;
  uint64_t id = 0;  // Odd, so that the C API can mark it.
};

// Claims that this process may hold, and that its program was not given. The next call for a claim
// takes them first, through whichever handle of their ledger. Thread-safe.
class UntoldClaims {
 public:
  void add(const SecretHash& ledger, TaskClaim claim) {
    const ReserveAccess access(Need::kVital);
    const std::scoped_lock lock(mutex_);
    claims_.push_back({ledger, claim});
    if (claims_.size() > kMostKept) claims_.pop_front();
  }

  std::optional<TaskClaim> take(const SecretHash& ledger) {
    const std::scoped_lock lock(mutex_);
    const auto found = std::ranges::find(claims_, ledger, &Entry::ledger);
    if (found == claims_.end()) return std::nullopt;
    const TaskClaim claim = found->claim;
    claims_.erase(found);
    return claim;
  }

 private:
  static constexpr size_t kMostKept = 65536;  // An older one is left to its lease.
  struct Entry {
    SecretHash ledger{};  // Of its name.
    TaskClaim claim;
  };

  std::mutex mutex_;
  std::deque<Entry> claims_;
};

}  // namespace holdfast::core
