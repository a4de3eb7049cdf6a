#include "protocol/membership/detector/speed_test.h"

namespace holdfast::core {
namespace {

// A suspended node is tested until it passes. With no higher bar, the error of some trial would let
// it back in, only to be suspended again.
constexpr double kSlowByFactorToReturn = 2.5;
// To be suspended a node must be slower than both controls, as one may be faster than is usual. To
// return it is held against four, as some may be as slow as it is, and again two count against it.
constexpr size_t kControlsToSuspend = 2;
constexpr size_t kControlsToReturn = 4;
constexpr double kGainOfTrial = 1.1;
constexpr double kNoticeableLoss = 0.05;
constexpr uint32_t kLeastSurveyPeriods = 2;
constexpr uint32_t kMostSurveyPeriods = 3 * DelaySurvey::kPeriodsJudged;
constexpr Duration kLongestGapToSuspend = seconds(1);
constexpr Duration kLongestGapToReturn = milliseconds(150);

// A link that is limited by its bytes may pass many small packets too. So those excuse no stalls on
// a link without a queue. They excuse a queue that is longer than flow control ever keeps only if
// the peer met its own limit at about as many packets.
uint64_t packet_cost(const SpeedTest::Suspect& suspect, const Effort& peer) {
  constexpr double kErrorOfTrial = 1.5;
  const uint64_t most = suspect.effort.most_cost_of_packet();
  const bool has_peers_limit =
      suspect.effort.busier_way(most) < kErrorOfTrial * peer.quieter_way(most);
  return !suspect.keeps_stalling && (suspect.wait < kHoldUp || has_peers_limit) ? most
                                                                                : kStandardFrame;
}

bool is_slower(const SpeedTest::Suspect& suspect, const Effort& peer,
               double factor = kSlowByFactor) {
  const Effort& own = suspect.effort;
  if (own.is_processor_bound() &&
      kSlowByFactor * own.processor_used() >= peer.processor_offered()) {
    return false;
  }
  const uint64_t packet = packet_cost(suspect, peer);
  return factor * own.busier_way(packet) < peer.quieter_way(packet);
}

// A link that failed for its packets carries more bytes in a trial, and is no better for that.
bool is_better(const Effort& effort, double rate) {
  return effort.busier_way(effort.most_cost_of_packet()) >= rate;
}

// Two freezes can make three periods late. A node that keeps stalling does so in each.
bool is_late_beyond_freezes(const DelaySurvey::Subject& subject) {
  return subject.is_late() && (subject.stalls == 0 || subject.late_answers > 2);
}

}  // namespace

SpeedTest::SpeedTest(const Context& context, const PacketLoss& loss, PeerSpeed& peer_speed,
                     Plan plan)
    : context_(context),
      loss_(loss),
      peer_speed_(peer_speed),
      plan_(std::move(plan)),
      survey_(context, plan_.panel, is_for_return() ? kLongestGapToReturn : kLongestGapToSuspend) {
  if (is_out_as_slow()) survey_.watch_processors();
}

void SpeedTest::on_answer(Member from, const SpeedProbe& answer) {
  if (answer.padding.size() == 0) {
    (recheck_ ? *recheck_ : survey_).on_answer(from, answer);
  } else if (trial_) {
    trial_->on_answer(from, answer);
  }
}

void SpeedTest::on_broken(Member peer) {
  (recheck_ ? *recheck_ : survey_).on_broken(peer);
  if (trial_) trial_->on_broken(peer);
}

bool SpeedTest::found_all_prompt() const {
  return !survey_.has_late_period() && survey_.often_late() == nullptr &&
         std::ranges::none_of(survey_.subjects(),
                              [&](const auto& each) { return is_starved(each); });
}

Members SpeedTest::likely_slow() const {
  Members found;
  for (const DelaySurvey::Subject& each : survey_.subjects()) {
    if (each.late_periods % 4 == 3) found.push_back(each.who);
  }
  return found;
}

bool SpeedTest::is_survey_over() const {
  using Subject = DelaySurvey::Subject;
  const std::vector<Subject>& subjects = survey_.subjects();
  const uint32_t periods = survey_.periods();
  if (subjects.size() < 2) return true;
  if (is_for_return()) {
    const auto tried = std::ranges::find(subjects, plan_.tried->by, &Subject::who);
    return tried == subjects.end() || tried->late_periods != 0 || periods >= plan_.prompt_periods;
  }
  // The cause of a shortage is known one period after its first.
  const auto may_be_starved = [&](const Subject& each) {
    return each.short_periods == 1 || (each.short_periods % 4 != 0 && survey_.is_crowded_out(each));
  };
  if (std::ranges::all_of(subjects, &Subject::is_prompt) &&
      std::ranges::none_of(subjects, may_be_starved))
    return periods >= (plan_.tried || plan_.is_routine ? 1 : kLeastSurveyPeriods);
  const bool found_one = std::ranges::any_of(
      subjects, [&](const Subject& each) { return each.is_late() || is_starved(each); });
  return periods >= (found_one ? DelaySurvey::kPeriodsJudged : kMostSurveyPeriods);
}

// The trial is one of a link's rate. A rate that is known to be healthy needs none.
bool SpeedTest::is_worth_trying(const HoldUp& cause) const {
  if (context_.remoteness_of(cause.by.rank) == Remoteness::kSameMachine) return false;
  const double rate =
      1e6 * static_cast<double>(cause.block_bytes) / static_cast<double>(cause.blocks_us);
  return context_.now >= peer_speed_.measured + kExpectedBack ||
         kSlowByFactor * rate < peer_speed_.effort.quieter_way(0);
}

bool SpeedTest::is_starved(const DelaySurvey::Subject& subject) const {
  if (!is_for_return()) return survey_.is_starved(subject);
  return is_out_as_slow() && subject.who == plan_.tried->by && survey_.would_be_starved(subject);
}

void SpeedTest::choose_tried() {
  if (const DelaySurvey::Subject* late = survey_.often_late()) {
    plan_.tried = {late->who, 0, late->while_late.time_us(), late->while_late.bytes()};
  }
  if (plan_.tried && !is_worth_trying(*plan_.tried)) plan_.tried.reset();
}

void SpeedTest::end_survey() {
  if (!is_for_return()) choose_tried();
  bool wants_trial = false;
  for (const DelaySurvey::Subject& each : survey_.subjects()) {
    if (is_starved(each)) {
      starved_.push_back(each.who);
      continue;
    }
    const bool is_tried = plan_.tried && each.who == plan_.tried->by;
    const bool is_unlucky = 2 * each.late_answers < each.answers && loss_.is_widespread();
    const bool is_late = is_late_beyond_freezes(each);
    if (!is_unlucky && (is_for_return() ? is_tried && each.late_periods != 0 : is_late)) {
      // On a path that loses packets the stalls are TCP's timeouts, which LossyNodes judges.
      const bool keeps_stalling = each.stalls >= 2 && loss_.share(each.who) < kNoticeableLoss;
      suspects_.push_back(
          {each.who, each.while_late, std::max(each.mean_wait, Duration(1)), keeps_stalling});
      Suspect& suspect = suspects_.back();
      if (context_.remoteness_of(each.who.rank) == Remoteness::kSameMachine) {
        suspect.effort.forget_link();
      } else if (each.late_waits > Duration{} && each.late_answers + 1 < each.answers &&
                 !suspect.keeps_stalling) {
        suspect.most_understated =
            Duration(each.while_late.time_us()) / std::chrono::duration<double>(each.late_waits);
      }
    }
    wants_trial = wants_trial || (is_tried && !plan_.was_starved);
  }
  step_ = Step::kOver;
  if (suspects_.empty() && !wants_trial) return;
  choose_controls(suspects_.empty() ? plan_.tried->by : suspects_.front().who);
  if (controls_.empty()) {
    suspects_.clear();
  } else if (suspects_.empty()) {
    step_ = Step::kSuspect;
  } else {
    begin_controls();
  }
}

// Nodes that test at the same time prefer the same controls, on whose links their streams add up.
void SpeedTest::choose_controls(Member suspect) {
  const auto peers = survey_.peers_of(suspect);
  // Where all links lose packets, chance decides which are late.
  const auto loses = [&](const auto* peer) { return loss_.share(peer->who) >= kNoticeableLoss; };
  if (2 * std::ranges::count_if(peers, loses) > std::ssize(peers)) return;
  for (const DelaySurvey::Subject* peer : peers) {
    if (!peer->is_prompt()) continue;
    controls_.push_back(peer->who);
    round_trip_ = round_trip_ + (peer->mean_wait - round_trip_) / std::ssize(controls_);
  }
  std::ranges::sort(controls_);
  controls_.resize(
      std::min(controls_.size(), is_for_return() ? kControlsToReturn : kControlsToSuspend));
  std::ranges::reverse(controls_);
}

// An earlier trial is enough to leave a node where it is, but not to change its standing.
bool SpeedTest::knows_peer_speed() const {
  const Time now = context_.now;
  const bool seems_slow = std::ranges::any_of(
      suspects_, [&](const Suspect& each) { return is_slower(each, peer_speed_.effort); });
  if (now >= peer_speed_.measured + kExpectedBack) return false;
  const bool is_late = suspects_.front().wait > Duration::zero();
  if (is_for_return()) return seems_slow && (is_late || peer_speed_.was_for_return);
  if (!seems_slow && !is_late) return true;
  // A busy node is found late again and again, and so is a slow one that the job cannot spare.
  return peer_speed_.repeats > 0 &&
         now < peer_speed_.measured + doubled(kPromisedBound, peer_speed_.repeats, kExpectedBack);
}

void SpeedTest::begin_controls() {
  step_ = knows_peer_speed() ? Step::kOver : Step::kControls;
  if (step_ == Step::kOver) return keep_those_slower_than(peer_speed_.effort);
  const bool is_recent = context_.now < peer_speed_.measured + 2 * kExpectedBack;
  peer_speed_.repeats = is_recent ? peer_speed_.repeats + 1 : 0;
  peer_speed_.was_for_return = is_for_return();
}

void SpeedTest::keep_those_slower_than(const Effort& peer) {
  std::erase_if(suspects_, [&](const Suspect& each) { return !is_slower(each, peer); });
}

void SpeedTest::on_control_tried(const Effort& effort) {
  controls_.pop_back();
  if (!effort.is_empty()) {
    peer_speed_.effort = effort;
    peer_speed_.measured = context_.now;
  }
  if (is_for_return()) {
    ++(is_slower(suspects_.front(), effort, kSlowByFactorToReturn) ? faster_controls_
                                                                   : other_controls_);
    // A node that was late in the survey, or does hardly better than when it failed, has that
    // against it already.
    const Suspect& suspect = suspects_.front();
    const bool is_unmended =
        suspect.wait > Duration::zero() || !is_better(suspect.effort, 2 * plan_.failing_rate);
    const size_t enough = is_unmended ? 1 : kControlsToSuspend;
    if (faster_controls_ < enough && !controls_.empty()) return;
    if (faster_controls_ < enough && faster_controls_ < other_controls_) {
      suspects_.clear();
      peer_speed_.was_for_return = false;  // The last control may have been the unusual one.
    }
    step_ = Step::kOver;
    return;
  }
  keep_those_slower_than(effort);
  if (suspects_.empty() || controls_.empty()) begin_defence();
}

// The suspect that is tried comes first.
void SpeedTest::begin_defence() {
  const auto doubtful = std::ranges::find_if(suspects_, [&](const Suspect& each) {
    return each.most_understated > 1 &&
           !is_slower(each, peer_speed_.effort, kSlowByFactor * each.most_understated);
  });
  if (doubtful == suspects_.end()) return begin_recheck();
  std::iter_swap(suspects_.begin(), doubtful);
  step_ = Step::kDefence;
}

void SpeedTest::on_defence_tried(const Effort& effort) {
  Suspect& suspect = suspects_.front();
  suspect.most_understated = 1;
  if (effort.busier_way(0) > suspect.effort.busier_way(0)) suspect.effort = effort;
  keep_those_slower_than(peer_speed_.effort);
  begin_defence();
}

HoldUp SpeedTest::next_tried() const {
  if (step_ == Step::kControls) return {controls_.back()};
  return step_ == Step::kSuspect ? *plan_.tried : HoldUp{suspects_.front().who};
}

void SpeedTest::begin_recheck() {
  const auto was_late = [](const Suspect& each) { return each.wait > Duration::zero(); };
  step_ = std::ranges::any_of(suspects_, was_late) ? Step::kRecheck : Step::kOver;
  if (step_ == Step::kRecheck) recheck_.emplace(context_, plan_.panel, kLongestGapToReturn);
}

Time SpeedTest::recheck() {
  const Time next = recheck_->tick();
  const auto is_late = [&](const Suspect& suspect) {
    return std::ranges::any_of(recheck_->subjects(), [&](const DelaySurvey::Subject& each) {
      return each.who == suspect.who && is_far_later(each.wait(context_.now), round_trip_);
    });
  };
  for (Suspect& each : suspects_) each.is_still_late = each.is_still_late || is_late(each);
  if (next != kNever && recheck_->periods() == 0 &&
      !std::ranges::all_of(suspects_, &Suspect::is_still_late)) {
    return next;
  }
  std::erase_if(suspects_, std::not_fn(&Suspect::is_still_late));
  step_ = Step::kOver;
  return kNever;
}

void SpeedTest::on_trial_over(const Effort& effort) {
  if (step_ == Step::kControls) return on_control_tried(effort);
  if (step_ == Step::kDefence) return on_defence_tried(effort);
  if (effort.is_empty()) {
    // It has cleared itself. Or large packets do not pass, which is for the path tests to report.
    suspects_.resize(is_for_return() ? 1 : 0);
    step_ = Step::kOver;
    return;
  }
  // The rank that found it slow knows what mended means, and need try nobody else.
  if (plan_.failing_rate > 0 && is_better(effort, kSlowByFactor * plan_.failing_rate) &&
      !is_slower({plan_.tried->by, effort}, peer_speed_.effort, kSlowByFactorToReturn)) {
    suspects_.clear();
    step_ = Step::kOver;
    return;
  }
  // It is tried until it gets no better. One trial may meet a hiccup, and TCP's window grows only
  // slowly on a link that has lost packets. A return can wait for any gain, and must, as the
  // window may shrink again before the next test.
  const double gain = is_for_return() ? 1 : kGainOfTrial;
  if (suspects_.empty() || effort.busier_way(0) > gain * suspects_.front().effort.busier_way(0)) {
    suspects_ = {{plan_.tried->by, effort}};
  } else {
    begin_controls();
  }
}

Time SpeedTest::tick(bool may_try) {
  if (step_ == Step::kSurvey) {
    const Time next = survey_.tick(plan_.is_sparse && !survey_.has_late_period());
    if (!is_survey_over()) return next;
    end_survey();
  }
  if (trial_) {
    if (context_.now < trial_->ends()) return trial_->ends();
    const Effort effort = trial_->result();
    trial_.reset();
    on_trial_over(effort);
    may_try = true;
  }
  if (step_ == Step::kRecheck) return recheck();
  if (step_ == Step::kOver) return kNever;
  if (!may_try) return context_.now + kSetbackPause;
  trial_.emplace(context_, next_tried(), std::min(round_trip_, round_trip_without_queue(context_)));
  return trial_->ends();
}

}  // namespace holdfast::core
