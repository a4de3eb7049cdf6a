#pragma once

#include <vector>

#include "protocol/membership/context.h"
#include "protocol/membership/detector/detector_timeouts.h"
#include "protocol/membership/detector/heartbeats.h"

namespace holdfast::core {

// The ranks other than `asker` that get heartbeats from the suspect's node.
Members co_watchers_of(const View& view, Rank asker, Rank suspect);

// Tells a rank that doubts a node when this one hears from it.
//
// A node behind a queue that is long and drops packets answers no probe in time, and TCP stalls any
// one of its connections for up to a second. But it does not stall them all at once, and a
// heartbeat that is late still arrives. Only a node that has failed is heard by nobody.
class CoWatcher {
 public:
  CoWatcher(const Context& context, const DetectorTimeouts& timeouts, const Heartbeats& heartbeats)
      : context_(context), timeouts_(timeouts), heartbeats_(heartbeats) {}

  void on_ask(Member asker, const AskCoWatcher& ask);
  void on_heard(Member from);

 private:
  struct Ask {
    Member asker;
    Member suspect;
    uint64_t stamp;
    Time from;
    Time until;
  };

  const Context& context_;
  const DetectorTimeouts& timeouts_;
  const Heartbeats& heartbeats_;
  std::vector<Ask> asks_;
};

}  // namespace holdfast::core
