#pragma once

#include <deque>
#include <vector>

#include "protocol/membership/context.h"
#include "protocol/membership/council/last_call.h"

namespace holdfast::core {

// The changes that nobody petitions for, which the council's first seat that is up proposes by
// itself: filling seats, and closing the job.
class CouncilUpkeep {
 public:
  explicit CouncilUpkeep(const Context& context);

  void on_probe_answer(Member from, Time sent, bool finished);
  void on_testimony(const Testimony& testimony);
  void on_view(bool standings_changed);
  Time tick();

  [[nodiscard]] bool has_changes() const { return closing_ || seats_ready(); }
  void add_changes(Change& change) const;

 private:
  [[nodiscard]] bool seats_ready() const { return !seats_.empty() && unconfirmed_.empty(); }
  [[nodiscard]] bool is_expected_back(Rank rank) const;
  [[nodiscard]] std::vector<Member> better_council() const;
  void review();
  void call(Member candidate) const;
  // Returns whether a suspension has just passed kExpectedBack, so that its rank may lose its seat.
  bool forget_old();

  const Context& context_;
  std::deque<std::pair<Epoch, Time>> recent_;  // When ranks began to be awaited, by Context::awake.
  Epoch last_view_;
  Epoch settled_;  // Ranks suspended before this view are not expected back.
  Time review_at_;
  // Seats are not reviewed before this, as a failure may be only partly known.
  Time calm_at_;
  bool seats_in_question_ = true;
  LastCall last_call_{context_};
  bool closing_ = false;
  std::vector<Member> seats_;        // The council to propose, if it differs.
  std::vector<Member> unconfirmed_;  // Its members that have yet to answer a probe.
  Time probed_;
  uint32_t probes_ = 0;
};

}  // namespace holdfast::core
