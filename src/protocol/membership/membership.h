#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "protocol/kademlia/router.h"
#include "protocol/membership/context.h"
#include "protocol/membership/view/view_news.h"

namespace holdfast::core {

// Keeps Context::view current: failure detection, the council, and the spread of views.
class Membership {
 public:
  // `on_view` runs after each change of Context::view, once the router has been told.
  Membership(Context& context, Router& router, std::function<void(const ViewNews&)> on_view);
  ~Membership();

  // Called for every message that arrives, before it is handled. Fetches a newer view. A message
  // from a view that this rank's has abandoned must then go to nothing but on_message.
  void on_heard(Member from, Epoch epoch, uint32_t packets = 1);
  // The same for one that a hop has forwarded, which says nothing of the link to `from`.
  void on_heard_by_hop(Member from, Epoch epoch);
  void on_message(Member from, Epoch epoch, MembershipMessage&& message);
  void on_link_lost(Member peer, LinkLoss loss);
  // Op::kJoin and all later ones.
  void on_call(CallId id, Call&& call);

  // Asks the council, and keeps asking until the range's generation has risen.
  void promote(Promotion promotion);
  // `follower` has blocked one of this primary's ranges for a while. Repeated while that lasts.
  void complain(Member follower);
  // A range has waited for `holder` since then, and cannot go on without it. If it is silent, it
  // is denied the patience that benches allow. Returns when to say so again.
  Time on_stalled_by(Member holder, Time since);
  // `follower` has held up a write for kHoldUp, though it may answer small messages.
  void doubt_path(Member follower, bool is_block);
  // A round or a block has waited for `follower` far longer than it needed elsewhere.
  void on_held_up(Member follower, Duration time, uint64_t block_bytes = 0);
  // `peer` has shown that it acts on an old view.
  void inform(Member peer, Epoch its_epoch);
  [[nodiscard]] std::vector<Rank> dead_to_declare() const;  // As in Closer.
  [[nodiscard]] bool is_in_doubt() const;    // Whether the job may serve without this rank.
  void test_reach();                         // As in Suspicions.
  void admit(const GuestLife& life);         // Asks the council for a view that has it.
  void report(std::vector<ThinState> thin);  // Likewise.
  bool hears_nobody();                       // As in Isolation.

  // Does what is due, and returns when to call again. Cheap when nothing is due.
  // Call before each tick, with the time at which the rank was due to run.
  void on_wake(Time due);
  Time tick();

 private:
  class Roles;
  std::unique_ptr<Roles> roles_;
};

}  // namespace holdfast::core
