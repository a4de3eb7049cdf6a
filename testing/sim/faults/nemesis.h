#pragma once

#include "testing/sim/faults/departures.h"
#include "testing/sim/faults/plan.h"
#include "testing/sim/load/clients.h"

namespace holdfast::sim {

// Makes a plan's storm: calls, faults at random moments, and faults aimed at the ranks that are
// in the middle of a failover, a copy, a fill or a ballot. Calls bunch around each change, where
// races are.
class Nemesis final : public Observer {
 public:
  Nemesis(Cluster& cluster, Injector& injector, Clients& clients, Departures& departures,
          const Plan& plan, uint64_t seed);
  void stop() { stopped_ = true; }
  [[nodiscard]] uint32_t struck_benches() const { return struck_benches_; }

  void on_send(const Process& from, Member to, const Envelope& envelope) override;
  void on_view(const Process& process) override;
  void on_fault(std::string_view text) override;

 private:
  void repeat(Span mean_gap, const std::function<void()>& action);
  void call_on(Process& process);
  void burst();
  void strike(const Ranks& victims) { strike(dice_.pick(plan_.troubles), victims); }
  void strike(Trouble trouble, const Ranks& victims);
  void strike_a_fill();
  void strike_a_bench(const LineupNote& note);
  void make_late();
  void destroy(Trouble trouble, const Ranks& victims, Span length);
  [[nodiscard]] Ranks outside_a_majority();
  void lose_views(const Ranks& victims, Span length);
  void recover_through(Process& process);
  [[nodiscard]] bool is_overlooked(const Process& process, const View& view);
  [[nodiscard]] Ranks draw_victims();
  [[nodiscard]] Ranks around(Rank rank);
  [[nodiscard]] Ranks some_of(Ranks ranks);
  [[nodiscard]] bool can_spare(const Ranks& victims);

  Cluster& cluster_;
  Injector& injector_;
  Clients& clients_;
  Departures& departures_;
  const Plan& plan_;
  Dice dice_;
  bool stopped_ = false;
  std::string_view aim_;  // The kind of message that the next aimed fault waits for.
  uint32_t bursts_left_;
  uint32_t fill_strikes_left_;
  uint32_t bench_strikes_left_;
  uint32_t struck_benches_ = 0;
  ViewPtr view_;
  RangeId busy_;                      // The range of the hottest key.
  std::vector<Process*> overlooked_;  // They run, though a recovery has declared them dead.
  Ranks struck_;                      // The latest victims.
};

}  // namespace holdfast::sim
