#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "replication/pipeline.h"

namespace holdfast::core {

// Sends large values to the followers before their writes are ordered. The log then carries only
// small entries, and a small write never waits behind a block.
//
// A value that the origin's credit covers goes to all followers at once. Any other goes through
// them in a chain, piece by piece, from the moment that it begins to arrive here.
class Staging {
 public:
  Staging(const Services& services, const Pipeline& pipeline, Term term)
      : services_(services), pipeline_(pipeline), term_(term) {}

  void add(Request&& request, bool is_whole);
  // The write's value will not arrive whole.
  void on_missed(WriteId id);
  // Returns whether a write was waiting for this.
  bool on(Member from, const Staged& staged);
  void on_link_lost(Member peer);
  // Takes out the writes whose values every follower has, or one had no memory for. Those whose
  // time is up are cancelled.
  std::vector<Request> take_ready();
  Time tick();

 private:
  struct Pending {
    Request request;
    bool is_whole = false;
    bool has_failed = false;
    Members sent_to;  // Since send_again_at last came.
    Members kept_by;
    Time send_again_at = kNever;
    Time doubt_at = kNever;  // When the followers that have yet to keep it are holding it up.
  };

  void send(Pending& pending);
  void doubt_followers(Pending& pending);
  void erase(absl::btree_map<WriteId, Pending>::iterator& entry);

  const Services& services_;
  const Pipeline& pipeline_;
  Term term_;
  absl::btree_map<WriteId, Pending> pending_;
};

}  // namespace holdfast::core
