#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "wire/view_image.h"

namespace holdfast::core {

inline constexpr uint32_t kMinCopies = 3;

struct IdOrder;
class Mirrors;
class NodeGroups;

// The ranks whose IDs share a prefix, as places in Layout::by_id().
struct Block {
  uint32_t begin = 0;
  uint32_t end = 0;
  uint32_t fork = 0;  // Where its two halves meet. Unused in a block of one.

  [[nodiscard]] uint32_t size() const { return end - begin; }
  [[nodiscard]] bool contains(uint32_t place) const { return begin <= place && place < end; }
};

// The job's hardware, and the IDs assigned from it at launch. Ranks that restart elsewhere give the
// job another layout, in which the IDs are the same but nodes and domains are numbered afresh.
class Layout {
 public:
  // `sites` has one entry a rank. With `copies` 0, the job's size chooses them. On one host, ranks
  // count as nodes; a node with no domain is its own. Throws std::invalid_argument.
  Layout(std::vector<Site> sites, uint32_t copies);

  // `moves` is sorted by rank, and replaces any that `layout` has.
  static std::shared_ptr<const Layout> with_moves(const std::shared_ptr<const Layout>& layout,
                                                  std::vector<Move> moves);

  // Lives as long as any layout of the job does.
  [[nodiscard]] const Layout& at_launch() const { return launch_ ? *launch_ : *this; }
  [[nodiscard]] const std::vector<Site>& sites() const { return *sites_; }  // At launch.
  [[nodiscard]] const std::vector<Move>& moves() const { return moves_; }
  [[nodiscard]] const Site& site_of(Rank rank) const;
  // Ranks, and so ranges.
  [[nodiscard]] uint32_t size() const { return static_cast<uint32_t>(ranks_.size()); }
  // At most the nodes at launch. Passing it to the constructor with sites() gives the same layout.
  [[nodiscard]] uint32_t copies() const { return copies_; }
  // The most copies of a range that one domain holds while every rank is up. A move never lowers
  // it.
  [[nodiscard]] uint32_t domain_share() const { return domain_share_; }
  [[nodiscard]] bool on_one_host() const { return on_one_host_; }  // At launch.
  [[nodiscard]] uint32_t node_count() const { return static_cast<uint32_t>(nodes_.size()); }
  [[nodiscard]] uint32_t domain_count() const { return static_cast<uint32_t>(domains_.size()); }
  [[nodiscard]] NodeId node_of(Rank rank) const { return ranks_[rank.value].node; }
  [[nodiscard]] DomainId domain_of(Rank rank) const { return ranks_[rank.value].domain; }
  [[nodiscard]] const std::string& name_of(NodeId node) const { return nodes_[node.value].name; }
  [[nodiscard]] const std::string& name_of(DomainId domain) const {
    return domains_[domain.value].name;
  }
  [[nodiscard]] const std::vector<Rank>& ranks_of(NodeId node) const {
    return nodes_[node.value].ranks;
  }
  [[nodiscard]] uint32_t nodes_in(DomainId domain) const { return domains_[domain.value].nodes; }
  // Its ranks at launch. For one that is new since then, those of the median domain or node.
  [[nodiscard]] uint32_t usual_ranks_in(DomainId domain) const {
    return domains_[domain.value].usual_ranks;
  }
  [[nodiscard]] uint32_t usual_ranks_in(NodeId node) const {
    return nodes_[node.value].usual_ranks;
  }

  [[nodiscard]] const NodeGroups& node_groups() const { return *node_groups_; }

  [[nodiscard]] KademliaId id_of(Rank rank) const { return ranks_[rank.value].id; }
  [[nodiscard]] KademliaId id_of(RangeId range) const { return id_of(Rank{range.value}); }
  [[nodiscard]] RangeId range_of(std::string_view key) const;
  [[nodiscard]] static RangeId range_of(std::string_view key, uint32_t job_size);

