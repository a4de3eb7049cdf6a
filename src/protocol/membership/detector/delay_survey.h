#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "protocol/membership/context.h"
#include "protocol/membership/detector/processor_share.h"

namespace holdfast::core {

// Sends small probes to a few nodes side by side, to find those that answer far later than the
// others. A queue, added delay, lost packets and a process that keeps stopping all show here.
// Whatever slows this rank, or the whole job, slows all the answers alike.
//
// The slower the answers, the fewer the probes, so they take a small share of any link.
class DelaySurvey {
 public:
  // A node is late if it was so in all but one of this many periods. A burst is over by then.
  static constexpr uint32_t kPeriodsJudged = 4;

  struct Subject {
    Member who;
    uint32_t late_periods = 0;  // One bit for each, the latest lowest.
    uint32_t answers = 0;
    uint32_t late_answers = 0;
    uint32_t stalls = 0;   // Answers that took one of TCP's timeouts, before one that met no queue.
    Duration mean_wait{};  // In the last period.
    Effort while_late;     // What it did while probes waited for it.
    Duration late_waits{};  // How long those probes waited.
    ProcessorShare processors;
    // One bit for each period in which it mostly wanted a processor, and got far less than peers.
    uint32_t short_periods = 0;
    Duration summed_mean_waits{};

    bool has_dropped_onset = false;
    Time asked = kNever;  // Each has one probe under way at most.
    Duration round_trip{};
    Duration waited{};  // Summed over this period's rounds.
    std::optional<Activity> reading;
    std::optional<Activity> before_late_answer;  // The reading before `reading`, if that was late.

    // For the probe that is under way, or else for the last one.
    [[nodiscard]] Duration wait(Time now) const {
      return asked == kNever ? round_trip : now - asked;
    }
    [[nodiscard]] bool was_mostly_late() const;
    // One that has stopped answering is left to the detectors of silence and of cuts. Without a
    // reading of its effort, a busy node would pass for one that does nothing.
    [[nodiscard]] bool is_late() const {
      return was_mostly_late() && late_answers >= 2 && !while_late.is_empty();
    }
    [[nodiscard]] bool is_prompt() const { return !was_mostly_late() && late_periods % 2 == 0; }
  };

  DelaySurvey(const Context& context, const Members& panel, Duration longest_gap);

  void on_answer(Member from, const SpeedProbe& answer);
  void on_broken(Member peer);
  // Sends what is due, and returns when to call again. Drops the ranks that have changed standing.
  // A sparse survey leaves a longer gap after this round, if the network is quick.
  Time tick(bool is_sparse = false);

  // Asks for the use of processors from now on. A survey begins that by itself once a node is
  // short of processor time.
  void watch_processors() { watches_processors_ = true; }

  [[nodiscard]] uint32_t periods() const { return periods_; }
  [[nodiscard]] const std::vector<Subject>& subjects() const { return subjects_; }
  [[nodiscard]] bool has_late_period() const;
  // The one that gave nearly all of the late answers, if there were more than a hiccup's.
  [[nodiscard]] const Subject* often_late() const;
  // Those that `who` is compared with: the others that are as far from this rank.
  [[nodiscard]] std::vector<const Subject*> peers_of(Member who) const;
  // Whether programs outside the job keep it from a processor, and its answers show it.
  [[nodiscard]] bool is_crowded_out(const Subject& subject) const;
  // Whether that has lasted while it had work. It need not be late: the kernel lets a thread that
  // has slept run soon, so a probe waits far less than work does.
  [[nodiscard]] bool is_starved(const Subject& subject) const;
  // The same for a suspended rank, which waits less as it has no work.
  [[nodiscard]] bool would_be_starved(const Subject& subject) const;

 private:
  [[nodiscard]] bool holds_against_half_of_peers(
      const Subject& subject, absl::FunctionRef<bool(const Subject& peer)> holds) const;
  void end_period();

  const Context& context_;
  Duration longest_gap_;
  Epoch epoch_;
  std::vector<Subject> subjects_;
  Duration usual_wait_{};  // The median of the last round.
  Time round_at_;
  Time period_began_;
  uint32_t rounds_ = 0;  // In this period.
  uint32_t periods_ = 0;
  bool watches_processors_ = false;
};

}  // namespace holdfast::core
