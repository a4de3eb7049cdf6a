#include "testing/sim/faults/injector.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::sim {
namespace {

// A rank on a saturated machine waits this long for a core, then runs this long.
constexpr Span kLongestStarvation = 400ms;
constexpr Span kLongestTimeSlice = 20ms;
// A process that answers is not replaced, so it has to stand still for this long.
constexpr Span kTimeToBeReplaced = 250ms;

std::string list_of(const Ranks& ranks) {
  if (ranks.size() > 24) return fmt::format("{} ranks", ranks.size());
  std::string text;
  for (const Rank rank : ranks) text += (text.empty() ? "" : ",") + std::to_string(rank.value);
  return text;
}

}  // namespace

Injector::Injector(Cluster& cluster, harness::History& history, uint64_t seed)
    : cluster_(cluster), history_(history), dice_(seed) {}

void Injector::apply(FaultKind kind, const Ranks& victims, Span length) {
  const std::string_view name = harness::name_of(kind);
  const Ranks others = all_but(victims);
  switch (kind) {
    case FaultKind::kKill:
    case FaultKind::kPowerLoss:
      return begin(name, victims, length, destroy(kind, victims), true);
    case FaultKind::kPause:
      return begin(name, victims, length, pause(victims, false));
    case FaultKind::kPartition:
      return begin(name, victims, length,
                   block({between(victims, others), between(others, victims)}));
    case FaultKind::kMute:
      return begin(name, victims, length, block({between(victims, others)}));
    case FaultKind::kDeafen:
      return begin(name, victims, length, block({between(others, victims)}));
    case FaultKind::kCut:
      return begin(name, victims, length, block({between(victims, victims)}));
    case FaultKind::kSaturate:
      return begin(name, victims, length, starve(victims));
    case FaultKind::kSlow:
      return slow_links(victims, 10, length);
  }
}

void Injector::pause_with_clock_stopped(const Ranks& victims, Span length) {
  begin(kStoppedClockLabel, victims, length, pause(victims, true));
}

void Injector::obstruct(const Ranks& from, const Ranks& to, Span delay, Span length) {
  const std::string name =
      delay == Span{} ? fmt::format("block the way to {} from", list_of(to))
                      : fmt::format("add {:.4f} s to {} from", seconds_of(delay), list_of(to));
  begin(name, from, length, block({between(from, to, delay)}));
}

void Injector::drop_large_packets(const Ranks& from, const Ranks& to, Span length) {
  Obstacle obstacle = between(from, to);
  obstacle.largest_packet = 1300;
  begin(fmt::format("drop large packets to {} from", list_of(to)), from, length,
        block({std::move(obstacle)}));
}

void Injector::reject(const Ranks& victims, Span length) {
  reject(victims, all_but(victims), length);
}

void Injector::reject(const Ranks& one, const Ranks& other, Span length) {
  std::vector walls{between(one, other), between(other, one)};
  for (Obstacle& wall : walls) wall.rejects = true;
  begin("reject the connections of", one, length, block(std::move(walls)));
}

void Injector::lose_packets(const Ranks& victims, double share, Span length) {
  const Ranks others = all_but(victims);
  std::vector obstacles{between(victims, others), between(others, victims)};
  for (Obstacle& obstacle : obstacles) obstacle.loss = share;
  begin(fmt::format("lose {:.2f} of the packets of", share), victims, length, block(obstacles));
}

void Injector::lose_packets(const Ranks& from, const Ranks& to, double share, Span length) {
  Obstacle obstacle = between(from, to);
  obstacle.loss = share;
  begin(fmt::format("lose {:.2f} of the packets from", share), from, length, block({obstacle}));
}

void Injector::narrow_path(const Ranks& one, const Ranks& other, double bytes_per_second,
                           Span length) {
  std::vector obstacles{between(one, other), between(other, one)};
  for (Obstacle& obstacle : obstacles) obstacle.bytes_per_second = bytes_per_second;
  begin("narrow a path of", one, length, block(obstacles));
}

void Injector::skew_clocks(const Ranks& victims, double rate, Span jump, Span length) {
  // By the end a rank's latest process may be another.
  std::vector<Process*> processes;
  for (const Rank rank : victims) processes.push_back(&cluster_.process(rank));
  const auto set_rate = [processes](double to) {
    for (Process* process : processes) process->set_clock_rate(to);
  };
  set_rate(rate);
  for (const Rank rank : victims) cluster_.process(rank).jump_clock(jump);
  begin(fmt::format("clock rate {:.2f} after a jump of {:.3f} s", rate, seconds_of(jump)), victims,
        length, [set_rate] { set_rate(1); });
}

void Injector::slow_links(const Ranks& victims, double factor, Span length) {
  const auto set = [this, victims](double to) {
    for (const Rank rank : victims) {
      cluster_.network().set_slowdown(cluster_.process(rank).node(), to);
    }
  };
  set(factor);
  begin(fmt::format("slow by {:.1f} the links of", factor), victims, length, [set] { set(1); });
}

