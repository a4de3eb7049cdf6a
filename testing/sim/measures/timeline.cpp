#include "testing/sim/measures/timeline.h"

#include <nlohmann/json.hpp>

namespace holdfast::sim {

Timeline::Timeline(Cluster& cluster, Load& load)
    : cluster_(cluster), load_(load), excused_until_(cluster.layout().size()) {
  cluster.watch(*this);
  cluster.agenda().after(1s, [this] { end_second(); });
}

void Timeline::excuse(Rank rank, Span length) {
  excused_until_[rank.value] = length == Span{} ? Instant::max() : cluster_.now() + length;
}

void Timeline::on_view(const Process& /*process*/) {
  if (std::exchange(epoch_, cluster_.view().epoch()) == cluster_.view().epoch()) return;
  ++current_.views;
  const std::vector<Rank> before = std::exchange(suspended_, cluster_.view().suspended());
  current_.healthy_suspended += std::ranges::count_if(suspended_, [&](Rank rank) {
    return !std::ranges::binary_search(before, rank) && cluster_.now() > excused_until_[rank.value];
  });
}

void Timeline::end_second() {
  const NetworkCounts& counts = cluster_.network().counts();
  // The counts may have been reset since.
  current_.dials = counts.dials - (counts.dials < counted_.dials ? 0 : counted_.dials);
  current_.packets = counts.packets - (counts.packets < counted_.packets ? 0 : counted_.packets);
  counted_ = counts;
  std::tie(current_.stall, current_.errors) = load_.take_latest();
  seconds_.push_back(std::exchange(current_, {}));
  cluster_.agenda().after(1s, [this] { end_second(); });
}

Report Timeline::report() const {
  Report report;
  for (const Second& second : seconds_) {
    report["stall_ms"].push_back(second.stall / 1ms);
    report["errors"].push_back(second.errors);
    report["views"].push_back(second.views);
    report["healthy_suspended"].push_back(second.healthy_suspended);
    report["dials"].push_back(second.dials);
    report["packets_a_node"].push_back(second.packets / cluster_.layout().node_count());
  }
  return report;
}

}  // namespace holdfast::sim
