#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "peer/origin.h"
#include "replication/replier.h"

namespace holdfast::core {

// A hop. It passes requests towards their targets and replies back, and merges reads of one key so
// that a hot key's primary hears from each neighbour once a round trip.
class Relay {
 public:
  Relay(const Context& context, const Router& router, Replier& replier, Origin& origin)
      : context_(context), router_(router), replier_(replier), origin_(origin) {}

  // `epoch` is that of the sender's view.
  void forward(Request&& request, Epoch epoch);
  // Any reply that reaches this rank, its own included.
  void on(Reply&& reply);
  void on_view(const ViewNews& news);
  Time tick();

 private:
  // The reads of one key. One request is upstream, and later arrivals wait for the next: its
  // answer may be older than a write that was acknowledged before they began.
  struct Group {
    Request upstream;
    // Empty while a large answer is on its way, which any rank may be the one to bring.
    std::optional<Rank> next_hop;
    Time overdue_at;
    std::vector<ReturnPath> sharers;  // Empty if the upstream request is somebody else's own.
    std::vector<ReturnPath> waiting;
  };

  // A request from a view that this rank lacks. That view may suspend the hop that it went to, and
  // its origin, which has seen the view already, would then wait for a timer.
  struct Early {
    Request request;
    Epoch epoch;
    Rank next_hop;
  };

  Rank send_on(Request request);
  void lose(Reply& reply);
  void send_next(Group& group);
  void send_again(absl::FunctionRef<bool(const Group&)> affected);

  const Context& context_;
  const Router& router_;
  Replier& replier_;
  Origin& origin_;
  absl::flat_hash_map<uint64_t, Group> groups_;
  std::vector<Early> early_;
  Time sweep_at_ = kNever;
};

}  // namespace holdfast::core
