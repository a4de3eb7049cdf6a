#pragma once

#include <deque>
#include <set>

#include "testing/sim/cluster.h"

namespace holdfast::sim {

// The bytes that a rank really has stay within its budget, but for the writes under way, and for
// the overdraft of a range that could not serve. A write ends kFull only if live data has filled
// some rank. It counts the bytes itself, and does not ask the ranks' accounts.
class MemoryRules final : public Observer {
 public:
  MemoryRules(Cluster& cluster, uint64_t budget);
  void on_send(const Process& from, Member to, const Envelope& envelope) override;
  void on_call(const Process& at, const Call& call, const Outcome* outcome) override;
  void on_view(const Process& process) override;

 private:
  struct Bytes {
    uint64_t all = 0;
    uint64_t live = 0;
  };

  [[nodiscard]] Bytes bytes_of(const Process& process) const;
  [[nodiscard]] bool is_live(StripeName name, RangeId range) const;
  uint64_t under_way();
  void measure();

  Cluster& cluster_;
  uint64_t budget_;
  uint64_t written_ = 0;    // By all calls so far.
  uint64_t under_way_ = 0;  // With the calls in `ended_`.
  uint64_t most_under_way_ = 0;
  uint64_t largest_ = 0;
  std::deque<std::pair<Instant, uint64_t>> ended_;  // Their bytes may still be on some rank.
  bool may_overdraw_ = false;
  Instant measured_at_{};
  Instant full_until_ = Instant::min();  // Some rank had no room lately.
  std::set<WriteId> refused_;
};

}  // namespace holdfast::sim