void Injector::break_connections(const Ranks& victims) {
  cluster_.announce("break connections of " + list_of(victims));
  for (const Rank rank : victims) {
    Process& victim = cluster_.process(rank);
    for (Process& other : cluster_.processes()) {
      if (!victim.live() || !other.live() || !cluster_.network().linked(victim, other)) continue;
      for (const Lane lane : {Lane::kSmall, Lane::kBulk}) {
        if (dice_.chance(0.7)) cluster_.network().break_connection(victim, other, lane);
      }
    }
  }
}

void Injector::replace_while_alive(const Ranks& victims) {
  begin("pause, and start a second process for", victims, kTimeToBeReplaced, pause(victims, false));
  for (const Rank rank : victims) cluster_.restart(rank, draw_relaunch());
}

void Injector::abandon_joins(const Ranks& victims, Span length) {
  begin("pause, with restarts that give up,", victims, length, pause(victims, false));
  for (const Rank rank : victims) {
    Relaunch how = draw_relaunch();
    how.patience = dice_.magnitude(length / 8, 2 * length);
    cluster_.restart(rank, how);
  }
}

void Injector::offer_sites(std::vector<Site> sites, double chance) {
  other_sites_ = std::move(sites);
  move_chance_ = chance;
}

Relaunch Injector::draw_relaunch() {
  if (other_sites_.empty() || !dice_.chance(move_chance_)) return {};
  return {dice_.pick(other_sites_)};
}

void Injector::begin(std::string_view name, const Ranks& victims, Span length, Undo undo,
                     bool outlasts_healing) {
  const size_t incident = history_.incidents.size();
  const bool stopped =
      std::ranges::any_of(victims, [&](Rank rank) { return !cluster_.process(rank).running(); });
  history_.incidents.push_back({fmt::format("{} {}", name, list_of(victims)), victims, stopped,
                                history_time(cluster_.now())});
  cluster_.announce(history_.incidents.back().label);
  active_[incident] = {std::move(undo), outlasts_healing};
  if (length != kForGood) cluster_.agenda().after(length, [this, incident] { finish(incident); });
}

void Injector::finish(size_t incident) {
  const auto entry = active_.extract(incident);
  if (!entry) return;
  history_.incidents[incident].end = history_time(cluster_.now());
  cluster_.announce("undo " + history_.incidents[incident].label);
  entry.mapped().undo();
}

void Injector::undo_one_early() {
  if (!active_.empty()) finish(std::next(active_.begin(), dice_.below(active_.size()))->first);
}

void Injector::heal() {
  cluster_.announce("heal");
  std::erase_if(active_, [](const auto& entry) { return entry.second.outlasts_healing; });
  while (!active_.empty()) finish(active_.begin()->first);
  cluster_.network().calm();
}

Injector::Undo Injector::destroy(FaultKind kind, const Ranks& victims) {
  for (const Rank rank : victims) {
    Process& process = cluster_.process(rank);
    kind == FaultKind::kKill ? cluster_.kill(process) : cluster_.power_off(process);
  }
  return [this, victims] {
    for (const Rank rank : victims) {
      if (cluster_.process(rank).dead()) cluster_.restart(rank, draw_relaunch());
    }
  };
}

Injector::Undo Injector::pause(const Ranks& victims, bool clock_stops) {
  std::vector<Process*> processes;
  for (const Rank rank : victims) {
    processes.push_back(&cluster_.process(rank));
    processes.back()->pause(clock_stops);
  }
  return [processes] {
    for (Process* process : processes) process->resume();
  };
}

Injector::Undo Injector::block(std::vector<Obstacle> obstacles) {
  std::vector<Network::ObstacleId> ids;
  for (Obstacle& obstacle : obstacles) ids.push_back(cluster_.network().add(std::move(obstacle)));
  return [this, ids] {
    for (const auto id : ids) cluster_.network().remove(id);
  };
}

Injector::Undo Injector::starve(const Ranks& victims) {
  auto over = std::make_shared<bool>(false);
  for (const Rank rank : victims) starve_once(cluster_.process(rank), over);
  return [over] { *over = true; };
}

void Injector::starve_once(Process& process, const std::shared_ptr<bool>& over) {
  if (*over || process.dead()) return;
  process.pause(false);
  cluster_.agenda().after(dice_.magnitude(1ms, kLongestStarvation), [this, &process, over] {
    process.resume();
    cluster_.agenda().after(dice_.up_to(kLongestTimeSlice),
                            [this, &process, over] { starve_once(process, over); });
  });
}

Obstacle Injector::between(const Ranks& from, const Ranks& to, Span delay) const {
  const uint32_t size = cluster_.layout().size();
  Obstacle obstacle{std::vector<bool>(size), std::vector<bool>(size), delay};
  for (const Rank rank : from) obstacle.from[rank.value] = true;
  for (const Rank rank : to) obstacle.to[rank.value] = true;
  return obstacle;
}

Ranks Injector::ranks_of(std::span<const NodeId> nodes) const {
  Ranks ranks;
  for (const NodeId node : nodes) {
    std::ranges::copy(cluster_.layout().ranks_of(node), std::back_inserter(ranks));
  }
  return ranks;
}

Ranks Injector::all_but(const Ranks& ranks) const {
  const std::vector<bool> left_out = between(ranks, {}).from;
  Ranks others = first_ranks(cluster_.layout().size());
  std::erase_if(others, [&](Rank rank) { return left_out[rank.value]; });
  return others;
}

}  // namespace holdfast::sim
