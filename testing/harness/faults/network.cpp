#include "testing/harness/faults/network.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sched.h>

#include <algorithm>

#include "command/system/process.h"

namespace holdfast::harness {
namespace {

constexpr std::string_view kRouter = "10.200.255.254";
constexpr int kMtuBytes = 65000;  // As on loopback, so that bulk copies cost about the same.

std::string rules_for(FaultKind kind, std::span<const core::NodeId> nodes) {
  std::vector<std::string> addresses;
  for (const core::NodeId node : nodes) addresses.push_back(Network::address_of(node));
  const std::string set = fmt::format("{{ {} }}", fmt::join(addresses, ", "));
  std::string outward = fmt::format("ip saddr {0} ip daddr != {0} drop\n", set);
  std::string inward = fmt::format("ip saddr != {0} ip daddr {0} drop\n", set);
  std::string between = fmt::format("ip saddr {0} ip daddr {0} drop\n", set);
  if (kind == FaultKind::kMute) return outward;
  if (kind == FaultKind::kDeafen) return inward;
  if (kind == FaultKind::kCut) return between;
  return outward + inward + (kind == FaultKind::kPowerLoss ? between : "");
}

}  // namespace

// Routed, not bridged: the kernel's neighbour table is shared by all namespaces, and a bridge
// would overflow it with an entry for every pair of nodes. Each port has the router's address, as
// a namespace inherits its host's arp_ignore, and may then answer only for a port's own.
Network::Network(uint32_t nodes) : nodes_(nodes) {
  router_.forward_packets();
  std::string router = "link set lo up";
  for (core::NodeId node; node.value < nodes; node = node.next()) {
    router += fmt::format(
        "\nlink add name port{0} mtu {1} type veth peer name eth0 mtu {1} netns {2}\n"
        "link set port{0} up\naddress add {4}/32 dev port{0}\nroute add {3}/32 dev port{0}",
        node.value, kMtuBytes, nodes_[node.value].path(), address_of(node), kRouter);
  }
  router_.ip(router);
  for (core::NodeId node; node.value < nodes; node = node.next()) {
    nodes_[node.value].ip(
        fmt::format("link set lo up\naddress add {}/32 dev eth0\nlink set eth0 up\n"
                    "route add default via {} dev eth0 onlink",
                    address_of(node), kRouter));
  }
  install_rules();
  router_.enter();
}

// Under `unshare -Ur` there is no way back, and that is no error.
Network::~Network() { setns(original_.descriptor(), CLONE_NEWNET); }

std::optional<std::string> Network::why_unavailable() try {
  const Network trial(1);
  return std::nullopt;
} catch (const std::runtime_error& error) {
  return fmt::format("{} (it takes iproute2, nftables, and root or `unshare -Ur`)", error.what());
}

std::string Network::address_of(core::NodeId node) {
  return fmt::format("10.200.{}.{}", node.value / 250, node.value % 250 + 1);
}

void Network::drop(FaultKind kind, std::span<const core::NodeId> nodes) {
  rules_.push_back(rules_for(kind, nodes));
  install_rules();
}

void Network::restore(FaultKind kind, std::span<const core::NodeId> nodes) {
  const auto found = std::ranges::find(rules_, rules_for(kind, nodes));
  if (found != rules_.end()) rules_.erase(found);
  install_rules();
}

// One transaction, so that no packet slips through between the old rules and the new.
void Network::install_rules() const {
  tools::run_tool({.command = {"nft", "-f", "-"}, .network = router_.descriptor()},
                  fmt::format("table ip holdfast\nflush table ip holdfast\ntable ip holdfast {{\n"
                              "chain faults {{\ntype filter hook forward priority 0;\n{}}}\n}}\n",
                              fmt::join(rules_, "")));
}

}  // namespace holdfast::harness
