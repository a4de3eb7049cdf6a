#include "testing/sim/measures/footprint.h"

#include <nlohmann/json.hpp>

#include <map>

namespace holdfast::sim {

Footprint::Footprint(Cluster& cluster, uint64_t budget) : cluster_(cluster), budget_(budget) {
  sample();
  first_ = last_;
}

void Footprint::sample() {
  last_ = {};
  std::map<uint32_t, uint64_t> machines;
  for (const Process& process : cluster_.processes()) {
    if (!process.live()) continue;
    const uint64_t bytes = budget_ - process.peer().free_budget();
    last_.job += bytes;
    last_.fullest_rank = std::max(last_.fullest_rank, bytes);
    uint64_t& machine = machines[process.node().value / cluster_.model().nodes_per_link];
    machine += bytes;
    last_.fullest_machine = std::max(last_.fullest_machine, machine);
  }
  for (const auto figure : {&Bytes::job, &Bytes::fullest_rank, &Bytes::fullest_machine}) {
    highest_.*figure = std::max(highest_.*figure, last_.*figure);
  }
}

Report Footprint::report(uint64_t data_bytes) const {
  const auto figures = [&](const Bytes& bytes) -> Report {
    const double times =
        static_cast<double>(bytes.job) / static_cast<double>(std::max(data_bytes, uint64_t{1}));
    return {{"times_the_data", std::round(times * 1e3) / 1e3},
            {"fullest_rank_mib", bytes.fullest_rank >> 20},
            {"fullest_machine_mib", bytes.fullest_machine >> 20}};
  };
  return {{"first", figures(first_)}, {"highest", figures(highest_)}, {"last", figures(last_)}};
}

}  // namespace holdfast::sim
