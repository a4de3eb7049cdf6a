#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <vector>

#include "replication/pipeline.h"

namespace holdfast::core {

// Sends large values to the followers before their writes are ordered. The log then carries only
// small entries, and a small write never waits behind a block. Values queue here rather than on
// the links, so one whose call has expired is never sent.
class Staging {
 public:
  Staging(const Context& context, const Pipeline& pipeline, Term term)
      : context_(context), pipeline_(pipeline), term_(term) {}

  void add(Request&& request);
  // Returns whether a write was waiting for this.
  bool on(Member from, const Staged& staged);
  void on_link_lost(Member peer);
  // Takes out the writes whose values every follower has, or one has refused.
  std::vector<Request> take_ready();
  Time tick();

 private:
  struct Pending {
    Request request;
    Time expires;
    Members awaited;
    Time send_at;
  };

  void begin(Pending&& pending);

  const Context& context_;
  const Pipeline& pipeline_;
  Term term_;
  std::deque<Pending> queued_;
  size_t queued_bytes_ = 0;
  absl::btree_map<WriteId, Pending> out_;
  size_t out_bytes_ = 0;
};

}  // namespace holdfast::core
