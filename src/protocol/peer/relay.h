#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "protocol/pacing/hop_gate.h"
#include "protocol/peer/origin.h"
#include "protocol/replication/replier.h"

namespace holdfast::core {

// A hop. It passes requests towards their targets and replies back, and merges reads of one key so
// that a hot key's primary hears from each neighbour once a round trip. The origin cannot see what
// becomes of the next link or the next hop, so each request is kept until its reply has passed.
class Relay {
 public:
  Relay(const Context& context, const Router& router, Replier& replier, BlockSender& blocks,
        Origin& origin)
      : context_(context), router_(router), replier_(replier), blocks_(blocks), origin_(origin) {}

  void forward(Request&& request);
  // Any reply that reaches this rank, its own included.
  void on(Reply&& reply);
  void on_view(const ViewNews& news);
  void on_link_lost(Member peer);
  Time tick();

 private:
  // One request that is upstream. Reads of its key that arrive later wait for the next: its answer
  // may be older than a write that was acknowledged before they began.
  struct Group {
    Request upstream;
    Rank next_hop;
    Time overdue_at;
    std::vector<ReturnPath> sharers;  // Empty if the upstream request is somebody else's own.
    std::vector<ReturnPath> waiting;
  };
  using Groups = absl::flat_hash_map<uint64_t, Group>;

  void refuse(ReturnPath path);
  [[nodiscard]] Rank next_hop_of(const Request& request) const;
  Rank send_on(Request request);
  void send_upstream(Group& group);
  void on_held(Group& group);
  void send_next(Group& group);
  static void drop_answered(Group& group, const ReturnPath& onward);
  void refuse_all(uint64_t key);
  void move_on(uint64_t key);
  [[nodiscard]] std::vector<uint64_t> keys_where(absl::FunctionRef<bool(const Group&)> holds) const;

  const Context& context_;
  const Router& router_;
  Replier& replier_;
  BlockSender& blocks_;
  Origin& origin_;
  HopGate gate_{context_, origin_.node_windows()};
  Groups groups_;
  Time sweep_at_ = kNever;
};

}  // namespace holdfast::core
