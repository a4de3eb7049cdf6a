#pragma once

#include <memory>

#include "protocol/flow/intake.h"
#include "protocol/membership/context.h"
#include "protocol/membership/membership.h"

namespace holdfast::core {

class Keeper;
class Replica;
class WholeBlocks;
class Table;

// One rank's whole protocol, as a deterministic state machine. Messages, calls and time go in
// here; messages and outcomes come out through the Host. It is not thread-safe.
//
// A driver repeats: set_time, any number of submit, receive and link_lost, then flush. The time
// that a flush finds must have been read after all of those inputs, as leases rest on it.
class Peer {
 public:
  // `self` is current in `view`: view 0 at launch, or what Op::kJoin returned after a restart.
  Peer(Member self, ViewPtr view, const Settings& settings, Host& host, Time now, uint64_t seed);
  ~Peer();

  void set_time(Time now);  // Never backwards.
  // Host::complete follows exactly once, perhaps at once. The caller checks key and value sizes.
  // `waited` is how long ago the call was made, and counts against its deadline.
  void submit(CallId id, Call&& call, Duration waited = {});
  // Ends a pending kWait with kCancelled, and a call with retry_for as if its time were up.
  void cancel(CallId id);
  void receive(Member from, Envelope&& envelope);
  // Where a piece's bytes belong, so that they can be received in place; else no bytes.
  [[nodiscard]] Value room_for(Member from, const Piece& piece) const;
  void link_lost(Member peer, LinkLoss loss);
  // Sends what has been batched and runs due timers. Returns when to flush again at the latest.
  Time flush();

  // Whether a restart or a recovery has put this process out of the job for good.
  [[nodiscard]] bool replaced() const;
  [[nodiscard]] bool job_ended() const;
  [[nodiscard]] std::vector<Rank> dead_to_declare() const;  // As in Closer.
  [[nodiscard]] bool is_in_doubt() const;                   // As in Membership.
  void test_reach();                                        // As in Suspicions.
  void admit(const GuestLife& life);                        // As in Membership.
  void report(std::vector<ThinState> thin);                 // Likewise.
  bool hears_nobody();                                      // As in Isolation.
  // As in Context.
  [[nodiscard]] Time awake() const;
  [[nodiscard]] Duration slack() const;
  [[nodiscard]] bool has_exited(Member who) const;
  [[nodiscard]] const View& view() const;
  [[nodiscard]] const ViewPtr& shared_view() const;
  [[nodiscard]] Stats stats() const;
  [[nodiscard]] MemoryAccount& memory() const;
  [[nodiscard]] uint64_t free_budget() const { return memory().free(); }
  // Whether a write that was sent has yet to be answered or settled.
  [[nodiscard]] bool has_open_writes() const;
  [[nodiscard]] Intake intake() const;
  // The block that this rank keeps for a repeat of the key's put; else no bytes.
  [[nodiscard]] Value value_of_failed_put(std::string_view key) const;
  // The lasting links, which a driver may open ahead of use.
  [[nodiscard]] std::vector<Rank> neighbours() const;
  // This rank's copy of a range, without its uncommitted tail; null if it has none.
  [[nodiscard]] std::optional<Lineup> lineup_of(RangeId range) const;
  [[nodiscard]] const Table* table(RangeId range) const;
  // The same, with the tail.
  [[nodiscard]] const Replica* replica(RangeId range) const;
  [[nodiscard]] const Keeper& keeper() const;
  [[nodiscard]] const WholeBlocks& whole_blocks() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace holdfast::core
