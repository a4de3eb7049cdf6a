#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "protocol/flow/window.h"
#include "protocol/membership/context.h"

namespace holdfast::core {

// A window for each node whose primaries this rank sends to, for its own calls and those that it
// passes on. The rank's own window follows the mean delay of all nodes, and so cannot protect a hot
// or slow one. Overdue requests hold back only their own range.
//
// Several queues wait for one window, so room that is short is kept for the oldest request that
// asks. Otherwise the queue that is looked at first would starve the others.
class NodeWindows {
 public:
  // One request's share of a window. It may outlast the window's place here.
  class Share {
   public:
    // Both do nothing if the share has ended.
    void on_answer(Time now);
    void abandon(Time now);

   private:
    friend class NodeWindows;
    std::shared_ptr<Window> window_;
    Window::Ticket ticket_ = Window::kNoTicket;
  };

  explicit NodeWindows(const Context& context) : context_(context) {}

  // Now or earlier if there is room. Otherwise when to ask again, unless a share ends first.
  // A request that waits must ask in each turn, to keep its place.
  [[nodiscard]] Time room_at(RangeId range, Window::Cost cost, Time began);
  void next_turn() { ++turn_; }
  Share take(RangeId range, Window::Cost cost, Rank primary);
  void start_afresh() { entries_.clear(); }
  [[nodiscard]] Duration delay(RangeId range);

 private:
  struct Claim {
    Time began;
    uint64_t bytes = 0;
    uint64_t lapses = 0;  // With this turn.
  };
  struct Entry {
    std::shared_ptr<Window> window;
    Time used;
    std::array<Claim, 2> claims;  // By track.
  };

  static Window::Destination destination_of(RangeId range, Window::Cost cost);
  [[nodiscard]] Entry* find(RangeId range);
  void forget_idle();

  const Context& context_;
  std::shared_ptr<BaseDelays> bases_ = std::make_shared<BaseDelays>(context_.least_round_trip);
  absl::flat_hash_map<NodeId, Entry> entries_;
  Time sweep_at_;
  uint64_t turn_ = 0;
};

}  // namespace holdfast::core
