#pragma once

#include <optional>
#include <vector>

#include "protocol/kademlia/buckets.h"

namespace holdfast::core {

// Where one rank's walks enter each group of nodes, and the links that walks need.
//
// A group's ranks are neighbours by ID in every plane, and a rank can speak for its whole node. So
// one contact reaches all of the group's ranges: the rank that has this rank's seat and plane.
class WalkRoutes {
 public:
  WalkRoutes(const Layout& layout, Rank self, const Buckets& buckets, uint32_t link_budget,
             uint32_t spare_links);

  // A rank's link budget, with as many of `spare_links` as walks can use in this job.
  static uint32_t most_links(const Layout& layout, uint32_t link_budget, uint32_t spare_links);

  // Only in a job with hops. It is this rank itself in its own group. Nothing if the budget has no
  // link for that group.
  [[nodiscard]] std::optional<Rank> entry_to(uint32_t group) const { return entries_[group]; }
  // The most useful come first. Some may be contacts in the buckets too.
  [[nodiscard]] const std::vector<Rank>& links() const { return links_; }

 private:
  std::vector<std::optional<Rank>> entries_;
  std::vector<Rank> links_;
};

// Whether the job's gets walk at all. They gain little where each rank has a node to itself.
bool has_walks(const Layout& layout);

}  // namespace holdfast::core
