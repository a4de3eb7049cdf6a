#pragma once

#include <optional>
#include <vector>

#include "protocol/membership/detector/delay_survey.h"
#include "protocol/membership/detector/packet_loss.h"
#include "protocol/membership/detector/rate_trial.h"

namespace holdfast::core {

// What healthy nodes could do when this rank last tried them. A trial delays their calls, so its
// result is used again for a time that doubles while trials keep being needed.
struct PeerSpeed {
  Effort effort;
  Time measured = Time::min();
  uint32_t repeats = 0;
  bool was_for_return = false;
};

// Decides which of some nodes are slow, by one rule: a node is slow if work waits for it while it
// does less than a third of what its peers can do. So a node with a hot key is not, nor is one of
// half their speed, however long its queue.
//
// 1. A survey finds the nodes that answer late, and what each did meanwhile.
// 2. A node that is not late may only have had little to do. If there is reason, it gets a trial.
// 3. Prompt nodes, the controls, get the same trial, which shows what a peer can do.
// 4. A late node gets the trial too, if its link may have been full only for moments, which the
// survey's readings are too far apart to show.
// 5. A late node must still be so, as all links may have recovered between the survey and the
// trial.
//
// A late node whose processors other programs have taken is slow after step 1: see ProcessorShare.
//
// A suspended node takes the same test in order to return, but the doubt then counts against it.
class SpeedTest {
 public:
  struct Plan {
    Members panel;                // On different nodes.
    std::optional<HoldUp> tried;  // The one that gets step 2.
    uint32_t prompt_periods = 0;  // For a return: `tried` must be prompt in so many. Else zero.
    double failing_rate = 0;      // For a return: its rate when this rank found it slow.
    bool is_routine = false;      // The survey is short, unless it finds a node late.
    bool is_sparse = false;       // It sends few probes until then.
    // A node that was out for want of processors needs no trial of its link. Those that share the
    // link would have theirs at the same time, and fail each other's.
    bool was_starved = false;
  };

  SpeedTest(const Context& context, const PacketLoss& loss, PeerSpeed& peer_speed, Plan plan);

  void on_answer(Member from, const SpeedProbe& answer);
  void on_broken(Member peer);
  // Returns when to call again, or kNever once the test is over. Two trials at once would share
  // this rank's link, so one begins only if `may_try`.
  Time tick(bool may_try);

  [[nodiscard]] const Plan& plan() const { return plan_; }
  [[nodiscard]] bool is_trying() const { return trial_.has_value(); }
  // Whether the survey has given no reason to doubt any node.
  [[nodiscard]] bool found_all_prompt() const;
  // Those that have been late for long enough to be worth another node's opinion.
  [[nodiscard]] Members likely_slow() const;

  struct Suspect {
    Member who;
    Effort effort;
    Duration wait{};  // Zero if it was not late, and the effort is that of a trial.
    bool keeps_stalling = false;
    // Its link may have been so many times faster while probes waited than between two readings.
    double most_understated = 1;
    bool is_still_late = false;
  };
  // Returns each starved node once, as soon as the survey is over.
  Members take_starved() { return std::exchange(starved_, {}); }
  // Once the test is over, the other slow nodes.
  [[nodiscard]] const std::vector<Suspect>& slow() const { return suspects_; }

 private:
  enum class Step : uint8_t { kSurvey, kSuspect, kControls, kDefence, kRecheck, kOver };

  [[nodiscard]] bool is_for_return() const { return plan_.prompt_periods > 0; }
  [[nodiscard]] bool is_out_as_slow() const {
    return plan_.prompt_periods == DelaySurvey::kPeriodsJudged;
  }
  [[nodiscard]] bool is_survey_over() const;
  [[nodiscard]] bool is_worth_trying(const HoldUp& cause) const;
  [[nodiscard]] bool is_starved(const DelaySurvey::Subject& subject) const;
  void choose_tried();
  void end_survey();
  void choose_controls(Member suspect);
  [[nodiscard]] bool knows_peer_speed() const;
  void begin_controls();
  void on_trial_over(const Effort& effort);
  void on_control_tried(const Effort& effort);
  void begin_defence();
  void on_defence_tried(const Effort& effort);
  [[nodiscard]] HoldUp next_tried() const;
  void begin_recheck();
  Time recheck();
  void keep_those_slower_than(const Effort& peer);

  const Context& context_;
  const PacketLoss& loss_;
  PeerSpeed& peer_speed_;
  Plan plan_;
  Step step_ = Step::kSurvey;
  DelaySurvey survey_;
  std::optional<DelaySurvey> recheck_;
  std::optional<RateTrial> trial_;
  Members starved_;
  std::vector<Suspect> suspects_;
  Members controls_;            // Those yet to be tried, the next one last.
  size_t faster_controls_ = 0;  // Of those tried for a return: far faster than the suspect,
  size_t other_controls_ = 0;   // or not.
  Duration round_trip_{};
};

}  // namespace holdfast::core
