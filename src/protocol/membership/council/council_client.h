#pragma once

#include <map>

#include "protocol/kademlia/router.h"
#include "protocol/membership/context.h"

namespace holdfast::core {

class Council;

// Carries requests to the council: repeats this rank's own until a view settles them, and merges
// and forwards those of others, so that a seat hears from its neighbours and not from every rank.
class CouncilClient {
 public:
  CouncilClient(const Context& context, const Router& router, Council& council)
      : context_(context), router_(router), council_(council) {}

  void request(Requests&& requests);
  void accuse(Member suspect, bool dead, bool whole_node = false);
  void complain(Member suspect, PathFault fault);
  void withdraw(Member suspect);
  void withdraw(Member suspect, PathFault fault);
  void withdraw(const Join& join);
  void withdraw(const Drain& drain);

  void on_petition(Petition&& petition);
  void on_link_lost(Rank peer);
  void on_view(bool some_went_down);
  Time tick();

 private:
  struct Waiting {
    Petition petition;
    Time due = kNever;
  };

  void send_own();
  void forward(Petition&& petition, uint32_t choice);
  [[nodiscard]] Rank seat_for(uint32_t attempt) const;

  const Context& context_;
  const Router& router_;
  Council& council_;
  Requests own_;
  Time send_at_ = kNever;
  uint32_t attempts_ = 0;
  Rank seat_;  // Where this rank's own requests last went, and by which first hop.
  Rank hop_;
  std::map<Rank, Waiting> relayed_;  // By seat.
};

}  // namespace holdfast::core
