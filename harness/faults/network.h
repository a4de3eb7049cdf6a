#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "harness/faults/fault.h"
#include "tools/system/files.h"

namespace holdfast::harness {

// A private network with a namespace for each node. All of them hang off one router namespace,
// where nftables drops packets; the calling thread lives there until the Network goes. Nothing
// is named or mounted, so nothing is left behind, and the machine's own network is never touched.
class Network {
 public:
  explicit Network(uint32_t nodes);  // Throws std::runtime_error.
  ~Network();

  static std::optional<std::string> why_unavailable();

  [[nodiscard]] int namespace_of(core::NodeId node) const { return nodes_[node.value].get(); }
  static std::string address_of(core::NodeId node);

  // Starts or stops dropping the packets that a fault of this kind loses.
  void drop(FaultKind kind, std::span<const core::NodeId> nodes);
  void restore(FaultKind kind, std::span<const core::NodeId> nodes);

 private:
  void wire(uint32_t nodes);
  void install_rules() const;

  tools::Descriptor original_;
  std::vector<tools::Descriptor> nodes_;
  std::vector<std::string> rules_;
};

}  // namespace holdfast::harness
