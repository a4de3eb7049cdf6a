#include "harness/faults/network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>

#include "tools/system/process.h"

namespace holdfast::harness {
namespace {

constexpr std::string_view kRouter = "10.200.255.254";
constexpr int kMtuBytes = 65000;  // As on loopback, so that bulk copies cost about the same.

tools::Descriptor current_namespace() {
  return tools::Descriptor(tools::checked(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC),
                                          "cannot open the network namespace"));
}

tools::Descriptor enter_new_namespace() {
  tools::checked(unshare(CLONE_NEWNET), "cannot make a network namespace");
  return current_namespace();
}

void ip(const std::string& commands, int network = -1) {
  tools::run_tool({.command = {"ip", "-batch", "-"}, .network = network}, commands);
}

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

Network::Network(uint32_t nodes) : original_(current_namespace()) {
  try {
    wire(nodes);
  } catch (...) {
    setns(original_.get(), CLONE_NEWNET);
    throw;
  }
}

Network::~Network() { setns(original_.get(), CLONE_NEWNET); }

std::optional<std::string> Network::why_unavailable() try {
  const Network trial(1);
  return std::nullopt;
} catch (const std::runtime_error& error) {
  return fmt::format("{} (it takes iproute2, nftables, and root or `unshare -Ur`)", error.what());
}

std::string Network::address_of(core::NodeId node) {
  return fmt::format("10.200.{}.{}", node.value / 250, node.value % 250 + 1);
}

// Routed, not bridged: the kernel's neighbour table is shared by all namespaces, and a bridge
// would overflow it with an entry for every pair of nodes.
void Network::wire(uint32_t nodes) {
  for (uint32_t node = 0; node < nodes; ++node) nodes_.push_back(enter_new_namespace());
  enter_new_namespace();
  const tools::Descriptor forwarding(
      tools::checked(open("/proc/sys/net/ipv4/ip_forward", O_WRONLY | O_CLOEXEC),
                     "cannot open the router's forwarding switch"));
  tools::checked(write(forwarding.get(), "1", 1), "cannot turn on the router's forwarding");

  std::string router = fmt::format("link set lo up\naddress add {}/32 dev lo\n", kRouter);
  for (core::NodeId node; node.value < nodes; node = node.next()) {
    router += fmt::format(
        "link add name port{0} mtu {1} type veth peer name eth0 mtu {1} netns /proc/{2}/fd/{3}\n"
        "link set port{0} up\nroute add {4}/32 dev port{0}\n",
        node.value, kMtuBytes, getpid(), namespace_of(node), address_of(node));
  }
  ip(router);
  for (core::NodeId node; node.value < nodes; node = node.next()) {
    ip(fmt::format("link set lo up\naddress add {}/32 dev eth0\nlink set eth0 up\n"
                   "route add default via {} dev eth0 onlink\n",
                   address_of(node), kRouter),
       namespace_of(node));
  }
  install_rules();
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
  tools::run_tool({.command = {"nft", "-f", "-"}},
                  fmt::format("table ip holdfast\nflush table ip holdfast\ntable ip holdfast {{\n"
                              "chain faults {{\ntype filter hook forward priority 0;\n{}}}\n}}\n",
                              fmt::join(rules_, "")));
}

}  // namespace holdfast::harness
