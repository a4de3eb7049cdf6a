#pragma once

#include <map>

#include "protocol/membership/context.h"

namespace holdfast::core {

// Finds the chair: the one seat that proposes. Every other seat refers its requests to it, as rival
// proposers outbid each other for as long as a round takes longer than their back-off.
//
// The chair is the first seat that is up, is not accused or called slow, and answers. Seats may
// disagree about that, which costs time but not safety. A seat refers to a later one only along
// with the complaints that show why, so nothing comes back to it.
class Chair {
 public:
  explicit Chair(const Context& context) : context_(context) {}

  // This rank itself, if no earlier seat qualifies.
  [[nodiscard]] Member find(const Requests& agenda) const;
  void refer(Member seat, Epoch epoch, Requests requests);
  // When `seat` loses the chair, unless it answers first. kNever if it owes no answer.
  [[nodiscard]] Time overdue_at(Member seat) const;

  void on_receipt(Member seat) { asked_at_.erase(seat); }
  // Gives the seats that did not answer another chance.
  void on_view();

 private:
  const Context& context_;
  std::map<Member, Time> asked_at_;  // When each seat was sent its oldest unanswered referral.
};

}  // namespace holdfast::core
