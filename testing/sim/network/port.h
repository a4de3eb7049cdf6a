#pragma once

#include <algorithm>
#include <optional>

#include "testing/sim/dice.h"
#include "wire/activity.h"

namespace holdfast::sim {

// One direction of a node's link: a queue that all its connections share. It is measured in the
// time that the link needs at full speed, so one limit covers bytes and packets.
class Port {
 public:
  [[nodiscard]] Span backlog(Instant now) const { return std::max(free_at_ - now, Span{}); }
  [[nodiscard]] Instant free_at() const { return free_at_; }
  void set_slowdown(double factor) { slowdown_ = factor; }
  [[nodiscard]] core::Carried carried() const { return carried_; }
  void count(core::Carried more) {
    carried_.bytes += more.bytes;
    carried_.packets += more.packets;
  }

  // Queues `work`, and returns when its turn begins. Nothing if the queue has no room for it.
  std::optional<Instant> enter(Instant now, Span work, Span capacity) {
    const Instant start = std::max(now, free_at_);
    if (start > now && start - now > slowed(capacity - work)) return std::nullopt;
    free_at_ = start + slowed(work);
    return start;
  }

 private:
  [[nodiscard]] Span slowed(Span span) const {
    return std::chrono::duration_cast<Span>(span * slowdown_);
  }

  Instant free_at_{};
  double slowdown_ = 1;
  core::Carried carried_;
};

}  // namespace holdfast::sim
