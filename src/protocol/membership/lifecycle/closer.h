#pragma once

#include <functional>
#include <vector>

#include "protocol/membership/lifecycle/farewells.h"
#include "protocol/membership/lifecycle/hearsay.h"
#include "protocol/membership/lifecycle/record_check.h"
#include "protocol/membership/lifecycle/roll_call.h"

namespace holdfast::core {

class CouncilClient;

// Serves Op::kClose and Op::kLeave, and is the one way out of the job. A process drops its copies
// when either call succeeds, which takes a decided view that lets it go, or the end of the job.
class Closer {
 public:
  // `told_of_end` is that of `context`, and `on_told` runs when it has become true.
  Closer(const Context& context, bool& told_of_end, CouncilClient& council_client,
         std::function<void()> on_told)
      : context_(context),
        told_of_end_(told_of_end),
        council_client_(council_client),
        on_told_(std::move(on_told)) {}

  void on_call(CallId id, const Call& call);
  void on_view();
  void on_heard(Member from) { record_check_.on_heard(from); }
  void on_roll(Member from, Epoch epoch) { roll_call_.on_roll(from, epoch); }
  void hold_roll() { roll_call_.hold(); }
  void on_farewell(Member from, const Farewell& farewell);
  void on_probe_answer(Member from, Time sent, const ProbeAnswer& answer) {
    hearsay_.on_probe_answer(from, sent, answer);
  }
  void on_link_lost(Member peer) { farewells_.on_link_lost(peer); }
  void tell_of_end(Member who) const { farewells_.send_to(who); }
  void end_all(Status status);
  Time tick();

  [[nodiscard]] ProbeAnswer::Work work() const;
  // A job that has finished without a council, and owes its last snapshot, ends only once this rank
  // has tried a recovery with these ranks dead. Empty if none is wanted.
  [[nodiscard]] std::vector<Rank> dead_to_declare() const;
  void give_up_last_save() { save_given_up_in_ = context_.view->epoch(); }

 private:
  struct Pending {
    CallId id;
    Time deadline;
  };

  void note_end(const Grounds& grounds);
  [[nodiscard]] bool awaits_recovery() const;
  Time look_for_end();
  Time hurry_hand_over();
  Time await_end();
  Time await_open_writes();
  Time expire_calls();
  void log_absentees() const;

  const Context& context_;
  bool& told_of_end_;
  CouncilClient& council_client_;
  std::function<void()> on_told_;
  Farewells farewells_{context_};
  RollCall roll_call_{context_};
  RecordCheck record_check_{context_};
  Hearsay hearsay_{context_};
  std::vector<Pending> pending_;
  Time report_at_ = kNever;         // A hand-over that lasts this long says so.
  Time part_by_ = kNever;           // While a drained rank waits for its open writes.
  Time release_at_ = kNever;        // When a rank that has failed asks to go without one.
  Time awaits_end_until_ = kNever;  // As a leaver, in case the whole job is ending.
  bool finished_ = false;
  bool leaving_ = false;
  bool must_go_ = false;  // Even if the floor needs it.
  bool left_ = false;
  bool awaits_rewrites_ = false;  // It has handed over all but its fragments.
  bool saw_closing_ = false;
  Departure asked_ = Departure::kNone;
  // RankState::since when this rank last asked to be declared dead.
  std::optional<Epoch> accused_since_;
  std::optional<Epoch> save_given_up_in_;
};

}  // namespace holdfast::core
