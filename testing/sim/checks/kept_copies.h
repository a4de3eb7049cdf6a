#pragma once

#include "testing/sim/cluster.h"

namespace holdfast::sim {

// No view lets a running process give up a range's oldest rows, until the members that keep them
// span the floor or the user has waived that.
class KeptCopies final : public Observer {
 public:
  explicit KeptCopies(Cluster& cluster) : cluster_(cluster), last_(cluster.shared_view()) {}
  void on_view(const Process& process) override;
  void on_views_lost() override { last_ = cluster_.shared_view(); }

 private:
  Cluster& cluster_;
  ViewPtr last_;
};

}  // namespace holdfast::sim
