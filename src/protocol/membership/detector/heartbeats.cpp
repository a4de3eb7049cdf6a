#include "protocol/membership/detector/heartbeats.h"

#include "protocol/membership/detector/suspicions.h"

namespace holdfast::core {
namespace {

constexpr Duration kLaunchGrace = seconds(10);
// A restarted process is up in the view before it has received that view and built its tables.
constexpr Duration kRestartGrace = seconds(1);
constexpr Duration kReviewPeriod = seconds(1);
constexpr Duration kDeafAfter = milliseconds(600);
// Wake-ups cost more than messages. So only one rank in kPacemakerSpacing sends its heartbeat by
// timer. The others send theirs when the one from the rank before arrives, as they are awake then
// anyway. Their own timers run kSpareDelay later, in case it does not come.
constexpr uint32_t kPacemakerSpacing = 32;
constexpr Duration kSpareDelay = milliseconds(8);
constexpr Duration kShortestPeriod = kHeartbeatPeriod / 4;
// A failure only stalls a job that is making calls, and then a few more messages cost little. So
// a rank that hears this many in a second beats twice as often, and is missed sooner.
constexpr uint32_t kBusyMessages = 100;
constexpr Duration kFastPeriod = kHeartbeatPeriod / 2;
constexpr size_t kMaxSilentWatched = 16;
constexpr uint32_t kMaxStarted = UINT8_MAX;

}  // namespace

Heartbeats::Heartbeats(const Context& context, const DetectorTimeouts& timeouts,
                       Suspicions& suspicions)
    : context_(context),
      timeouts_(timeouts),
      suspicions_(suspicions),
      epoch_(context.view->epoch()),
      opened_(context.now),
      last_heard_(context.now),
      next_beat_(context.now),
      next_review_(context.now + kReviewPeriod),
      started_(context.self.incarnation.value > 0 ? kMaxStarted : 0) {
  on_view();
}

Duration Heartbeats::on_heard(Member from) {
  last_heard_ = context_.now;
  const auto watch = std::ranges::find(watches_, from, &Watch::who);
  if (watch == watches_.end()) return {};
  const Duration late = context_.now - std::exchange(watch->expected, context_.now + watch->period);
  return late > kOverdue + timeouts_.slack(watch->slack) && late < allowance(*watch) ? late
                                                                                     : Duration{};
}

Duration Heartbeats::allowance(const Watch& watch) const {
  const Duration restraint = restraint_of_inquiry(context_.restraint());
  return kOverdue + std::max(timeouts_.slack(watch.slack), restraint);
}

void Heartbeats::on_heartbeat(Member from, const Heartbeat& heartbeat) {
  const auto watch = std::ranges::find(watches_, from, &Watch::who);
  if (watch == watches_.end()) return;
  // A canvass sends heartbeats too, which name no period.
  if (heartbeat.period_ms > 0) watch->period = milliseconds(heartbeat.period_ms);
  watch->expected = context_.now + watch->period;
  watch->heard = context_.now;
  watch->slack = milliseconds(heartbeat.slack_ms);
  if (heartbeat.hears_nobody) suspicions_.open(from, Doubt::kDeaf);
  if (started_ < kMaxStarted) note_started(from, heartbeat.started);
  if (sets_pace() || watch != watches_.begin()) return;
  if (context_.now >= last_beat_ + kShortestPeriod) next_beat_ = context_.now;
}

// A pacemaker wakes twice as often as the others, so the duty moves along the ring each second.
bool Heartbeats::sets_pace() const {
  if (is_busy_ || period_ != kHeartbeatPeriod || watches_.empty()) return true;
  const uint32_t spacing = std::min(kPacemakerSpacing, context_.layout().size());
  const auto turn = static_cast<uint32_t>((context_.now - opened_) / seconds(1));
  return context_.view->ring().position(context_.self.rank) % spacing == turn % spacing;
}

// Ranks leave the launch at different moments. Each heartbeat says how many ranks before its sender
// have started, so that their silence counts without waiting out kLaunchGrace.
void Heartbeats::note_started(Member from, uint32_t started_before_it) {
  const View& view = *context_.view;
  const uint32_t steps = view.ring().steps(from.rank, context_.self.rank);
  for (uint32_t between = started_ + 1U; between < steps; ++between) {
    if (view.is_up(view.ring().before(context_.self.rank, between))) return;
  }
  started_ = std::max<uint32_t>(started_, std::min(steps + started_before_it, kMaxStarted));
}

void Heartbeats::on_view() {
  const View& view = *context_.view;
  const Rank self = context_.self.rank;
  watchers_ = watchers_of(view, self);

  const std::vector<Watch> before = std::exchange(watches_, {});
  silent_.clear();
  const Epoch previous = std::exchange(epoch_, view.epoch());
  if (!view.is_up(self)) return;
  for (const Member who : watched_by(view, self)) {
    const bool restarted = who.incarnation.value > 0 && view.state(who.rank).since > previous;
    const auto known = std::ranges::find(before, who, &Watch::who);
    const Time expected = context_.now + (restarted ? kRestartGrace : kHeartbeatPeriod);
    watches_.push_back(known != before.end() ? *known : Watch{who, expected});
  }
  for (uint32_t steps = 1; silent_.size() < kMaxSilentWatched; ++steps) {
    const Rank rank = view.ring().before(self, steps);
    if (view.is_up(rank)) break;
    if (view.state(rank).standing == Standing::kSilent) silent_.push_back(view.member(rank));
  }
}

void Heartbeats::on_own_pause() {
  last_heard_ = context_.now;
  for (Watch& watch : watches_) {
    watch.expected = std::max(watch.expected, context_.now + kHeartbeatPeriod);
  }
}

void Heartbeats::beat() {
  // On a full link of few packets, heartbeats at the usual rate would take a third of them.
  is_busy_ = context_.congestion.packets_a_second() >= kBusyMessages;
  // Where answers meet queues, fast heartbeats lengthen those and gain little.
  const Duration fast = std::min(kFastPeriod + context_.slack(), kHeartbeatPeriod);
  period_ = std::max(is_busy_ ? fast : kHeartbeatPeriod, context_.restraint() / 2);
  for (const Member watcher : watchers_) send_heartbeat(watcher);
  last_beat_ = context_.now;
  next_beat_ = last_beat_ + period_ + (sets_pace() ? Duration::zero() : kSpareDelay);
}

void Heartbeats::send_heartbeat(Member to) {
  const auto in_ms = [](Duration delay) {
    return static_cast<uint16_t>(std::min<int64_t>(delay / milliseconds(1), UINT16_MAX));
  };
  context_.send(to, Heartbeat{context_.view->state(context_.self.rank).address, started_,
                              hears_nobody(), in_ms(period_), in_ms(timeouts_.own_slack())});
}

Time Heartbeats::tick() {
  const Time now = context_.now;
  if (context_.layout().size() == 1) return kNever;
  if (now >= next_beat_) {
    if (now >= next_review_) review();
    beat();
  }
  // A busy rank is soon woken by a message anyway.
  Time next = next_beat_ + (is_busy_ ? kSpareDelay : Duration::zero());
  for (Watch& watch : watches_) {
    const Duration overdue = allowance(watch);
    if (now >= watch.expected + overdue) {
      // The heartbeat may be behind a long message, whose bytes say as much.
      watch.expected = std::max(watch.expected, context_.host.last_heard(watch.who) + watch.period);
    }
    if (now >= watch.expected + overdue) {
      watch.expected = now + kHeartbeatPeriod;
      if (!may_be_starting(watch.who)) suspicions_.open(watch.who, Doubt::kOverdue);
    }
    next = std::min(next, watch.expected + overdue);
  }
  return next;
}

void Heartbeats::review() {
  next_review_ = context_.now + kReviewPeriod;
  // This finds a port that has closed, and tells a rank that was cut off where to fetch views.
  for (const Member who : silent_) send_heartbeat(who);
  // After a long absence, the watchers in this rank's view may be gone. Anyone else will do to
  // bring it up to date.
  if (hears_nobody() || suspicions_.is_stuck()) {
    const Rank anyone{static_cast<uint32_t>(context_.random() % context_.layout().size())};
    send_heartbeat(context_.view->member(anyone));
  }
}

bool Heartbeats::watches(Member who) const {
  return std::ranges::find(watches_, who, &Watch::who) != watches_.end() ||
         std::ranges::find(silent_, who) != silent_.end();
}

Duration Heartbeats::slack_asked_by(Member who) const {
  const auto watch = std::ranges::find(watches_, who, &Watch::who);
  return watch == watches_.end() ? Duration::zero() : watch->slack;
}

bool Heartbeats::awaits_stretched_beat(NodeId node) const {
  return std::ranges::any_of(watches_, [&](const Watch& watch) {
    return watch.period > kHeartbeatPeriod && context_.layout().node_of(watch.who.rank) == node &&
           context_.now < watch.heard + watch.period;
  });
}

bool Heartbeats::may_be_starting(Member who) const {
  const View& view = *context_.view;
  return context_.now < opened_ + kLaunchGrace && view.state(who.rank).since == Epoch{} &&
         view.ring().steps(who.rank, context_.self.rank) > started_;
}

bool Heartbeats::hears_nobody() const { return context_.now - last_heard_ > kDeafAfter; }

}  // namespace holdfast::core
