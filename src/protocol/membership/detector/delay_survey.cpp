#include "protocol/membership/detector/delay_survey.h"

#include <bit>

#include "protocol/membership/detector/detector_timeouts.h"
#include "protocol/membership/detector/packet_loss.h"

namespace holdfast::core {
namespace {

constexpr Duration kSurveyPeriod = kPromisedBound / DelaySurvey::kPeriodsJudged;
constexpr uint32_t kLeastRoundsInPeriod = 3;
constexpr Duration kShortestSurveyGap = milliseconds(10);
constexpr Duration kShortestSparseGap = milliseconds(70);
constexpr int kRoundTripsPerProbe = 4;

Duration lower_median(std::vector<Duration> all) {
  std::ranges::sort(all);
  return all[(all.size() - 1) / 2];
}

bool are_mostly_set(uint32_t periods) {
  constexpr uint32_t kJudged = DelaySurvey::kPeriodsJudged;
  return std::popcount(periods % (1U << kJudged)) + 1U >= kJudged;
}

}  // namespace

bool DelaySurvey::Subject::was_mostly_late() const { return are_mostly_set(late_periods); }

DelaySurvey::DelaySurvey(const Context& context, const Members& panel, Duration longest_gap)
    : context_(context),
      longest_gap_(longest_gap),
      epoch_(context.view->epoch()),
      round_at_(context.now),
      period_began_(context.now) {
  for (const Member who : panel) subjects_.push_back({who});
}

void DelaySurvey::on_answer(Member from, const SpeedProbe& answer) {
  const auto subject = std::ranges::find(subjects_, from, &Subject::who);
  if (subject == subjects_.end() || time_of(answer.stamp) != subject->asked) return;
  const Duration last_round_trip = subject->round_trip;
  const bool had_timeout = last_round_trip >= kTcpTimeout;
  subject->round_trip = context_.now - std::exchange(subject->asked, kNever);
  if (had_timeout && !is_far_later(subject->round_trip, usual_wait_)) ++subject->stalls;
  const Activity& latest = *answer.activity;
  const std::optional<Activity> previous = std::exchange(subject->reading, latest);
  subject->processors.note(latest, answer.processors);
  // A late probe waited either before its reading or after it, and so made that span the longer.
  if (const auto earlier = std::exchange(subject->before_late_answer, std::nullopt)) {
    subject->late_waits += last_round_trip;
    if (previous->clock_us - earlier->clock_us > latest.clock_us - previous->clock_us) {
      subject->while_late.add(*earlier, *previous);
    } else {
      subject->while_late.add(*previous, latest);
    }
  }
  // A fault begins within the first late period, and what the node did before must not acquit it.
  if (subject->late_periods == 1 && !std::exchange(subject->has_dropped_onset, true)) {
    subject->while_late = {};
    subject->late_waits = {};
  }
  ++subject->answers;
  if (!is_far_later(subject->round_trip, usual_wait_)) return;
  ++subject->late_answers;
  subject->before_late_answer = previous;
}

void DelaySurvey::on_broken(Member peer) {
  const auto subject = std::ranges::find(subjects_, peer, &Subject::who);
  if (subject == subjects_.end() || subject->asked == kNever) return;
  subject->round_trip = context_.now - std::exchange(subject->asked, kNever);
}

bool DelaySurvey::has_late_period() const {
  return std::ranges::any_of(subjects_, [](const Subject& each) { return each.late_periods != 0; });
}

const DelaySurvey::Subject* DelaySurvey::often_late() const {
  uint32_t all = 0;
  for (const Subject& each : subjects_) all += each.late_answers;
  const auto found = std::ranges::find_if(subjects_, [&](const Subject& each) {
    return each.late_answers > 4 * (all - each.late_answers + 1) && !each.while_late.is_empty();
  });
  return found == subjects_.end() ? nullptr : &*found;
}

std::vector<const DelaySurvey::Subject*> DelaySurvey::peers_of(Member who) const {
  std::vector<const Subject*> peers;
  Remoteness farthest = Remoteness::kSameMachine;
  for (const Subject& each : subjects_) {
    if (each.who == who) continue;
    peers.push_back(&each);
    farthest = std::max(farthest, context_.remoteness_of(each.who.rank));
  }
  const Remoteness least = std::min(farthest, context_.remoteness_of(who.rank));
  std::erase_if(
      peers, [&](const Subject* each) { return context_.remoteness_of(each->who.rank) < least; });
  return peers;
}

bool DelaySurvey::holds_against_half_of_peers(
    const Subject& subject, absl::FunctionRef<bool(const Subject& peer)> holds) const {
  const auto peers = peers_of(subject.who);
  const auto count =
      std::ranges::count_if(peers, [&](const Subject* peer) { return holds(*peer); });
  return count > 0 && 2 * count >= std::ssize(peers);
}

bool DelaySurvey::is_crowded_out(const Subject& subject) const {
  return holds_against_half_of_peers(subject, [&](const Subject& peer) {
    return subject.processors.is_offered_far_less_than(peer.processors) &&
           subject.processors.is_left_less_than(peer.processors) &&
           subject.summed_mean_waits > 2 * peer.summed_mean_waits;
  });
}

bool DelaySurvey::is_starved(const Subject& subject) const {
  return are_mostly_set(subject.short_periods) && is_crowded_out(subject);
}

bool DelaySurvey::would_be_starved(const Subject& subject) const {
  return holds_against_half_of_peers(subject, [&](const Subject& peer) {
    return subject.processors.is_offered_under_half_of(peer.processors) &&
           subject.processors.is_left_less_than(peer.processors);
  });
}

void DelaySurvey::end_period() {
  for (Subject& each : subjects_) {
    each.mean_wait = std::exchange(each.waited, {}) / rounds_;
    each.summed_mean_waits += each.mean_wait;
    each.processors.end_period();
  }
  for (Subject& each : subjects_) {
    std::vector<Duration> waits;
    for (const Subject* peer : peers_of(each.who)) waits.push_back(peer->mean_wait);
    const bool was_late = !waits.empty() && is_far_later(each.mean_wait, lower_median(waits));
    each.late_periods = 2 * each.late_periods + (was_late ? 1 : 0);
    const auto gets_less = [&](const Subject& peer) {
      return each.processors.is_offered_far_less_than(peer.processors);
    };
    const bool was_short =
        each.processors.is_bound() && holds_against_half_of_peers(each, gets_less);
    each.short_periods = 2 * each.short_periods + (was_short ? 1 : 0);
    if (was_short) watch_processors();
  }
  ++periods_;
  rounds_ = 0;
  period_began_ = context_.now;
}

Time DelaySurvey::tick(bool is_sparse) {
  const Time now = context_.now;
  std::erase_if(subjects_, [&](const Subject& each) {
    return context_.view->state(each.who.rank).since > epoch_;
  });
  if (subjects_.empty()) return kNever;
  if (now < round_at_) return round_at_;
  // A probe that is still under way counts in each round, as every call in that time would wait.
  std::vector<Duration> waits;
  for (Subject& each : subjects_) {
    waits.push_back(each.wait(now));
    each.waited += waits.back();
    if (each.asked != kNever) continue;
    each.asked = now;
    SpeedProbe probe{stamp_of(now)};
    if (watches_processors_) probe.processors.emplace();
    context_.send(each.who, std::move(probe));
  }
  usual_wait_ = lower_median(waits);
  if (++rounds_ >= kLeastRoundsInPeriod && now >= period_began_ + kSurveyPeriod) end_period();
  // Several nodes that are late at once probably share a full link, where probes displace calls.
  const int64_t late =
      std::ranges::count_if(waits, [&](Duration wait) { return is_far_later(wait, usual_wait_); });
  const int64_t others = std::max<int64_t>(late - 1, 0);
  const Duration restraint =
      restraint_of_inquiry(context_.congestion.restraint(std::ranges::max(waits)));
  const Duration gap = std::max(kRoundTripsPerProbe * std::ssize(subjects_) * usual_wait_,
                                others * others * restraint / 4);
  const Duration shortest = is_sparse ? kShortestSparseGap : kShortestSurveyGap;
  return round_at_ = now + std::clamp(gap, shortest, longest_gap_);
}

}  // namespace holdfast::core
