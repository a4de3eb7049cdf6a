#include "testing/sim/checks/finale.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "protocol/flow/timing.h"
#include "protocol/membership/view/seating.h"
#include "testing/sim/describe.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

constexpr size_t kSeatsToOutliveTwoNodes = 5;
constexpr uint32_t kMostRanksRolled = 12;
constexpr Span kFinalePoll = 20ms;

bool outlives_any_domain(const Layout& layout, const std::vector<Member>& council) {
  std::map<DomainId, size_t> seats;
  for (const Member seat : council) ++seats[layout.domain_of(seat.rank)];
  return std::ranges::all_of(seats, [&](const auto& in) { return in.second * 2 < council.size(); });
}

// Strikes while `worker` is the only rank that has yet to call close. Returns when it is all over.
Span trouble_the_close(Cluster& cluster, Injector& injector, Rank worker, Dice& dice) {
  const Span start = 1s + dice.up_to(1s);
  const auto after = [&](Span delay, std::function<void()> fault) {
    cluster.agenda().after(start + delay, std::move(fault));
  };
  if (dice.chance(0.3)) {
    // The job is frozen, and the worker is the first to stop and the last to wake.
    const Span lead = dice.magnitude(10ms, 3s);
    const Span length = dice.magnitude(20s, 2min);
    const Span all = lead + length + dice.magnitude(10ms, 3s);
    after({}, [=, &injector] { injector.apply(FaultKind::kPause, {worker}, all); });
    after(lead, [=, &injector] {
      injector.apply(FaultKind::kPause, injector.all_but({worker}), length);
    });
    return start + all;
  }
  if (cluster.layout().node_count() >= 3 && dice.chance(0.4)) {
    // One cut link is no absence, however long it lasts.
    const std::vector<Member>& seats = cluster.view().council();
    const Ranks ends{worker, (seats.front().rank == worker ? seats.back() : seats.front()).rank};
    const Span length = dice.chance(0.5) ? dice.magnitude(1s, 30s) : 40s;
    after({}, [=, &injector] {
      injector.apply(FaultKind::kPartition, {worker}, 1s);  // So that it is suspended.
      injector.apply(FaultKind::kCut, ends, length);
    });
    return start + length;
  }
  Ranks side = injector.all_but({});
  dice.shuffle(side);
  side.resize(dice.between(1, side.size()));
  const Span length = dice.magnitude(200ms, 8s);
  after({}, [=, &injector] { injector.reject(side, length); });
  return start + length;
}

void strike_one(Cluster& cluster, Injector& injector, Dice& dice) {
  const bool can_lose_a_seat = cluster.view().council().size() >= 3;
  const FaultKind kind = can_lose_a_seat && dice.chance(0.5)
                             ? dice.one_of({FaultKind::kKill, FaultKind::kPowerLoss})
                             : FaultKind::kPause;
  const Rank victim{dice.below(cluster.layout().size())};
  const Span length = kind == FaultKind::kPause ? dice.magnitude(1ms, 20s) : kForGood;
  cluster.agenda().after(dice.up_to(1s),
                         [=, &injector] { injector.apply(kind, {victim}, length); });
}

// The calls of `close`. None may return while a live process has yet to make its own.
class Closing : public std::enable_shared_from_this<Closing> {
 public:
  Closing(Cluster& cluster, Clients& clients) : cluster_(cluster), clients_(clients) {}

  void close_after(Span delay, Process& process) {
    open_.insert(&process);
    if (!process.finished() && !cluster_.ended()) working_.insert(&process);
    cluster_.agenda().after(delay, [self = shared_from_this(), &process] { self->close(process); });
  }

  // The job may close before the restart has claimed its rank, but not after.
  void close_once_joined(Span delay, Process& joiner) {
    open_.insert(&joiner);
    if (joiner.live()) return close_after(delay, joiner);
    if (cluster_.ended()) {
      if (cluster_.view().state(joiner.rank()).claimant != joiner.index())
        return cluster_.give_up(joiner);
      throw Violation("close", "the job has ended under a restart that had claimed its rank");
    }
    cluster_.agenda().after(kFinalePoll, [self = shared_from_this(), delay, &joiner] {
      self->close_once_joined(delay, joiner);
    });
  }

