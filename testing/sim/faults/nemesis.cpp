#include "testing/sim/faults/nemesis.h"

#include <algorithm>

#include "protocol/membership/view/rosters.h"
#include "testing/sim/checks/fragments.h"
#include "testing/sim/checks/players.h"
#include "testing/sim/describe.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

constexpr uint32_t kMostBursts = 80;
constexpr uint32_t kMostFillStrikes = 12;
constexpr uint32_t kMostBenchStrikes = 4;
constexpr size_t kMostCallsInFlight = 300;

Ranks ranks_in(std::span<const Member> members) {
  Ranks ranks;
  for (const Member member : members) ranks.push_back(member.rank);
  return ranks;
}

}  // namespace

Nemesis::Nemesis(Cluster& cluster, Injector& injector, Clients& clients, Departures& departures,
                 const Plan& plan, uint64_t seed)
    : cluster_(cluster),
      injector_(injector),
      clients_(clients),
      departures_(departures),
      plan_(plan),
      dice_(seed),
      bursts_left_(kMostBursts),
      fill_strikes_left_(kMostFillStrikes),
      bench_strikes_left_(kMostBenchStrikes),
      view_(cluster.shared_view()),
      busy_(cluster.layout().range_of(clients.workload_of(cluster.process({})).key(0))) {
  cluster.watch(*this);
  injector.offer_sites(plan.other_sites, plan.move_chance);
  repeat(std::chrono::duration_cast<Span>(1s / plan.calls_per_second),
         [this] { call_on(cluster_.processes()[dice_.below(cluster_.processes().size())]); });
  if (plan.troubles.empty()) return;
  repeat(plan.fault_gap, [this] {
    // Calls are under way when the fault comes.
    burst();
    cluster_.agenda().after(dice_.up_to(6 * cluster_.model().latency),
                            [this] { strike(draw_victims()); });
  });
  if (plan.lateness_gap > Span{}) repeat(plan.lateness_gap, [this] { make_late(); });
  if (plan.aims.empty()) return;
  repeat(plan.fault_gap / 2, [this] { aim_ = dice_.pick(plan_.aims); });
}

void Nemesis::repeat(Span mean_gap, const std::function<void()>& action) {
  cluster_.agenda().after(dice_.up_to(2 * mean_gap), [=, this] {
    if (stopped_) return;
    action();
    repeat(mean_gap, action);
  });
}

void Nemesis::call_on(Process& process) {
  const bool crowded =
      plan_.overload == Overload::kNone && clients_.in_flight() >= kMostCallsInFlight;
  if (stopped_ || !process.live() || crowded) return;
  if (dice_.chance(plan_.scan_chance)) {
    clients_.call(process, {.op = Op::kLocate, .key = std::to_string(dice_.next())});
  }
  dice_.chance(plan_.scan_chance) ? clients_.scan(process) : clients_.act(process);
}

void Nemesis::burst() {
  if (bursts_left_ == 0) return;
  --bursts_left_;
  const Span width = dice_.magnitude(cluster_.model().latency, 30 * cluster_.model().latency);
  for (uint32_t calls = dice_.below(16); calls > 0; --calls) {
    Process& process = !struck_.empty() && dice_.chance(0.3)
                           ? cluster_.process(dice_.pick(struck_))
                           : cluster_.processes()[dice_.below(cluster_.processes().size())];
    cluster_.agenda().after(dice_.up_to(width), [this, &process] { call_on(process); });
  }
}

void Nemesis::on_send(const Process& from, Member to, const Envelope& envelope) {
  if (const auto* message = std::get_if<LineupMessage>(&envelope.message)) {
    if (const auto* note = std::get_if<LineupNote>(message)) strike_a_bench(*note);
  }
  if (aim_.empty() || kind_of(envelope.message) != aim_ || dice_.chance(0.6)) return;
  aim_ = {};
  const Rank target = dice_.chance(0.5) ? from.rank() : to.rank;
  cluster_.agenda().after(dice_.up_to(2 * cluster_.model().latency),
                          [this, target] { strike(around(target)); });
}

