#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "protocol/replication/coded_reads.h"
#include "protocol/replication/excerpt_cutter.h"
#include "protocol/replication/replica.h"
#include "protocol/replication/services.h"

namespace holdfast::core {

// For Op::kExport.
Outcome read_page(const Services& services, Replica& replica, const Request& request);
// For Op::kExportBlock. A coded block is given as its head.
Outcome read_block(const Services& services, Replica& replica, const Request& request);

// Answers confirmed reads from committed state, and keeps the waits that have no answer yet.
class Reads {
 public:
  Reads(const Services& services, Replica& replica, Stripes& stripes, Term term)
      : services_(services), replica_(replica), stripes_(stripes), term_(term) {}

  // Every follower has confirmed the generation since `request` arrived.
  void answer(Request&& request);
  void on_commit(const Entry& entry);  // Before it is applied.
  void refuse_gathering() { coded_.refuse_all(); }
  void send_back();           // As in Primary.
  void make_cuts_give_way();  // Their old values have used up some rank's budget.
  Time tick();

 private:
  struct Waiter {
    ReturnPath path;
    Version newer_than;
    Time expires;
    Value excerpt;
  };

  // A wait that is held again by the same way replaces itself.
  using Waiters = absl::btree_map<ReturnPath::Way, Waiter>;

  [[nodiscard]] bool needs_missing_key(const Request& request) const;
  Outcome take_cut(const Request& request);
  Outcome check_cut(const Request& request);
  void turn_away(Request&& request);
  void answer_with_value(ReturnPath path, const ExcerptCutter::Asked& asked, Outcome outcome,
                         Time expires);
  void answer_with_block(Request&& request, const Outcome& outcome);
  void note_replaced(const Entry& entry);
  void on_erased(const std::string& key);
  Time expire_waiters();

  const Services& services_;
  Replica& replica_;
  Stripes& stripes_;
  CodedReads coded_{services_, stripes_};
  Term term_;
  ExcerptCutter cutter_{services_, stripes_};
  absl::btree_map<std::string, Waiters> waiters_;
  size_t waiter_count_ = 0;
  Time sweep_at_ = kNever;
};

}  // namespace holdfast::core
