#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "kademlia/router.h"
#include "peer/credits.h"

namespace holdfast::core {

// Decides when each of a rank's calls may leave. Those that have no credit wait here,
// where giving up costs nothing and is certain, and the earliest deadline goes first.
class CallGate {
 public:
  // What admission knows of a call.
  struct Demand {
    uint64_t number = 0;
    Time began;
    Time deadline;  // It is handed back then, if it still waits.
    RangeId range;
    uint32_t key_bytes = 0;
    uint32_t value_bytes = 0;  // Of a write; of a read's answer, if that is known.
    uint32_t detours = 0;
    bool is_write = false;
    bool must_try = false;  // However little time is left.
  };

  // An attempt's share of the network, from when it is sent until it is given back.
  struct Permit {
    Wallet::Debit debit;
    uint32_t credit = 0;        // As in ReturnPath.
    uint32_t pulled_bytes = 0;  // Of a write whose value is beyond the credit.
    Time given;
  };

  class Caller {
   public:
    virtual ~Caller() = default;
    virtual void on_admitted(uint64_t number, Permit permit) = 0;
    virtual void on_too_late(uint64_t number) = 0;  // To start, but not yet past its deadline.
    virtual void on_waited_out(uint64_t number) = 0;
  };

  CallGate(const Context& context, const Router& router, Wallet& wallet)
      : context_(context), router_(router), wallet_(wallet) {}

  // A permit, or else the call waits.
  std::optional<Permit> request(const Demand& demand);
  void enqueue(const Demand& demand);
  void withdraw(const Demand& demand);

  // All four end the permit, and do nothing if it has ended.
  void on_written(Permit& permit, bool in_time);
  void on_read(Permit& permit, size_t answer_bytes);
  void on_heard(Permit& permit);  // A read's answer has been offered.
  void abandon(Permit& permit);

  void on_readmitted() { pull_gap_ = {}; }
  void on_view();

  // Hands back the calls whose deadlines are up to `expired`, and admits what it can.
  Time tick(Time expired, Caller& caller);

 private:
  using Line = absl::btree_map<std::pair<Time, uint64_t>, Demand>;

  // Two lines that no neighbour's credit opens.
  static constexpr Account kUnserved{Rank{}, kCreditKinds};
  static constexpr Account kPulled{Rank{}, kCreditKinds + 1};

  [[nodiscard]] uint64_t weight_of(const Demand& demand) const;
  [[nodiscard]] Account account_of(const Demand& demand) const;
  [[nodiscard]] bool has_time(const Demand& demand) const;
  std::optional<Permit> permit_pull(const Demand& demand);
  std::optional<Permit> permit(Account account, const Demand& demand);
  void note_answer(Permit& permit);
  void serve(Account account, Line& line, Time expired, Caller& caller);

  const Context& context_;
  const Router& router_;
  Wallet& wallet_;
  std::map<Account, Line> lines_;
  absl::flat_hash_map<uint64_t, Account> places_;  // By the call's number.
  Duration round_trip_{};
  uint32_t calls_out_ = 0;
  uint32_t pulled_writes_ = 0;
  double pull_time_ = 0;  // The microseconds that each byte of such a write has taken.
  Duration pull_gap_{};   // Between their starts; less for one that is smaller than `late_bytes_`.
  uint32_t late_bytes_ = 1;
  Time last_pull_;
  // What a read's answer is expected to bring, unless it is large.
  uint64_t small_answer_bytes_ = 0;
  Time due_at_ = kNever;
};

}  // namespace holdfast::core