  [[nodiscard]] bool is_over() const { return std::ranges::all_of(open_, &Process::dead); }

 private:
  void close(Process& process) {
    working_.erase(&process);
    const Answer answer = [self = shared_from_this(), &process](std::optional<Outcome> outcome) {
      if (outcome) self->on_closed(process, *outcome);
    };
    clients_.call(process, {.op = Op::kClose, .timeout = 10min}, answer);
  }

  void on_closed(Process& process, const Outcome& outcome) {
    if (outcome.status != Status::kOk || std::ranges::any_of(working_, &Process::live)) {
      throw Violation("close",
                      fmt::format("rank {} got {} while {} had not called", process.rank().value,
                                  describe(outcome), working_.size()));
    }
    cluster_.kill(process);
  }

  Cluster& cluster_;
  Clients& clients_;
  std::set<Process*> open_;
  std::set<Process*> working_;
};

// Kills `worker` while the others wait in close, and starts it again in place. Returns when the
// restart will have called close at the latest, if it joins at once.
Span restart_the_worker(Cluster& cluster, const std::shared_ptr<Closing>& closing, Rank worker,
                        Dice& dice) {
  const Span start = 1s + dice.up_to(1s);
  const Span hesitation = dice.magnitude(1ms, 5s);
  const Span work = dice.magnitude(10ms, 40s);
  cluster.agenda().after(start, [=, &cluster] {
    cluster.kill(cluster.process(worker));
    cluster.restart(worker, {.hesitation = hesitation});
    closing->close_once_joined(work, cluster.process(worker));
  });
  return start + hesitation + work;
}

}  // namespace

bool has_lost_ranks_to_a_drain(const View& view) {
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    if (view.state(rank).drained) return true;
  }
  return false;
}

void strike_within_promise(Cluster& cluster, Injector& injector, Aftermath& aftermath, Dice& dice) {
  cluster.forget_dead_joiners();
  const ViewPtr view = cluster.shared_view();
  const Layout& layout = view->layout();
  const bool whole_domain = dice.chance(0.5);
  const Floor floor = lower_of(full_floor(layout), full_floor(cluster.layout()));
  if (whole_domain ? floor.domains < 2 : floor.nodes < 3) return;
  // Ranks that were restarted elsewhere are owed the council that a launch there would give.
  std::vector<Member> first_council;
  for (const Rank rank : seat_council(layout, {}, [](Rank) { return true; })) {
    first_council.push_back({rank});
  }
  cluster.agenda().run_for(3s);  // Seats are reviewed once a second.
  // The council may have acted only now on a drain or a complaint from the storm.
  if (has_lost_ranks_to_a_drain(cluster.view()) || !cluster.view().suspended().empty()) {
    aftermath.demand_everyone_back();
    aftermath.demand_full_copies();
    return strike_within_promise(cluster, injector, aftermath, dice);
  }

  const Rank first = dice.pick(cluster.view().council()).rank;
  const Rank second = dice.pick(cluster.view().range({first.value}).holders).rank;
  Ranks victims = injector.all_but({});
  std::erase_if(victims, [&](Rank rank) {
    if (whole_domain) return layout.domain_of(rank) != layout.domain_of(first);
    const NodeId node = layout.node_of(rank);
    return node != layout.node_of(first) && node != layout.node_of(second);
  });
  injector.apply(dice.one_of({FaultKind::kKill, FaultKind::kPowerLoss}), victims, kForGood);

  if (aftermath.any_lost()) throw Violation("promise 1", "a range lost every holder");
  const bool must_carry_on = whole_domain ? outlives_any_domain(layout, first_council)
                                          : first_council.size() >= kSeatsToOutliveTwoNodes;
  if (must_carry_on && aftermath.council_is_lost()) {
    throw Violation("promise 5", "the council is seated worse than at launch, and has died");
  }
}

