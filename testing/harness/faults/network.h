#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "testing/harness/faults/fault.h"
#include "testing/harness/faults/network_namespace.h"

namespace holdfast::harness {

// A private network with a namespace for each node. All of them hang off one router namespace,
// where nftables drops packets; the calling thread lives there until the Network goes. The
// machine's own network is never touched.
class Network {
 public:
  explicit Network(uint32_t nodes);  // Throws std::runtime_error.
  ~Network();

  static std::optional<std::string> why_unavailable();

  [[nodiscard]] int namespace_of(core::NodeId node) const {
    return nodes_[node.value].descriptor();
  }
  static std::string address_of(core::NodeId node);

  // Starts or stops dropping the packets that a fault of this kind loses.
  void drop(FaultKind kind, std::span<const core::NodeId> nodes);
  void restore(FaultKind kind, std::span<const core::NodeId> nodes);

 private:
  void install_rules() const;

  NetworkNamespace original_ = NetworkNamespace::current();
  NetworkNamespace router_;
  std::vector<NetworkNamespace> nodes_;
  std::vector<std::string> rules_;
};

}  // namespace holdfast::harness
