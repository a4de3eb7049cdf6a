#include "sim/checks/finale.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "membership/view/seating.h"
#include "sim/describe.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

constexpr size_t kSeatsToOutliveTwoNodes = 5;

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

}  // namespace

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

void close_job(Cluster& cluster, Injector& injector, Clients& clients, Dice& dice) {
  cluster.announce("close");
  cluster.forget_dead_joiners();
  const Rank worker{dice.below(cluster.layout().size())};
  Span worker_is_late{};
  if (dice.chance(0.5)) {
    worker_is_late = trouble_the_close(cluster, injector, worker, dice) + dice.up_to(2s);
  } else {
    strike_one(cluster, injector, dice);
  }
  auto open = std::make_shared<std::set<Process*>>();
  auto silent = std::make_shared<std::set<Process*>>();  // They have yet to call.
  const auto is_live = [](const Process* process) { return process->live(); };
  for (Rank rank; rank.value < cluster.layout().size(); rank = rank.next()) {
    Process* process = cluster.find(cluster.view().member(rank));
    open->insert(process);
    if (!process->finished()) silent->insert(process);
    const Answer answer = [=, &cluster](std::optional<Outcome> outcome) {
      if (!outcome) return;
      if (outcome->status != Status::kOk || std::ranges::any_of(*silent, is_live)) {
        throw Violation("close", fmt::format("rank {} got {} while {} had not called", rank.value,
                                             describe(*outcome), silent->size()));
      }
      cluster.kill(*process);
    };
    const Span delay = dice.magnitude(1ms, 1s) + (rank == worker ? worker_is_late : Span{});
    cluster.agenda().after(delay, [=, &clients] {
      silent->erase(process);
      clients.call(*process, {.op = Op::kClose, .timeout = 10min}, answer);
    });
  }

  if (!cluster.agenda().run_until([&] { return std::ranges::none_of(*open, is_live); },
                                  worker_is_late + 1min)) {
    throw Violation("close", "it never returned");
  }
}

}  // namespace holdfast::sim