void check_lookup(Cluster& cluster, Clients& clients, Dice& dice) {
  const Layout& layout = cluster.layout();
  const std::string key = std::to_string(dice.next());
  Process& asker = *cluster.find(cluster.view().member({dice.below(layout.size())}));
  const Outcome outcome = clients.call_and_wait(asker, {.op = Op::kLocate, .key = key});
  const Ranks found = decode_value<Location>(outcome.value).value_or(Location{}).closest;
  // An accusation that straggled in from the storm may have suspended a rank just now.
  if (!cluster.view().suspended().empty()) return;
  Ranks closest;
  layout.walk(layout.id_of(layout.range_of(key)), [&](Rank rank) {
    closest.push_back(rank);
    return closest.size() < std::max<size_t>(found.size(), layout.copies());
  });
  if (found != closest) throw Violation("lookup", "it missed a close rank");
}

bool sleep_through_rolling_restart(Cluster& cluster, Departures& departures, Aftermath& aftermath,
                                   Dice& dice) {
  cluster.forget_dead_joiners();
  const uint32_t size = cluster.layout().size();
  const auto has_finished = [](const Process& each) { return each.live() && each.finished(); };
  if (size > kMostRanksRolled || cluster.view().council().size() < kSeatsToOutliveTwoNodes ||
      std::ranges::any_of(cluster.processes(), has_finished)) {
    return false;
  }
  Process& sleeper = cluster.process({dice.below(size)});
  departures.close({sleeper.rank()});
  cluster.agenda().run_for(dice.magnitude(1ms, 1s));
  cluster.announce("roll a restart past " + describe(sleeper.member()));
  sleeper.pause(false);
  for (Rank rank; rank.value < size; rank = rank.next()) {
    if (rank == sleeper.rank()) continue;
    cluster.kill(cluster.process(rank));
    cluster.restart(rank);
    if (!cluster.agenda().run_until([&] { return cluster.process(rank).live(); }, 30s)) {
      throw Violation("join", fmt::format("rank {} never came back", rank.value));
    }
    cluster.agenda().run_for(1s);  // It gets a seat and its copies.
  }
  sleeper.resume();
  cluster.agenda().run_for(3s);
  if (cluster.ended()) throw Violation("close", "a rank that slept in close has ended the job");
  aftermath.demand_everyone_back();
  cluster.agenda().run_for(3s);  // Seats are reviewed once a second.
  return true;
}

void close_job(Cluster& cluster, Injector& injector, Clients& clients, Dice& dice) {
  cluster.announce("close");
  cluster.forget_dead_joiners();
  const auto closing = std::make_shared<Closing>(cluster, clients);
  const Rank worker{dice.below(cluster.layout().size())};
  Span worker_is_late{};
  if (dice.chance(0.5)) {
    worker_is_late = trouble_the_close(cluster, injector, worker, dice) + dice.up_to(2s);
  } else if (cluster.layout().size() > 1 && dice.chance(0.3)) {
    worker_is_late = restart_the_worker(cluster, closing, worker, dice);
  } else {
    strike_one(cluster, injector, dice);
  }
  for (Rank rank; rank.value < cluster.layout().size(); rank = rank.next()) {
    closing->close_after(dice.magnitude(1ms, 1s) + (rank == worker ? worker_is_late : Span{}),
                         *cluster.find(cluster.view().member(rank)));
  }
  const auto is_over = [&] { return closing->is_over(); };
  if (cluster.agenda().run_until(is_over, worker_is_late + 1min)) return;
  // The job must wait anew for a rank that it hears, and cannot tell that the message is old.
  const auto time_left = [&] {
    return cluster.network().last_from_the_dead() + kExpectedBack + 5s - cluster.now();
  };
  while (time_left() > Span{}) {
    if (cluster.agenda().run_until(is_over, time_left())) return;
  }
  throw Violation("close", "it never returned");
}

}  // namespace holdfast::sim
