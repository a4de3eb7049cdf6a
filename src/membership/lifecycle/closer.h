#pragma once

#include <array>
#include <vector>

#include "membership/context.h"

namespace holdfast::core {

class CouncilClient;
class RollCall;

// Serves Op::kClose and Op::kLeave. A process exits as soon as the call returns, so before that it
// makes sure, by a Farewell, that its neighbours on the ring know that the job has closed. As every
// rank does so, all of them learn it.
class Closer {
 public:
  Closer(const Context& context, CouncilClient& council_client, RollCall& roll_call)
      : context_(context), council_client_(council_client), roll_call_(roll_call) {}

  void on_call(CallId id, const Call& call);
  void on_view();
  void on_farewell(Member from, const Farewell& farewell);
  void on_link_lost(Member peer);
  void end_all(Status status);
  Time tick();

  [[nodiscard]] bool finished() const { return finished_; }
  // Whether the job is known to have closed, from a view or from a neighbour.
  [[nodiscard]] bool job_closed() const { return context_.view->closing() || told_at_ != kNever; }

 private:
  struct Pending {
    CallId id;
    Time deadline;
  };
  // Walks one way round the ring, until a rank that is up has answered.
  struct Walk {
    uint32_t steps = 0;
    uint32_t tried = 0;
    Member awaited;
    Time give_up_at = Time::min();
    bool done = false;
  };

  void advance(Walk& walk, bool forward);

  const Context& context_;
  CouncilClient& council_client_;
  RollCall& roll_call_;
  std::vector<Pending> pending_;
  std::array<Walk, 2> walks_;
  std::vector<Member> know_of_close_;
  // When the first Farewell arrived.
  Time told_at_ = kNever;
  Time report_at_ = kNever;  // A hand-over that lasts this long says so.
  bool finished_ = false;
  bool leaving_ = false;
  bool left_ = false;
  Departure asked_ = Departure::kNone;
  // RankState::since when this rank last asked to be declared dead.
  std::optional<Epoch> accused_since_;
};

}  // namespace holdfast::core
