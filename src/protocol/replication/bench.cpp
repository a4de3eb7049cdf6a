#include "protocol/replication/bench.h"

#include <map>

#include "protocol/membership/view/rosters.h"
#include "protocol/replication/pipeline.h"

namespace holdfast::core {
namespace {

// The last answer gets this long after the quorum's, however quick those were.
constexpr Duration kLeastGrace = milliseconds(2);
// A follower that is so far behind the quorum in two rounds running is benched, whatever the
// patience.
constexpr Duration kLeastLag = milliseconds(10);
constexpr uint32_t kPromptAnswersToPlay = 3;
constexpr Duration kProbeGap = milliseconds(40);
constexpr Duration kProbeBackstop = milliseconds(250);
constexpr Duration kLongestProbeGap = seconds(1);
constexpr Duration kRelapseWithin = seconds(2);
constexpr uint32_t kMostRelapses = 4;
// A benched copy counts for nothing. So a follower that is still silent after this is reported,
constexpr Duration kSilenceToReport = milliseconds(700);
// and one that is merely slow plays again.
constexpr Duration kLongestBench = seconds(3);
constexpr Duration kFirstRecall = milliseconds(100);
// Each player keeps what the benched have missed.
constexpr uint64_t kBudgetPerKeptByte = 64;
constexpr uint64_t kMostKeptBytes = uint64_t{32} << 20;

}  // namespace

bool leaves_a_lone_copy(const View& view, RangeId range, const Members& players) {
  const auto count_by_domain = [&](const Members& members) {
    std::map<DomainId, size_t> counts;
    for (const Member who : members) ++counts[view.layout().domain_of(who.rank)];
    return counts;
  };
  const auto listed = count_by_domain(view.range(range).holders);
  auto playing = count_by_domain(players);
  return listed.size() == 2 && std::ranges::any_of(listed, [&](const auto& each) {
           return each.second > 1 && playing[each.first] < 2;
         });
}

Bench::Bench(const Services& services, Pipeline& pipeline, Term term, const Mandate& mandate)
    : services_(services),
      pipeline_(pipeline),
      term_(term),
      lineups_(services, term, mandate.lineup),
      is_calm_(!mandate.lineup) {
  const Context& context = services.context;
  if (!context.view->range(term.range).roster.exists()) return;
  for (const Member holder : context.view->range(term.range).holders) {
    if (holder != context.self) seats_.push_back({holder});
  }
  if (!mandate.lineup || !may_bench()) return;
  const auto plays = [&](const Seat& seat) {
    return seat.member != mandate.late && contains(mandate.lineup->players, seat.member);
  };
  if (!lineups_.allows(playing_with(plays))) return;
  for (Seat& seat : seats_) {
    if (!plays(seat)) bench(seat);
    if (seat.member == mandate.late) seat.relapses = std::min(mandate.relapses, kMostRelapses);
  }
}

Members Bench::playing_with(absl::FunctionRef<bool(const Seat&)> qualifies) const {
  Members members{services_.context.self};
  for (const Seat& seat : seats_) {
    if (!seat.is_benched() && qualifies(seat)) members.push_back(seat.member);
  }
  return members;
}

bool Bench::owes(const Seat& seat) const { return pipeline_.owes(*pipeline_.find(seat.member)); }

bool Bench::has_room() const {
  const Context& context = services_.context;
  const uint64_t kept = pipeline_.kept_bytes();
  return kept == 0 ||
         (kept < std::min(context.settings.memory_budget / kBudgetPerKeptByte, kMostKeptBytes) &&
          !context.memory.holds_too_much() && services_.spare_memory().bytes > 0);
}

bool Bench::may_bench() const {
  const Context& context = services_.context;
  return !pipeline_.keeps_learners() && context.now >= all_play_until_ && has_room() &&
         can_bench(*context.view, term_.range);
}

void Bench::bench(Seat& seat) {
  const Time now = services_.context.now;
  services_.context.count("follower_benched");
  const bool is_relapse = now < seat.plays_since + kRelapseWithin;
  seat = {.member = seat.member,
          .benched_at = now,
          .relapses = is_relapse ? std::min(seat.relapses + 1, kMostRelapses) : 0};
  is_calm_ = false;
}

void Bench::let_play(Seat& seat) {
  seat.benched_at = kNever;
  seat.plays_since = services_.context.now;
  waiting_since_ = kNever;
  pipeline_.stop_skipping(seat.member);
}

void Bench::recall_all() {
  const Time now = services_.context.now;
  const auto is_silent = [&](const Seat& seat) {
    return seat.is_benched() && (seat.probe_at == kNever || seat.probed_at != kNever);
  };
  // Each try that fails costs calls as much, so they come more and more seldom.
  const Duration length = doubled(kFirstRecall, recalls_, kResendBackstop);
  if (now < all_play_until_ + 4 * length || std::ranges::none_of(seats_, &Seat::is_benched) ||
      std::ranges::any_of(seats_, is_silent)) {
    return;
  }
  ++recalls_;
  all_play_until_ = now + length;
  for (Seat& seat : seats_) {
    if (seat.is_benched()) let_play(seat);
  }
}

void Bench::on_answer(Member from, bool is_level) {
  const Context& context = services_.context;
  Seat& seat = *std::ranges::find(seats_, from, &Seat::member);
  if (seat.probed_at == kNever) return;
  const Duration took = context.now - std::exchange(seat.probed_at, kNever);
  const bool is_prompt = took < services_.patience() / 2;
  if (!is_prompt) services_.membership.on_held_up(from, took);
  const bool shows_queue = !is_prompt && seat.was_slow;
  seat.was_slow = !is_prompt;
  // It is slow and not paused, so it would seem prompt only for as long as it is benched.
  if (shows_queue) seat.relapses = kMostRelapses;
  seat.probe_at = context.now;
  if (context.now >= seat.benched_at + kLongestBench) return let_play(seat);
  if (!is_level) return;
  seat.probe_at +=
      shows_queue ? std::clamp(10 * took, kProbeBackstop, kLongestProbeGap) : kProbeGap;
  seat.prompt_answers = is_prompt ? seat.prompt_answers + 1 : 0;
  if (seat.prompt_answers >= kPromptAnswersToPlay << seat.relapses) let_play(seat);
}

void Bench::review_lineup() {
  if (is_calm_) return;
  const Lineup& newest = lineups_.newest();
  const auto is_player = [&](const Seat& seat) { return contains(newest.players, seat.member); };
  Members players = playing_with(
      [&](const Seat& seat) { return is_player(seat) || pipeline_.is_level(seat.member); });
  // An inherited lineup that leaves a member out has to reach the notaries again.
  const bool is_noted = newest.serial > 0 || players.size() > seats_.size();
  if (!(is_noted && std::ranges::is_permutation(players, newest.players)) &&
      lineups_.allows(players)) {
    lineups_.issue(std::move(players), pipeline_.hurry_round());
  }
  const auto has_lineup = [&](const Seat& seat) {
    const Pipeline::Link* link = pipeline_.find(seat.member);
    return !is_player(seat) || (link != nullptr && link->round >= lineups_.first_round());
  };
  if (!lineups_.is_in_force() && std::ranges::all_of(seats_, has_lineup)) lineups_.on_confirmed();
  for (Seat& seat : seats_) {
    if (!seat.is_benched() || seat.probe_at != kNever || !lineups_.may_skip(seat.member)) continue;
    services_.context.count("follower_skipped");
    // What it owes is the first probe.
    if (owes(seat)) seat.probed_at = seat.benched_at;
    seat.probe_at = services_.context.now + (owes(seat) ? kProbeBackstop : kProbeGap);
    pipeline_.skip(seat.member);
  }
  is_calm_ = lineups_.is_whole() && std::ranges::none_of(seats_, &Seat::is_benched);
}

void Bench::end_wait() {
  const Duration took = services_.context.now - std::exchange(waiting_since_, kNever);
  services_.context.round_patience.note(took);
  if (quorum_at_ == kNever && took >= kLeastLag) return;  // A slow chain does not say who was.
  for (Seat& seat : seats_) seat.lagged = std::exchange(seat.lags, false);
}

Time Bench::review_chain() {
  const Time due = waiting_since_ + std::max(services_.patience(), 2 * pipeline_.chain_patience());
  if (services_.context.now < due) return due;
  if (may_bench()) pipeline_.ask_each_early();
  return kNever;
}

Time Bench::review_round() {
  const Time now = services_.context.now;
  const auto is_late = [&](const Seat& seat) { return !seat.is_benched() && owes(seat); };
  const bool waits = std::ranges::any_of(seats_, is_late);
  uint64_t confirmed = pipeline_.round();
  for (const Seat& seat : seats_) {
    if (!seat.is_benched()) confirmed = std::min(confirmed, pipeline_.find(seat.member)->round);
  }
  if (waiting_since_ != kNever && (!waits || confirmed >= waited_round_)) end_wait();
  if (!waits) return kNever;
  if (waiting_since_ == kNever) {
    waiting_since_ = now;
    waited_round_ = confirmed + 1;
    quorum_at_ = kNever;
  }
  return pipeline_.awaits_chain() ? review_chain() : review_answers();
}

Time Bench::review_answers() {
  const Time now = services_.context.now;
  const Duration patience = services_.patience();
  const Time late_at = waiting_since_ + patience;
  const Members prompt = playing_with([&](const Seat& seat) { return !owes(seat); });
  if (!lineups_.allows(prompt) ||
      leaves_a_lone_copy(*services_.context.view, term_.range, prompt)) {
    if (is_calm_) return kNever;
    if (now < late_at + patience) return late_at + patience;
    for (Seat& seat : seats_) {
      if (seat.is_benched() && seat.prompt_answers > 0) let_play(seat);
    }
    return kNever;
  }
  return bench_the_late(late_at);
}

// A quorum has answered.
Time Bench::bench_the_late(Time late_at) {
  const Time now = services_.context.now;
  const Duration patience = services_.patience();
  const auto is_late = [&](const Seat& seat) { return !seat.is_benched() && owes(seat); };
  // Where the quorum was slow too, the others are no outliers.
  quorum_at_ = std::min(quorum_at_, now);
  const Duration took = quorum_at_ - std::max(waiting_since_, pipeline_.round_began());
  const Time due = std::max(late_at, quorum_at_ + std::clamp(3 * took, kLeastGrace, 2 * patience));
  const Time lags_at = quorum_at_ + std::max(4 * took, kLeastLag);
  for (Seat& seat : seats_) seat.lags = seat.lags || (now >= lags_at && is_late(seat));
  const auto lags_again = [&](const Seat& seat) {
    return is_late(seat) && seat.lags && seat.lagged;
  };
  // In a deep overload some follower always lags, and benches would only follow each other.
  if (now < due && (patience > kResendBackstop || std::ranges::none_of(seats_, lags_again))) {
    return now < lags_at ? std::min(due, lags_at) : due;
  }
  if (!may_bench()) return now < all_play_until_ ? all_play_until_ : kNever;
  for (Seat& seat : seats_) {
    if (is_late(seat)) bench(seat);
  }
  services_.context.round_patience.note(now - waiting_since_);
  waiting_since_ = kNever;
  return now;
}

Time Bench::review_benched(Seat& seat) {
  const Context& context = services_.context;
  if (!has_room()) {
    context.count("bench_out_of_room");
    let_play(seat);
    return context.now;
  }
  // The notaries are slow, and the follower has answered meanwhile.
  if (seat.probe_at == kNever) {
    if (context.now < seat.benched_at + kProbeGap) return seat.benched_at + kProbeGap;
    if (owes(seat)) return kNever;
    let_play(seat);
    return context.now;
  }
  if (context.now < seat.probe_at) return seat.probe_at;
  seat.probed_at = std::min(seat.probed_at, context.now);
  if (context.now >= seat.probed_at + kSilenceToReport + context.slack()) {
    services_.membership.complain(seat.member);
    services_.membership.doubt_path(seat.member, /*is_block=*/false);
  }
  pipeline_.repeat_to(seat.member);
  return seat.probe_at = context.now + (seat.was_slow ? kLongestProbeGap : kProbeBackstop) +
                         context.restraint();
}

// Whatever keeps the leader from skipping a silent follower, only a view can then help.
Time Bench::report_stall() {
  Time due = kNever;
  for (const Seat& seat : seats_) {
    if (!owes(seat)) continue;
    const Time since = pipeline_.find(seat.member)->awaited_since;
    due = std::min(due, services_.context.now < since + kHeartbeatPeriod
                            ? since + kHeartbeatPeriod
                            : services_.membership.on_stalled_by(seat.member, since));
  }
  return due;
}

// Most turns of a rank do not concern the range that it leads.
bool Bench::is_idle() const {
  return is_calm_ && waiting_since_ == kNever &&
         std::ranges::none_of(pipeline_.links(), [&](auto& link) { return pipeline_.owes(link); });
}

Time Bench::tick() {
  if (seats_.empty() || is_idle() || !services_.context.view->has_ballots(term_.range))
    return kNever;
  Time due = review_round();
  due = std::min(due, report_stall());
  if (is_calm_) return due;
  for (Seat& seat : seats_) {
    if (seat.is_benched()) due = std::min(due, review_benched(seat));
  }
  return std::min(due, lineups_.tick());
}

}  // namespace holdfast::core
