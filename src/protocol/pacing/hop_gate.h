#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>

#include "protocol/flow/answer_sizes.h"
#include "protocol/pacing/node_windows.h"

namespace holdfast::core {

// Admits the requests that a hop passes on, by the windows of their primaries' nodes. An origin may
// always send one call, and in a large job one from each is far more than a hot range can serve.
// Its hops are few enough to keep its queue short. See journal/hops-admit.md.
class HopGate {
 public:
  HopGate(const Context& context, NodeWindows& windows) : context_(context), windows_(windows) {}

  // Whether the request may go now. If not, a copy of it waits here.
  bool admit(const Request& request);
  // Any reply that passes this rank. If its request had to wait, it asks its origin to rest.
  void on(Reply& reply);
  // Passes on what there is room for, oldest first, and the cancellations of late writes.
  // Late reads are given back.
  using Send = absl::FunctionRef<void(Request&&)>;
  Time tick(Send send, Send give_back);

 private:
  using Name = std::pair<Member, uint64_t>;  // An origin and its number.
  using LineId = std::pair<RangeId, Track>;

  struct Waiting {
    Request request;
    Window::Cost cost;
    Time since;
    Time late_at;
  };
  struct Line {
    absl::btree_map<std::pair<Time, Name>, Waiting> requests;  // By when their calls began.
    Time late_at = kNever;                                     // No request is late before.
  };
  struct Flight {
    NodeWindows::Share share;
    Time sent;
    Duration waited;
    std::optional<AnswerSizes::Kind> key_kind;  // Of a get.
  };

  static Name name_of(const ReturnPath& path) { return {path.origin, path.number}; }
  void note_flight(const Request& request, NodeWindows::Share share, Duration waited);
  void end_late(Line& line, Send send, Send give_back);
  Time serve(Line& line, Send send);
  void forget_unanswered();

  const Context& context_;
  NodeWindows& windows_;
  absl::btree_map<LineId, Line> lines_;  // None is empty.
  absl::flat_hash_map<Name, Flight> flights_;
  uint64_t waiting_bytes_ = 0;
  AnswerSizes answer_sizes_;
  Time sweep_at_;
};

}  // namespace holdfast::core
