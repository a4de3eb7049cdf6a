#pragma once

#include <deque>

#include "protocol/replication/block_census.h"
#include "protocol/replication/publisher.h"
#include "protocol/replication/reads.h"
#include "protocol/replication/repair.h"
#include "protocol/replication/staging.h"
#include "protocol/replication/writes.h"

namespace holdfast::core {

// A range's leader for one term. What it has not answered when the generation ends is dropped with
// it: the origins learn of the same view, and send their calls again. Only gets are spared that, if
// the same rank serves the next generation.
//
// A deputy leads in place of the view's primary, and serves only small calls.
class Primary {
 public:
  Primary(const Services& services, Replica& replica, Term term, const RanksUntil& awaited,
          BlockRoom& block_room, const Mandate& mandate = {});

  [[nodiscard]] bool serves() const { return serves_; }
  [[nodiscard]] const Pipeline& pipeline() const { return pipeline_; }
  [[nodiscard]] Publisher& publisher() { return publisher_; }
  [[nodiscard]] Repair& repair() { return repair_; }
  [[nodiscard]] const Repair& repair() const { return repair_; }
  [[nodiscard]] const BlockCensus& census() const { return census_; }
  [[nodiscard]] CodedWrites& coded_writes() { return coded_writes_; }
  [[nodiscard]] const Stripes& stripes() const { return stripes_; }

  void on(Request&& request);  // Only if serves(), or it is of the last snapshot.
  // For a write of a block, which is not pulled or passed on until the ticket is granted.
  [[nodiscard]] BlockRoom::Ticket ask_for_room(const Request& request, uint64_t bytes) {
    return block_room_.ask(request, bytes, block_limit());
  }
  // A write whose value has begun to arrive, and one whose value will not arrive whole.
  void on_filling(Request&& request);
  void on_missed(const Request& request) { staging_.on_missed(request.write_id()); }
  void on(Member from, const Appended& appended);
  void on(Member from, const Staged& staged);
  void on(Member from, const Noted& noted) { pipeline_.bench().on(from, noted); }
  // As in Ranges.
  bool leave_at_origin(const Request& request, const BlockHandle& offer,
                       const std::function<void()>& pull);
  bool renew(const Request& upload, Member source, const std::function<void()>& pull);
  void on(Member from, Scattered&& scattered) { coded_writes_.on(from, std::move(scattered)); }
  void on(Member from, const Inventory& inventory);
  void on(Member from, const NeedQuery& query) { census_.on(from, query); }
  void on_link_lost(Member peer);
  Time flush();
  // The gets that wait for a round, when the generation ends.
  [[nodiscard]] std::vector<Request> take_gets();
  // Has all other calls sent again. No view tells their origins that a ballot has ended.
  void send_back();

 private:
  struct Unconfirmed {
    uint64_t round;
    Request request;
  };

  void charge(Request& request);
  [[nodiscard]] bool codes(const Request& request, size_t bytes, uint32_t checksum);
  void take_block(Request&& request, bool is_coded);
  void take_coded_writes();
  void take_commit(Request&& commit);
  void cancel_if_unsafe(Request& request) const;
  void order(Request&& request);
  void await_round(std::deque<Unconfirmed>& queue, uint64_t round, Request&& request);
  void shed(Request&& request);
  void add_to_backlog(Request&& request);
  [[nodiscard]] size_t queue_limit() const;
  [[nodiscard]] bool is_held() const;  // By a snapshot's cut.
  [[nodiscard]] Sequence committable();
  [[nodiscard]] uint64_t block_limit() const;
  void answer_reads();
  void advance();
  void postpone(Request&& request);
  void retry_postponed();

  const Services& services_;
  Replica& replica_;
  bool serves_;
  Pipeline pipeline_;
  Stripes stripes_;
  BlockCensus census_;
  CodedWrites coded_writes_;
  ReadyUploads uploads_;
  Rewrites rewrites_;
  HeldAnswers held_answers_;
  Writes writes_;
  Staging staging_;
  Reads reads_;
  Publisher publisher_;
  Repair repair_;
  BlockRoom& block_room_;
  std::deque<Unconfirmed> unconfirmed_;
  std::deque<Unconfirmed> short_of_room_;
  std::vector<Request> postponed_;  // For room that is about to be freed, or for a cut.
  Time retry_at_ = kNever;          // For those.
  std::deque<Request> backlog_;     // Small writes that wait for the tail to shrink.
  size_t backlog_bytes_ = 0;
};

}  // namespace holdfast::core
