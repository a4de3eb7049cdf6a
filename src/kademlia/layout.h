#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>
#include <vector>

#include "wire/view_image.h"

namespace holdfast::core {

// The job's hardware and the IDs assigned from it. It never changes after launch.
class Layout {
 public:
  // `sites` has one entry a rank. With `copies` 0, the job's size chooses them. On one host, ranks
  // count as nodes; a node with no domain is its own. Throws std::invalid_argument.
  Layout(std::vector<Site> sites, uint32_t copies);

  [[nodiscard]] const std::vector<Site>& sites() const;
  [[nodiscard]] uint32_t size() const;    // Ranks, and so ranges.
  [[nodiscard]] uint32_t copies() const;  // At most node_count().
  [[nodiscard]] uint32_t node_count() const;
  [[nodiscard]] uint32_t domain_count() const;
  [[nodiscard]] NodeId node_of(Rank rank) const;
  [[nodiscard]] DomainId domain_of(Rank rank) const;
  [[nodiscard]] const std::string& name_of(NodeId node) const;
  [[nodiscard]] const std::string& name_of(DomainId domain) const;
  [[nodiscard]] const std::vector<Rank>& ranks_of(NodeId node) const;

  [[nodiscard]] KademliaId id_of(Rank rank) const;
  [[nodiscard]] KademliaId id_of(RangeId range) const { return id_of(Rank{range.value}); }
  [[nodiscard]] RangeId range_of(std::string_view key) const;

  // Visits ranks by rising XOR distance from `target`, until `visit` returns false.
  void walk(KademliaId target, absl::FunctionRef<bool(Rank)> visit) const;
};

constexpr uint64_t distance(KademliaId a, KademliaId b) { return a.value ^ b.value; }

}  // namespace holdfast::core