void Nemesis::on_view(const Process& /*process*/) {
  if (view_ == cluster_.shared_view()) return;
  const ViewPtr before = std::exchange(view_, cluster_.shared_view());
  Ranks deposed;
  for (const Rank rank : view_->suspended()) {
    if (before->is_up(rank) && cluster_.process(rank).running()) deposed.push_back(rank);
  }
  if (!deposed.empty() && !plan_.troubles.empty() && dice_.chance(plan_.ambush_chance)) {
    cluster_.agenda().after({}, [this, deposed] {
      // A rank that returns in the middle of a failover may be closer than the new primary.
      if (!stopped_ && dice_.chance(0.5)) injector_.undo_one_early();
      strike(dice_.one_of({Trouble::kDeafen, Trouble::kPartition, Trouble::kPause}), deposed);
    });
  }
  if (plan_.fill_strike_chance > 0 && !plan_.troubles.empty()) strike_a_fill();
  burst();
}

// The delay ranges from before the members have the view to after a long fill has ended.
void Nemesis::strike_a_fill() {
  std::vector<RangeId> filling;
  for (RangeId id; id.value < view_->layout().size(); id = id.next()) {
    if (!view_->range(id).fillers.empty()) filling.push_back(id);
  }
  if (filling.empty() || fill_strikes_left_ == 0 || !dice_.chance(plan_.fill_strike_chance)) return;
  --fill_strikes_left_;
  const bool is_busy = std::ranges::count(filling, busy_) > 0;
  const RangeState& range = view_->range(is_busy ? busy_ : dice_.pick(filling));
  const Ranks victims = !range.holders.empty() && dice_.chance(0.6)
                            ? ranks_in(range.holders)
                            : some_of(ranks_in(range.list()));
  const Span latency = cluster_.model().latency;
  cluster_.agenda().after(dice_.magnitude(latency / 2, plan_.fill_strike_latencies * latency),
                          [this, victims] { strike(victims); });
}

// The delay ranges from before the note has arrived to after the benched could be back. All but one
// or two of the voters are struck, so that those depend on the notaries.
void Nemesis::strike_a_bench(const LineupNote& note) {
  const RangeState& range = view_->range(note.term.range);
  if (bench_strikes_left_ == 0 || note.lineup.has_all(range.holders) ||
      !dice_.chance(plan_.bench_strike_chance / (note.term.range == busy_ ? 1 : 8))) {
    return;
  }
  --bench_strikes_left_;
  burst();
  Ranks victims = ranks_in(dice_.chance(0.4) ? note.lineup.players : range.voters());
  dice_.shuffle(victims);
  victims.resize(std::min<size_t>(victims.size(), dice_.between(3, 4)));
  if (dice_.chance(0.2)) {
    std::ranges::copy(some_of(ranks_in(range.roster.notaries)), std::back_inserter(victims));
  }
  const Trouble trouble = dice_.chance(0.6) ? dice_.one_of({Trouble::kKill, Trouble::kPowerLoss})
                                            : dice_.pick(plan_.troubles);
  cluster_.agenda().after(dice_.magnitude(cluster_.model().latency / 2, 200ms), [=, this] {
    const RangeId id = note.term.range;
    if (!stopped_ && players_of(cluster_, id) != view_->range(id).holders) {
      ++struck_benches_;
    }
    strike(trouble, victims);
  });
}

// Too short for the detector, so that holders are benched, take over and come back.
void Nemesis::make_late() {
  const RangeId range = dice_.chance(0.8) ? busy_ : RangeId{dice_.below(view_->layout().size())};
  const Members& holders = view_->range(range).holders;
  if (holders.empty()) return;
  const Ranks victims = around((dice_.chance(0.4) ? holders.front() : dice_.pick(holders)).rank);
  const Span length = dice_.magnitude(10ms, 800ms);
  switch (dice_.below(5)) {
    case 0:
      return injector_.apply(FaultKind::kPause, victims, length);
    case 1:
      return injector_.obstruct(victims, some_of(injector_.all_but(victims)), length, length);
    case 2:
      return injector_.obstruct(some_of(injector_.all_but(victims)), victims, length, length);
    default:
      return injector_.pause_with_clock_stopped(victims, length);
  }
}

void Nemesis::on_fault(std::string_view /*text*/) { burst(); }

Ranks Nemesis::around(Rank rank) {
  if (dice_.chance(0.3)) return {rank};
  const Layout& layout = cluster_.view().layout();
  return layout.ranks_of(layout.node_of(rank));
}

Ranks Nemesis::some_of(Ranks ranks) {
  dice_.shuffle(ranks);
  if (!ranks.empty()) ranks.resize(1 + dice_.below(ranks.size()));
  return ranks;
}

