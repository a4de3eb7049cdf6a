#pragma once

#include <string>

#include "testing/sim/checks/invariants.h"
#include "testing/sim/describe.h"
#include "testing/sim/faults/injector.h"
#include "testing/sim/load/clients.h"
#include "testing/sim/trace.h"

namespace holdfast::sim {

// A small job to script a race on. Every invariant is checked as it runs, and the history at the
// end. Most calls are on one key. Set HOLDFAST_TRACE to see the messages.
class Script : Observer {
 public:
  static constexpr const char* kKey = "key";

  explicit Script(const Job& job);
  ~Script() override;
  // Single-rank nodes, each its own domain, with no wait before repair.
  static Job job(uint32_t nodes, uint32_t copies);

  [[nodiscard]] Rank holder(size_t place) const { return launch_holders_[place].rank; }
  [[nodiscard]] Rank primary() const { return holder(0); }
  // A rank that held no copy at launch, by rising distance from the key.
  [[nodiscard]] Rank outsider(size_t place = 0) const { return outsiders_[place]; }
  [[nodiscard]] Rank client() const { return outsiders_.back(); }
  [[nodiscard]] const View& view() const { return cluster.view(); }
  [[nodiscard]] bool is_listed(Rank rank) const;
  [[nodiscard]] bool serves() const { return view().serves(range_); }
  [[nodiscard]] uint64_t count(std::string_view rare_path) const {
    return cluster.count(rare_path);
  }

  using Pending = std::shared_ptr<std::optional<Outcome>>;
  Pending start(Rank rank, Op op, std::string_view value = "", uint64_t argument = 0);
  Pending start(Rank rank, Call call);  // On any key.
  Outcome finish(const Pending& pending);
  Outcome put(std::string_view value) { return finish(start(client(), Op::kPut, value)); }
  // The value, or else the status.
  std::string get(Rank rank);

  void pass(Span span) { cluster.agenda().run_for(span); }
  void until(const std::function<bool()>& condition);
  // Runs until `from` has just sent a message of this kind, about the key or about no range.
  void until_sent(Rank from, std::string_view kind);
  void check();  // The history, now instead of at the end.

 private:
  void on_send(const Process& from, Member to, const Envelope& envelope) override;
  harness::History history_;

 public:
  Cluster cluster;
  Injector faults;

 private:
  Invariants invariants_;
  Clients clients_;
  std::optional<Trace> trace_;
  bool checked_ = false;
  RangeId range_;
  Members launch_holders_;
  Ranks outsiders_;
  std::optional<std::pair<Rank, std::string_view>> awaited_;
};

}  // namespace holdfast::sim
