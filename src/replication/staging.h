#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "replication/pipeline.h"

namespace holdfast::core {

// Sends large values to the followers before their writes are ordered. The log then carries only
// small entries, and a small write never waits behind a block.
class Staging {
 public:
  Staging(Context& context, Pipeline& pipeline, Term term)
      : context_(context), pipeline_(pipeline), term_(term) {}

  void add(Request&& request);
  // Returns whether a write was waiting for this.
  bool on(Member from, const Staged& staged);
  void on_link_lost(Member peer);
  // Takes out the writes whose values every follower has.
  std::vector<Request> take_ready();
  Time tick();

 private:
  struct Pending {
    Request request;
    Members awaited;
    Time send_at;
    Time expires;
  };

  void send(const WriteId& id, Pending& pending);

  Context& context_;
  Pipeline& pipeline_;
  Term term_;
  absl::btree_map<WriteId, Pending> pending_;
  size_t bytes_ = 0;
};

}  // namespace holdfast::core
