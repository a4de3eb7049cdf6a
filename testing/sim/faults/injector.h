#pragma once

#include <functional>
#include <map>
#include <vector>

#include "testing/harness/faults/fault.h"
#include "testing/harness/history/history.h"
#include "testing/sim/cluster.h"

namespace holdfast::sim {

inline constexpr std::string_view kStoppedClockLabel = "pause with the clock stopped";

using harness::FaultKind;
using Ranks = std::vector<Rank>;

inline constexpr Span kForGood{};  // As a fault's length: until heal().

inline Ranks first_ranks(uint32_t count) {
  Ranks ranks;
  for (Rank rank; rank.value < count; rank = rank.next()) ranks.push_back(rank);
  return ranks;
}

inline Time history_time(Instant instant) { return Time(std::chrono::floor<Duration>(instant)); }

// Applies faults to a cluster, undoes each after its length, and records them in the history.
class Injector {
 public:
  Injector(Cluster& cluster, harness::History& history, uint64_t seed);

  // The faults that real processes can be given too.
  void apply(FaultKind kind, const Ranks& victims, Span length);
  // Those that only a simulator can apply.
  void pause_with_clock_stopped(const Ranks& victims, Span length);
  void obstruct(const Ranks& from, const Ranks& to, Span delay, Span length);
  // As behind a switch port whose MTU is too small.
  void drop_large_packets(const Ranks& from, const Ranks& to, Span length);
  // A partition by a firewall that rejects connections, which makes live ranks look dead.
  void reject(const Ranks& victims, Span length);
  void reject(const Ranks& one, const Ranks& other, Span length);  // Only between those.
  // A share of what the victims and the others send each other.
  void lose_packets(const Ranks& victims, double share, Span length);
  // The same, one way only.
  void lose_packets(const Ranks& from, const Ranks& to, double share, Span length);
  // Each node of either side sends only so many bytes a second to the other side.
  void narrow_path(const Ranks& one, const Ranks& other, double bytes_per_second, Span length);
  void skew_clocks(const Ranks& victims, double rate, Span jump, Span length);
  // The links of the victims' nodes take `factor` times as long over everything.
  void slow_links(const Ranks& victims, double factor, Span length);
  void break_connections(const Ranks& victims);
  void replace_while_alive(const Ranks& victims);
  // Pauses the victims, and starts second processes for them that soon give up.
  void abandon_joins(const Ranks& victims, Span length);
  // Each later restart is on one of these sites with this chance.
  void offer_sites(std::vector<Site> sites, double chance);

  void undo_one_early();
  // Undoes every fault but the deaths, and calms the network.
  void heal();

  [[nodiscard]] Ranks ranks_of(std::span<const NodeId> nodes) const;
  [[nodiscard]] Ranks all_but(const Ranks& ranks) const;

 private:
  using Undo = std::function<void()>;
  struct Active {
    Undo undo;
    bool outlasts_healing;
  };

  void begin(std::string_view name, const Ranks& victims, Span length, Undo undo,
             bool outlasts_healing = false);
  void finish(size_t incident);
  Relaunch draw_relaunch();
  Undo destroy(FaultKind kind, const Ranks& victims);
  Undo pause(const Ranks& victims, bool clock_stops);
  Undo block(std::vector<Obstacle> obstacles);
  Undo starve(const Ranks& victims);
  void starve_once(Process& process, const std::shared_ptr<bool>& over);
  [[nodiscard]] Obstacle between(const Ranks& from, const Ranks& to, Span delay = {}) const;

  Cluster& cluster_;
  harness::History& history_;
  Dice dice_;
  std::vector<Site> other_sites_;
  double move_chance_ = 0;
  std::map<size_t, Active> active_;  // By place in History::incidents.
};

}  // namespace holdfast::sim
