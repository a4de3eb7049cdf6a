#pragma once

#include <vector>

#include "protocol/membership/context.h"

namespace holdfast::core {

// Decides, on the council's first seat, whether the job may close. That is plain if every rank has
// finished or is known to have exited. Any other is absent, and may yet be at work: paused, or
// behind a cable or a firewall. So this seat calls the absent, and also the other seats, whose
// answers show that an absent rank could have returned meanwhile. A rank whose restart has claimed
// it, or that was drained before it had finished, is absent too, whatever became of its process.
class LastCall {
 public:
  explicit LastCall(const Context& context) : context_(context) {}

  // Ranks that were suspended or awaited in view `recent` or later are still expected back.
  bool may_close(Epoch recent);
  void on_probe_answer(Member from, Time sent, bool finished);

  // When to ask may_close again, if no view comes first.
  [[nodiscard]] Time due() const { return std::min(due_, strays_due_); }

 private:
  [[nodiscard]] std::vector<Member> absent(Epoch recent) const;
  void note_deaths();
  bool awaits_strays();
  void judge_round();
  void begin_round(const std::vector<Member>& absent);

  const Context& context_;
  Time due_ = kNever;
  Time strays_due_ = kNever;
  Epoch last_death_in_;
  Time strays_claimed_by_ = Time::min();  // By Context::awake.
  Time round_began_;
  std::vector<Member> silent_seats_;  // In this round.
  size_t seats_ = 0;                  // When it began. The council may have shrunk since.
  size_t called_ = 0;                 // Probes sent to the absent, which take turns.
  Time not_before_ = Time::min();     // By Context::awake.
};

}  // namespace holdfast::core
