#include "testing/sim/measures/meter.h"

#include <nlohmann/json.hpp>

namespace holdfast::sim {
namespace {

Report rates(const Traffic& traffic, double seconds) {
  const auto rate = [&](uint64_t count) {
    return std::llround(static_cast<double>(count) / seconds);
  };
  return {{"messages_sent_a_second", rate(traffic.messages_sent)},
          {"messages_received_a_second", rate(traffic.messages_received)},
          {"bytes_sent_a_second", rate(traffic.bytes_sent)},
          {"bytes_received_a_second", rate(traffic.bytes_received)},
          {"percent_of_a_core", std::round(seconds_of(traffic.busy) / seconds * 1e5) / 1e3}};
}

}  // namespace

Report report_of(const Experience& experience) {
  return {{"calls", experience.calls},
          {"errors", experience.errors},
          {"p50_ms", milliseconds_of(experience.latencies.quantile(0.5))},
          {"p99_ms", milliseconds_of(experience.latencies.quantile(0.99))},
          {"stall_ms", milliseconds_of(experience.stall)}};
}

Report report_of(const BlockLoad& blocks, const Cluster& cluster) {
  Report report = report_of(blocks.experience());
  for (const BlockLoad::Burst& burst : blocks.bursts()) {
    report["bursts"].push_back({{"bytes", burst.bytes},
                                {"blocks", burst.blocks},
                                {"seconds", seconds_of(burst.ended - burst.began)}});
  }
  for (const char* name :
       {"block_coded", "scatter_by_origin", "scatter_by_primary", "block_stored_whole",
        "block_rewritten", "rewrite_failed", "fragment_refused"}) {
    report[name] = cluster.count(name);
  }
  return report;
}

uint64_t total(Cluster& cluster, uint64_t Stats::*count) {
  uint64_t sum = 0;
  for (const Process& process : cluster.processes()) sum += process.stats().*count;
  return sum;
}

Meter::Meter(Cluster& cluster)
    : cluster_(cluster), began_(cluster.now()), council_(cluster.view().council()) {
  for (const Process& process : cluster.processes()) before_.push_back(process.traffic());
}

Report Meter::report() const {
  Traffic all;
  Traffic busiest;
  Traffic busiest_seat;
  for (size_t index = 0; index < before_.size(); ++index) {
    const Process& process = cluster_.processes()[index];
    Traffic traffic = process.traffic();
    for (const auto count : {&Traffic::messages_sent, &Traffic::messages_received,
                             &Traffic::bytes_sent, &Traffic::bytes_received}) {
      all.*count += traffic.*count -= before_[index].*count;
    }
    all.busy += traffic.busy -= before_[index].busy;
    if (traffic.busy > busiest.busy) busiest = traffic;
    if (traffic.busy > busiest_seat.busy && std::ranges::count(council_, process.member()) > 0) {
      busiest_seat = traffic;
    }
  }
  const double seconds = seconds_of(cluster_.now() - began_);
  return {{"mean_rank", rates(all, seconds * cluster_.layout().size())},
          {"busiest_rank", rates(busiest, seconds)},
          {"busiest_of_council", rates(busiest_seat, seconds)}};
}

Survey::Survey(Cluster& cluster) : cluster_(cluster), suspensions_(cluster.layout().size()) {
  cluster.watch(*this);
}

void Survey::on_receive(const Process& at, Member /*from*/, const Envelope& envelope) {
  const auto* request = std::get_if<Request>(&envelope.message);
  if (request == nullptr || request->target != at.rank()) return;
  ++requests_;
  hops_ += request->path.hops.size() + 1;
  most_hops_ = std::max(most_hops_, request->path.hops.size() + 1);
}

void Survey::on_view(const Process& /*process*/) {
  if (std::exchange(epoch_, cluster_.view().epoch()) == cluster_.view().epoch()) return;
  const std::vector<Rank> before = std::exchange(suspended_, cluster_.view().suspended());
  for (const Rank rank : suspended_) {
    if (!std::ranges::binary_search(before, rank)) ++suspensions_[rank.value];
  }
}

Report Survey::routes() const {
  const double mean = static_cast<double>(hops_) / static_cast<double>(std::max(requests_, 1UL));
  size_t most_sockets = 0;
  for (const Process& process : cluster_.processes()) {
    most_sockets = std::max(most_sockets, process.most_sockets());
  }
  return {{"mean_hops", std::round(mean * 100) / 100},
          {"most_hops", most_hops_},
          {"most_links", cluster_.network().most_links()},
          {"most_sockets_so_far", most_sockets},
          {"dials_so_far", cluster_.network().counts().dials}};
}

}  // namespace holdfast::sim
