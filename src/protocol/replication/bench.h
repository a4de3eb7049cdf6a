#pragma once

#include <vector>

#include "protocol/replication/lineups.h"

namespace holdfast::core {

class Pipeline;

// How a leader came to lead.
struct Mandate {
  std::optional<Lineup> lineup;  // As its election found it. Nothing if it needed none.
  std::optional<Member> late;    // The leader that it has replaced for being so.
  uint32_t relapses = 0;         // How often that has lately happened.
};

// Whether a list that lies in two domains would be left with one player in either. The loss of the
// other would then leave a single copy, where it now leaves two.
bool leaves_a_lone_copy(const View& view, RangeId range, const Members& players);

// Decides which followers a leader goes on without, and when they play again. A wrong guess here
// costs time, but never an answer: Lineups says when a benched follower may really be skipped.
// journal/benches.md has what each rule gains.
class Bench {
 public:
  Bench(const Services& services, Pipeline& pipeline, Term term, const Mandate& mandate);

  [[nodiscard]] const Lineups& lineups() const { return lineups_; }
  [[nodiscard]] bool is_calm() const { return is_calm_; }
  void on(Member from, const Noted& noted) { lineups_.on(from, noted); }
  void on_answer(Member from, bool is_level);  // Of a follower that is being skipped.
  // Lets all play for a moment, as a promotion needs them.
  void recall_all();
  // Before a round is begun, and after.
  void review_lineup();
  Time tick();

 private:
  struct Seat {
    Member member;
    Time benched_at = kNever;
    Time plays_since = Time::min();
    Time probed_at = kNever;  // Unless that has been answered.
    Time probe_at = kNever;
    uint32_t prompt_answers = 0;
    uint32_t relapses = 0;
    bool was_slow = false;  // A second slow answer shows a queue, which probes must not lengthen.
    bool lags = false;      // Far behind the quorum, in the present wait.
    bool lagged = false;    // Likewise in the last wait that could show it.

    [[nodiscard]] bool is_benched() const { return benched_at != kNever; }
  };

  [[nodiscard]] Members playing_with(absl::FunctionRef<bool(const Seat&)> qualifies) const;
  [[nodiscard]] bool owes(const Seat& seat) const;
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] bool may_bench() const;
  void bench(Seat& seat);
  void let_play(Seat& seat);
  void end_wait();
  Time review_chain();
  Time review_round();
  Time review_answers();
  Time bench_the_late(Time late_at);
  Time report_stall();
  Time review_benched(Seat& seat);

  const Services& services_;
  Pipeline& pipeline_;
  Term term_;
  Lineups lineups_;
  std::vector<Seat> seats_;  // One for each other holder. None if the generation has no ballots.
  bool is_calm_ = true;      // Nobody is benched, and the lineup in force says so.
  Time waiting_since_ = kNever;  // For a follower that plays.
  uint64_t waited_round_ = 0;
  Time quorum_at_ = kNever;  // When enough others had answered, in that wait.
  Time all_play_until_ = Time::min();
  uint32_t recalls_ = 0;
};

}  // namespace holdfast::core
