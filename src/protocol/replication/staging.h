#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "protocol/replication/block_room.h"
#include "protocol/replication/pipeline.h"

namespace holdfast::core {

// Sends blocks to the followers before their writes are ordered, so that a small write never waits
// behind one. A block goes through them in a chain, from the moment that it begins to arrive here.
//
// It offers a block again until every follower has it. That includes one whose write is in the log
// already, which a learner or a follower of a new primary may lack.
class Staging {
 public:
  Staging(const Services& services, const Replica& replica, Pipeline& pipeline, Term term)
      : services_(services), replica_(replica), pipeline_(pipeline), term_(term) {}

  // The followers get the block once `room` is granted.
  void add(Request&& request, const BlockRoom::Ticket& room, bool is_whole);
  [[nodiscard]] bool has(WriteId id) const { return pending_.contains(id); }
  // For a later attempt at an upload. False unless all of its value is here.
  bool renew(const Request& upload);
  // The write's value will not arrive whole.
  void on_missed(WriteId id);
  // The follower cannot take its next entry, for want of the value.
  void on_lacking(Member follower);
  // Returns whether a write that is yet to be ordered was waiting for this.
  bool on(Member from, const Staged& staged);
  void on_link_lost(Member peer);
  void send_back();  // As in Primary.
  // Takes out the writes whose values every follower has, or one had no memory for. Those whose
  // time is up are cancelled.
  std::vector<Request> take_ready();
  Time tick();

 private:
  struct Pending {
    Request request;
    BlockRoom::Ticket room;  // None for a write that is in the log.
    Sequence ordered = 0;    // Its place in the log, if it has one.
    bool is_whole = false;
    bool has_failed = false;
    std::shared_ptr<void> name;  // See BlockSender::hold_name.
    Members sent_to;             // Since send_again_at last came.
    Members kept_by;
    Members arriving_at;        // They have had the offer.
    std::vector<Member> chain;  // As it was first sent.
    Time send_again_at = kNever;
    Time moved_at = kNever;  // When it began to arrive, was whole, or was last kept by a follower.
    Duration arrived_in = kHoldUp / 4;  // The time that it took to get here, if it was pulled.
    Time doubt_at = kNever;  // When the followers that have yet to keep it are holding it up.
  };

  void send(WriteId id, Pending& pending);
  Time report_stall(const Pending& pending) const;
  void turn_chain(const Pending& pending);
  void doubt_followers(Pending& pending);

  const Services& services_;
  const Replica& replica_;
  Pipeline& pipeline_;
  Term term_;
  absl::btree_map<WriteId, Pending> pending_;
  std::optional<Member> chain_head_;
};

}  // namespace holdfast::core