Ranks Nemesis::draw_victims() {
  const View& view = cluster_.view();
  const Layout& layout = view.layout();
  const Rank anyone{dice_.below(layout.size())};
  switch (dice_.below(8)) {
    case 0:
    case 1:
      return around(view.primary(busy_).value_or(Member{anyone}).rank);
    case 2:
      return some_of(ranks_in(view.range(busy_).holders));
    case 3:
      return some_of(ranks_in(view.council()));
    case 4: {
      Ranks domain = injector_.all_but({});
      std::erase_if(domain,
                    [&](Rank rank) { return layout.domain_of(rank) != layout.domain_of(anyone); });
      return domain;
    }
    case 5:
      return some_of(injector_.all_but({}));
    default:
      return around(anyone);
  }
}

void Nemesis::strike(Trouble trouble, const Ranks& victims) {
  if (stopped_) return;
  struck_ = victims;
  const Span length = dice_.chance(0.25) ? dice_.magnitude(100us, plan_.longest_fault)
                                         : dice_.magnitude(150ms, 150ms + plan_.longest_fault);
  switch (trouble) {
    case Trouble::kKill:
    case Trouble::kPowerLoss:
    case Trouble::kSecondProcess:
      return destroy(trouble, victims, dice_.chance(0.25) ? kForGood : length);
    case Trouble::kAbandonedJoin:
      return injector_.abandon_joins(victims, length);
    case Trouble::kEarlyClose:
      return departures_.close(victims);
    case Trouble::kLeave:
      if (plan_.drains) return departures_.drain(victims, dice_.chance(0.25) ? kForGood : length);
      return departures_.leave(victims, dice_.chance(0.25) ? kForGood : length,
                               plan_.programs_fail);
    case Trouble::kRecover:
      return recover_through(cluster_.processes()[dice_.below(cluster_.processes().size())]);
    case Trouble::kLostViews:
      return lose_views(dice_.chance(0.3) ? victims : outside_a_majority(), length);
    case Trouble::kPause:
      return injector_.apply(FaultKind::kPause, victims, length);
    case Trouble::kStoppedClock:
      return injector_.pause_with_clock_stopped(victims, length);
    case Trouble::kFreeze:
      for (const Rank rank : injector_.all_but({})) {
        injector_.apply(FaultKind::kPause, {rank}, length + dice_.magnitude(100us, 500ms));
      }
      return;
    case Trouble::kPartition:
      if (dice_.chance(0.3)) return injector_.reject(victims, length);
      return injector_.apply(FaultKind::kPartition, victims, length);
    case Trouble::kMute:
      return injector_.apply(FaultKind::kMute, victims, length);
    case Trouble::kDeafen:
      return injector_.apply(FaultKind::kDeafen, victims, length);
    case Trouble::kCut: {
      Ranks ends = victims;
      ends.push_back({dice_.below(cluster_.layout().size())});
      return injector_.apply(FaultKind::kCut, ends, length);
    }
    case Trouble::kOneWayLink:
    case Trouble::kSlowLinks: {
      const Span delay = trouble == Trouble::kSlowLinks ? dice_.magnitude(2ms, 1s) : Span{};
      const Ranks others = some_of(injector_.all_but(victims));
      return dice_.chance(0.5) ? injector_.obstruct(victims, others, delay, length)
                               : injector_.obstruct(others, victims, delay, length);
    }
    case Trouble::kEstrangement: {
      Ranks circle = ranks_in(view_->range(busy_).holders);
      circle.insert(circle.end(), victims.begin(), victims.end());
      return injector_.obstruct(victims, injector_.all_but(circle), {}, length);
    }
    case Trouble::kLastWords:
      injector_.obstruct(victims, injector_.all_but(victims), dice_.magnitude(300ms, 3s), length);
      return cluster_.agenda().after(length,
                                     [this, victims] { strike(Trouble::kPowerLoss, victims); });
    case Trouble::kBrokenConnections:
      return injector_.break_connections(victims);
    case Trouble::kSkew:
      // A slower clock than this would rightly make calls overrun their 2 s.
      return injector_.skew_clocks(victims, dice_.one_of({0.95, 1.1, 3.0}),
                                   dice_.chance(0.5) ? dice_.magnitude(1ms, 1h) : Span{}, length);
    case Trouble::kStarvation:
      return injector_.apply(FaultKind::kSaturate, victims, length);
  }
}

