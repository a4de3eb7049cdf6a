#pragma once

#include <optional>

#include "protocol/membership/context.h"
#include "protocol/membership/detector/effort.h"

namespace holdfast::core {

// Zeros for a probe to carry. The value is refused if there is no memory for it.
Value probe_padding(size_t bytes);

// The most that a small probe takes where it meets no queue.
Duration round_trip_without_queue(const Context& context);
// The same where both ends may wait for a core, as this rank does.
Duration prompt_round_trip(const Context& context);

// Finds out how much a node can carry, by having it echo a stream of probes for a moment. The
// probes grow until they meet a short queue, so the trial suits a link of any speed. The result is
// read from the node's own counters, and so includes whatever else its link was carrying.
class RateTrial {
 public:
  // The probes grow until they take twice `round_trip`. The trial ends early if the node shows that
  // it can move the blocks of `cause` far sooner, so an accident costs about one more block.
  RateTrial(const Context& context, const HoldUp& cause, Duration round_trip);

  void on_answer(Member from, const SpeedProbe& answer);
  void on_broken(Member peer);

  // The trial is over at this time, unless an answer comes first.
  [[nodiscard]] Time ends() const { return ends_; }
  [[nodiscard]] bool has_ended_early() const { return has_ended_early_; }
  // Empty if it ended early, or too few answers came.
  [[nodiscard]] Effort result() const;

 private:
  void send_probes(uint32_t count);

  const Context& context_;
  HoldUp cause_;
  Duration round_trip_;
  Duration length_;
  Time began_;
  Time ends_;
  Time first_answer_ = kNever;
  Value padding_;
  bool has_broken_ = false;
  bool has_ended_early_ = false;
  uint64_t echoed_ = 0;
  uint32_t answers_ = 0;  // Since `from_`.
  uint64_t bytes_ = 0;    // Likewise.
  std::optional<Activity> from_;
  Activity to_;
};

}  // namespace holdfast::core
