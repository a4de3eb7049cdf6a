#pragma once

#include <optional>
#include <vector>

#include "protocol/membership/council/acceptor.h"

namespace holdfast::core {

// Sends a Prepare, Accept or Canvass of a recovery. A voter that has missed this rank's restart
// needs its address to fetch the view, so a heartbeat goes first.
void send_to_voter(const Context& context, Member voter, MembershipMessage&& ask);

// Asks a block of voters for a recovery's proposer, and merges their votes. So no rank has to
// connect to every survivor. It repeats nothing itself: the proposer asks again for what it lacks.
class Canvasser {
 public:
  Canvasser(const Context& context, Acceptor& acceptor) : context_(context), acceptor_(acceptor) {}

  // Both take only messages that were sent in the current view.
  void on_canvass(Canvass&& canvass);
  void on_vote(Rank from, const MembershipMessage& vote);
  void on_view();
  Time tick();

 private:
  void report();

  const Context& context_;
  Acceptor& acceptor_;
  Tally tally_;
  std::vector<Rank> awaited_;
  Time due_ = kNever;
};

}  // namespace holdfast::core
