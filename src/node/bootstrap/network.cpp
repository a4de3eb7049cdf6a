#include "node/bootstrap/network.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace holdfast::core {
namespace {

// A host may have several rails in one subnet.
const Interface* closest_in_subnet(const Interface& peer, std::span<const Interface> own) {
  const auto likeness = [&](const Interface& each) {
    return std::tuple(each.subnet_has(peer.address), each.address.ip == peer.address.ip,
                      each.name == peer.name);
  };
  const auto best = std::ranges::max_element(own, {}, likeness);
  return best != own.end() && best->subnet_has(peer.address) ? &*best : nullptr;
}

}  // namespace

Attachment attachment_to(const Interface& peer, std::span<const Interface> own,
                         const Address& fixed, const Address& routed) {
  using enum Attachment::Kind;
  const Interface* local = closest_in_subnet(peer, own);
  Address address = fixed;
  if (!has_ip(address)) address = local != nullptr ? local->address : routed;
  if (!has_ip(address) || is_ipv4(address) != is_ipv4(peer.address)) return {};
  const Interface used = interface_with(address, own);
  if (used.subnet_has(peer.address)) return {kDirect, address};
  if (local != nullptr) return {};  // The setting has picked another network of this host.
  return {!used.name.empty() && used.name == peer.name ? kDirect : kRouted, address};
}

std::vector<Network*> trial_order(std::vector<Network>& networks) {
  std::vector<Network*> order;
  for (Network& network : networks) {
    if (network.fault.empty()) order.push_back(&network);
  }
  std::ranges::stable_sort(order, {}, [](const Network* network) {
    return std::pair(network->routed.has_value(), network->routed && network->leader.is_fast());
  });
  return order;
}

std::string describe_faults(std::span<const Network> networks) {
  std::vector<std::string> parts;
  for (const Network& network : networks) {
    std::string fault = network.fault;
    if (fault.empty()) {
      fault = network.routed ? fmt::format("rank {} is not on it", network.routed->value)
                             : "HOLDFAST_TIMEOUT left no time to try it";
    }
    parts.push_back(fmt::format("{}, as {}", network.leader.text(), fault));
  }
  return fmt::format("{}", fmt::join(parts, "; nor "));
}

}  // namespace holdfast::core
