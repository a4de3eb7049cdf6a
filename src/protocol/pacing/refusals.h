#pragma once

#include <absl/container/btree_map.h>

#include <utility>

#include "protocol/flow/timing.h"
#include "protocol/storage/table.h"
#include "wire/call.h"

namespace holdfast::core {

// The calls that last ran out of time, and how long each has waited in all its tries. A repeated
// call keeps that age. Otherwise each try under a lasting overload would have the same odds, and a
// caller could lose for half a minute. A thread's next call on the key looks like a repeat, so the
// age fades with the time between the two.
class Refusals {
 public:
  void note(const Call& call, Duration waited, Time now) {
    const Name name(position_of(call.key), call.thread);
    if (refused_.size() == kMostRefusals) {
      auto other = refused_.lower_bound(name);
      if (other == refused_.end()) other = refused_.begin();
      // A flood must not push out the call of a thread that is about to repeat it.
      if (other->second.was_alone && !call.is_alone && now < other->second.at + kHalfLife) return;
      refused_.erase(other);
    }
    refused_[name] = {waited, now, call.is_alone};
    forget_at_ = now + kExpectedBack;
  }

  // Zero unless the call is among them, which it then no longer is. It was `made` again then, as
  // far as its caller could help it: waits for a processor do not fade the age.
  Duration take(const Call& call, Time made) {
    if (!refused_.empty() && made >= forget_at_) refused_.clear();
    if (refused_.empty()) return {};
    const uint64_t hash = position_of(call.key);
    auto found = refused_.find({hash, call.thread});
    // A pool may repeat a call on another of its threads. A flood would take every such age.
    if (found == refused_.end() && call.is_alone) found = refused_.lower_bound({hash, 0});
    if (found == refused_.end() || found->first.first != hash) return {};
    const Refusal taken = refused_.extract(found).mapped();
    const Duration pause = std::max(made - taken.at, Duration{});
    return taken.waited * kHalfLife.count() / (kHalfLife + pause).count();
  }

 private:
  using Name = std::pair<uint64_t, uint32_t>;  // The key's hash, and the thread.
  struct Refusal {
    Duration waited{};
    Time at;
    bool was_alone = false;
  };
  static constexpr size_t kMostRefusals = 4096;

  absl::btree_map<Name, Refusal> refused_;
  Time forget_at_;
};

}  // namespace holdfast::core
