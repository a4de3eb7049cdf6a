// Owns the network and the processes of one run, and takes orders from stage.py, a line of JSON
// each. All that it made goes when its input ends.
#include <fmt/format.h>
#include <unistd.h>

#include <iostream>
#include <list>
#include <nlohmann/json.hpp>

#include "bench/overload/delay_line.h"
#include "command/launcher/job.h"
#include "protocol/kademlia/placement.h"
#include "testing/harness/faults/network.h"

namespace holdfast::bench {
namespace {

using Json = nlohmann::json;

class Stage {
 public:
  Json obey(const Json& order) {
    const std::string verb = order.at("do");
    if (verb == "wire") return wire(order.at("nodes"));
    if (verb == "launch") return launch(order);
    if (verb == "one_range") return keys_in_one_range(order.at("prefix"), order.at("count"));
    if (verb == "ranges") return ranges();
    if (verb == "start") {
      tools::Launch launch{order.at("command"), order.at("environment")};
      place({order.at("node")}, launch);
      others_.emplace_back(launch);
    } else if (verb == "restart") {
      job_.value().restart({order.at("rank")});
    } else if (verb == "delay") {
      delay_.emplace(std::chrono::microseconds(order.at("microseconds")));
    } else if (verb == "silence") {
      network_.value().drop(harness::FaultKind::kPowerLoss, {{core::NodeId{order.at("node")}}});
    } else {
      throw std::invalid_argument(fmt::format("there is no order {:?}", verb));
    }
    return Json::object();
  }

 private:
  // With no nodes, this still gives the run a loopback of its own, whose bytes can be counted.
  Json wire(uint32_t nodes) {
    if (const auto why = harness::Network::why_unavailable()) return {{"refused", *why}};
    network_.emplace(nodes);
    wired_nodes_ = nodes;
    Json places = Json::array();
    for (core::NodeId node; node.value < nodes; node = node.next()) {
      places.push_back(
          {{"address", harness::Network::address_of(node)},
           {"namespace", fmt::format("/proc/{}/fd/{}", getpid(), network_->namespace_of(node))}});
    }
    return {{"nodes", places}};
  }

  Json launch(const Json& order) {
    const tools::Shape shape{order.at("nodes"), order.at("ranks"), order.at("nodes_per_domain")};
    job_.emplace(tools::JobOptions{
        .shape = shape,
        .command = order.at("command"),
        .environment = order.at("environment"),
        .directory = order.at("directory").get<std::string>(),
        .adjust = [this](core::NodeId node, tools::Launch& launch) { place(node, launch); }});
    return {{"copies", layout_.emplace(shape.sites(), order.at("copies")).copies()}};
  }

  [[nodiscard]] Json keys_in_one_range(const std::string& prefix, size_t count) const {
    Json names = Json::array();
    for (uint64_t index = 0; names.size() < count; ++index) {
      const std::string name = fmt::format("{}{}", prefix, index);
      if (layout_.value().range_of(name).value == 0) names.push_back(name);
    }
    return {{"names", names}};
  }

  [[nodiscard]] core::Placement launch_holders(core::RangeId range) const {
    return core::place(layout_.value(), range, [](core::Rank) { return true; });
  }

  // For each range, one of its keys and the nodes that hold it at launch.
  [[nodiscard]] Json ranges() const {
    const core::Layout& layout = layout_.value();
    std::vector<Json> ranges(layout.size());
    for (size_t index = 0, found = 0; found < ranges.size(); ++index) {
      const std::string key = std::to_string(index);
      const core::RangeId range = layout.range_of(key);
      if (!ranges[range.value].is_null()) continue;
      Json nodes = Json::array();
      for (const core::Rank rank : launch_holders(range)) {
        nodes.push_back(rank.value / (layout.size() / layout.node_count()));
      }
      ranges[range.value] = {{"key", key}, {"nodes", nodes}};
      ++found;
    }
    return {{"ranges", ranges}};
  }

  void place(core::NodeId node, tools::Launch& launch) const {
    if (wired_nodes_ == 0) return;
    launch.network = network_->namespace_of(node);
    launch.environment["HOLDFAST_ADDRESS"] = harness::Network::address_of(node);
  }

  std::optional<harness::Network> network_;
  std::optional<DelayLine> delay_;
  uint32_t wired_nodes_ = 0;
  std::optional<core::Layout> layout_;
  std::optional<tools::Job> job_;
  std::list<tools::Process> others_;
};

}  // namespace
}  // namespace holdfast::bench

int main() try {
  holdfast::bench::Stage stage;
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << stage.obey(nlohmann::json::parse(line)) << '\n' << std::flush;
  }
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "overload_stage: {}\n", error.what());
  return 1;
}
