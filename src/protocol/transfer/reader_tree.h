#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "base/types.h"

namespace holdfast::core {

// Says from whom each of the ranks that read one value at the same time is to pull it.
//
// The value enters a node once, and the node's other readers pull from its first. The first few
// nodes form a chain, which takes as long as one transfer. Further ones hang on as a binary tree,
// which takes as long as two and keeps the depth logarithmic.
class ReaderTree {
 public:
  struct Reader {
    Member member;
    uint32_t node = 0;
    uint64_t call = 0;
  };

  // No source means the value's sender.
  std::optional<Member> add(const Reader& reader);
  // The reader has let go of the sender: it is done, has given up, or is gone.
  void on_left(Member reader);

 private:
  struct Branch {
    Member member;
    uint32_t children = 0;  // On other nodes.
  };
  struct Place {
    absl::btree_set<uint64_t> calls;  // All that were sent to `source`.
    std::optional<Member> source;
  };

  std::optional<Member> source_for(const Reader& reader);

  std::vector<Branch> branches_;  // The first reader of each node.
  size_t first_with_room_ = 0;
  absl::flat_hash_map<uint32_t, Member> by_node_;
  absl::flat_hash_map<Member, Place> places_;
};

}  // namespace holdfast::core