  // The ranks that may keep fragments of the range's blocks. They are the closest to it, were on
  // distinct nodes at launch, and never change. Their own ranges all have this crew.
  [[nodiscard]] std::span<const Rank> crew_of(RangeId range) const;
  // At launch: one range for each distinct set of nodes that a crew has, and the sum of their
  // sizes.
  [[nodiscard]] const std::vector<RangeId>& distinct_crews() const { return distinct_crews_; }
  [[nodiscard]] uint32_t crew_seats() const { return crew_seats_; }
  // How many spare fragments a block of the range needs to keep the odds at 5%.
  [[nodiscard]] uint32_t margin_of(RangeId range) const {
    return margins_.at(crew_of(range).size());
  }

  // Visits ranks by rising XOR distance from `target`, until `visit` returns false.
  void walk(KademliaId target, absl::FunctionRef<bool(Rank)> visit) const;

  // The IDs as a binary tree. Each bit of an ID, from the top, picks a half of a block.
  [[nodiscard]] const std::vector<Rank>& by_id() const { return by_id_; }
  [[nodiscard]] uint32_t place_of(Rank rank) const { return ranks_[rank.value].place; }
  [[nodiscard]] Block root() const { return root_; }
  [[nodiscard]] Block half(Block block, bool upper) const {
    return upper ? Block{block.fork, block.end, forks_[block.fork][1]}
                 : Block{block.begin, block.fork, forks_[block.fork][0]};
  }
  // The place in `other` that matches `place` in `own`, for two blocks with prefixes of `bits`
  // bits. The relation is symmetric, but for the few places that only the larger block has, which
  // are dealt evenly over the smaller.
  [[nodiscard]] uint32_t mirror(uint32_t place, Block own, Block other, uint32_t bits) const;
  // The most ranks that share a prefix of `bits` bits.
  [[nodiscard]] uint32_t largest_block(uint32_t bits) const {
    return bits < largest_block_.size() ? largest_block_[bits] : 1;
  }
  [[nodiscard]] uint32_t smallest_block(uint32_t bits) const {
    return bits < smallest_block_.size() ? smallest_block_[bits] : 1;
  }

 private:
  struct RankEntry {
    KademliaId id;
    NodeId node;
    DomainId domain;
    uint32_t place = 0;
  };
  struct Node {
    std::string name;
    std::vector<Rank> ranks;
    uint32_t usual_ranks = 0;
  };
  struct Domain {
    std::string name;
    uint32_t nodes = 0;
    uint32_t usual_ranks = 0;
  };

  void number_hardware();
  void arrange_for(uint32_t copies);
  void find_margins();
  uint32_t assign_ids(const IdOrder& order, uint32_t begin, uint32_t end, uint64_t prefix,
                      uint32_t bits);

  std::shared_ptr<const Layout> launch_;  // Null if this is the layout at launch.
  std::shared_ptr<const std::vector<Site>> sites_;
  std::vector<Move> moves_;
  uint32_t copies_ = 0;
  uint32_t domain_share_ = 0;
  bool on_one_host_ = false;
  std::vector<RankEntry> ranks_;
  std::vector<Node> nodes_;  // By domain, then by name.
  std::vector<Domain> domains_;
  std::vector<Rank> by_id_;
  std::vector<uint32_t> crew_starts_;
  std::vector<RangeId> distinct_crews_;
  uint32_t crew_seats_ = 0;
  std::map<size_t, uint32_t> margins_;  // By the size of the crew.
  Block root_;
  std::shared_ptr<const NodeGroups> node_groups_;
  std::shared_ptr<const Mirrors> mirrors_;      // Null in a job of one section.
  std::vector<std::array<uint32_t, 2>> forks_;  // For each fork, those of its halves.
  std::vector<uint32_t> largest_block_;
  std::vector<uint32_t> smallest_block_;
};

constexpr uint64_t distance(KademliaId a, KademliaId b) { return a.value ^ b.value; }
constexpr bool bit_of(KademliaId id, uint32_t from_top) {
  return ((id.value >> (63 - from_top)) & 1) != 0;
}

// Equal nodes named node0, node1, ..., in domains named chassis0, chassis1, ...; with
// `nodes_per_domain` 0, in none.
std::vector<Site> uniform_sites(uint32_t nodes, uint32_t ranks_per_node, uint32_t nodes_per_domain);

}  // namespace holdfast::core