void Nemesis::destroy(Trouble trouble, const Ranks& victims, Span length) {
  Ranks doomed = victims;
  while (!doomed.empty() && !can_spare(doomed)) doomed.pop_back();
  if (doomed.empty()) return;
  if (trouble == Trouble::kSecondProcess) return injector_.replace_while_alive(doomed);
  injector_.apply(trouble == Trouble::kKill ? FaultKind::kKill : FaultKind::kPowerLoss, doomed,
                  length);
}

// The fewer the dead, the likelier a recovery needs no flag.
Ranks Nemesis::outside_a_majority() {
  const View& view = cluster_.view();
  Ranks seats = ranks_in(view.council());
  dice_.shuffle(seats);
  seats.resize(seats.size() / 2 + 1);
  Ranks others = injector_.all_but({});
  std::erase_if(others, [&](Rank rank) {
    return std::ranges::count(seats, view.layout().node_of(rank),
                              [&](Rank seat) { return view.layout().node_of(seat); }) > 0;
  });
  return others;
}

void Nemesis::lose_views(const Ranks& victims, Span length) {
  const Ranks rest = injector_.all_but(victims);
  if (plan_.spares_council || victims.empty() || rest.empty()) return;
  injector_.apply(FaultKind::kPartition, victims, length);
  Ranks unseated = rest;
  std::erase_if(unseated, [&](Rank rank) { return view_->is_seated(view_->member(rank)); });
  const Rank restarted = dice_.pick(unseated.empty() ? rest : unseated);
  destroy(Trouble::kKill, {restarted}, dice_.up_to(length / 4) + 1ms);
  cluster_.agenda().after(length * 3 / 4, [=, this] {
    if (stopped_) return;
    Ranks doomed = rest;
    if (dice_.chance(0.5)) {
      std::erase(doomed, restarted);
      injector_.apply(FaultKind::kPause, {restarted}, length + 1s);
    }
    destroy(Trouble::kPowerLoss, doomed, kForGood);
  });
  cluster_.agenda().after(length + dice_.up_to(200ms), [=, this] {
    if (!stopped_) recover_through(cluster_.process(dice_.pick(victims)));
  });
}

// A restart that `view` lacks, and that can decide nothing, as its council has died.
bool Nemesis::is_overlooked(const Process& process, const View& view) {
  if (!process.live() || process.member() <= view.member(process.rank())) return false;
  const View& known = cluster_.surviving_view();
  const auto alive = [&](Member seat) { return cluster_.find(seat, known) != nullptr; };
  return static_cast<size_t>(std::ranges::count_if(known.council(), alive)) * 2 <
         known.council().size();
}

// Without accept_old_values, so whatever comes of it, every answer must stay right.
void Nemesis::recover_through(Process& process) {
  if (!process.live() || std::ranges::count(overlooked_, &process) > 0) return;
  Recovery recovery{.dead = injector_.all_but({}),
                    .restarts = cluster_.restarts(),
                    .thinnings = cluster_.thinnings(),
                    .lowerings = cluster_.lowerings()};
  for (Process& other : cluster_.processes()) {
    if (is_overlooked(other, process.peer().view())) {
      overlooked_.push_back(&other);
    } else if (!other.dead()) {
      std::erase(recovery.dead, other.rank());
    }
  }
  if (recovery.dead.empty()) return;
  cluster_.announce("recover through " + describe(process.member()));
  clients_.call(process, {.op = Op::kRecover, .value = encode_value(recovery)});
}

bool Nemesis::can_spare(const Ranks& victims) {
  const auto survives = [&](Member member) {
    const Process& latest = cluster_.process(member.rank);
    return latest.live() && latest.member() == member &&
           std::ranges::count(victims, member.rank) == 0;
  };
  const View& view = cluster_.view();
  const auto seats = static_cast<size_t>(std::ranges::count_if(view.council(), survives));
  if (plan_.spares_council && seats * 2 <= view.council().size()) return false;
  bool anyone_left = false;
  for (RangeId id; id.value < cluster_.layout().size(); id = id.next()) {
    if (plan_.spares_data && view.range(id).first_among(survives) != kWholeLog) return false;
    if (plan_.spares_data && view.range(id).roster.exists() &&
        !(can_elect(view, id, survives) &&
          std::ranges::any_of(players_of(cluster_, id), survives))) {
      return false;
    }
    anyone_left = anyone_left || survives(view.member({id.value}));
  }
  return anyone_left && (!plan_.spares_data || keeps_all_blocks(cluster_, survives));
}

}  // namespace holdfast::sim
