#pragma once

#include <vector>

#include "protocol/membership/context.h"
#include "protocol/membership/detector/detector_timeouts.h"

namespace holdfast::core {

class Suspicions;

// Sends this rank's heartbeats, and notices when those of the ranks that it watches stop.
class Heartbeats {
 public:
  Heartbeats(const Context& context, const DetectorTimeouts& timeouts, Suspicions& suspicions);

  // Returns how late it is, if only restraint has kept this rank from finding that out by a probe.
  Duration on_heard(Member from);
  void on_heartbeat(Member from, const Heartbeat& heartbeat);
  void on_view();
  // This rank was not running, so what it has not heard counts for nothing.
  void on_own_pause();
  // Passes this rank's epoch along the ring now.
  void beat();
  Time tick();

  [[nodiscard]] bool watches(Member who) const;
  // What `who` asked for in its last heartbeat, if that came to this rank.
  [[nodiscard]] Duration slack_asked_by(Member who) const;
  // Whether a rank there has put its next heartbeat off, and is still on time.
  [[nodiscard]] bool awaits_stretched_beat(NodeId node) const;
  // Whether `who` may be silent only because it is still starting.
  [[nodiscard]] bool may_be_starting(Member who) const;
  [[nodiscard]] bool hears_nobody() const;

 private:
  struct Watch {
    Member who;
    Time expected;
    Duration period = kHeartbeatPeriod;
    Duration slack{};
    Time heard = Time::min();  // Its last heartbeat.
  };

  void send_heartbeat(Member to);
  void review();
  void note_started(Member from, uint32_t started_before_it);
  [[nodiscard]] Duration allowance(const Watch& watch) const;
  [[nodiscard]] bool sets_pace() const;

  const Context& context_;
  const DetectorTimeouts& timeouts_;
  Suspicions& suspicions_;
  Members watchers_;
  std::vector<Watch> watches_;
  Members silent_;  // Suspended ranks just before this one, which may yet turn out to be dead.
  Epoch epoch_;
  Time opened_;
  Time last_heard_;
  Time last_beat_ = Time::min();
  Time next_beat_;
  Time next_review_;
  Duration period_ = kHeartbeatPeriod;  // As in the last heartbeat.
  bool is_busy_ = false;                // At that time.
  // As in Heartbeat::started.
  uint8_t started_ = 0;
};

}  // namespace holdfast::core
