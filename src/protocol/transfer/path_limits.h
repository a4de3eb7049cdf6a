#pragma once

#include <absl/container/btree_map.h>

#include "protocol/flow/timing.h"
#include "protocol/transfer/transfer_host.h"

namespace holdfast::core {

// Bounds the bytes that a receiver awaits from each sender by what that sender has just delivered.
//
// The window that senders share is as large as the fastest of them have made it. If a slow path
// got all of it at once, small packets would wait there for seconds, and the path would seem cut.
// The same holds for a fast path that slows down, so no sender owes more than keeps its path busy.
// See journal/bugs/1952-first-block-fills-a-slow-path-twice.md.
class PathLimits {
 public:
  // An early pull is for bytes that the sender does not have yet.
  struct Pull {
    Member sender;
    uint32_t bytes = 0;
    bool is_early = false;
    Time sent;
  };

  // Any sender may owe `least` bytes. Early pulls hold back only their own kind, as they may be
  // waiting for a third rank.
  [[nodiscard]] bool allows(const Pull& pull, uint64_t least, Time now) const;
  // What a pull takes without any queue. A sender may owe what it delivers in a few of those, or of
  // its own quickest answer if its path is longer.
  void set_round_trip(Duration round_trip);
  void on_sent(const Pull& pull);
  void on_answered(const Pull& pull, Time now);
  void on_ended(const Pull& pull);
  void on_delivered(Member sender, uint64_t bytes, Time now);
  void forget_idle(Time now);

 private:
  struct Path {
    uint64_t owed = 0;
    uint64_t owed_early = 0;
    double delivered = 0;  // As it had faded by the next field's time.
    Time delivered_at;
    Duration quickest = Duration::max();
  };

  [[nodiscard]] double lately_delivered(const Path& path, Time now) const;

  // So a sender never owes more than what it delivers in 0.15 s. No window aims for more.
  static constexpr Duration kHalfLifeOfDelivery = kMostQueueDelay / 2;

  Duration round_trip_ = kHalfLifeOfDelivery;
  absl::btree_map<Member, Path> paths_;
};

}  // namespace holdfast::core
