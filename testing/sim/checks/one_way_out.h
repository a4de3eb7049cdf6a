#pragma once

#include <map>
#include <set>
#include <vector>

#include "testing/sim/cluster.h"

namespace holdfast::sim {

// A process is let go only if the job has ended, it was replaced, or no list and no seat names it.
// One that has failed may go sooner, but not as the last of a range's holders to do so.
//
// And the job ends under a rank that still works only if the user has declared it dead, or it has
// been suspended for long while another rank was running.
class OneWayOut final : public Observer {
 public:
  explicit OneWayOut(Cluster& cluster) : cluster_(cluster) {}
  void on_call(const Process& at, const Call& call, const Outcome* outcome) override;
  void on_view(const Process& process) override;
  void on_end(const Process& process) override;
  void on_way_out(const Process& process) override;

 private:
  // The longest that any process has run since view `epoch` appeared.
  [[nodiscard]] Span waited_since(Epoch epoch) const;

  Cluster& cluster_;
  std::map<Epoch, std::vector<Span>> awake_at_;  // Each process's, when a view suspended ranks.
  std::set<Rank> declared_dead_;
  std::set<Member> let_go_;
};

}  // namespace holdfast::sim
