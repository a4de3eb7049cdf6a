#pragma once

#include <map>
#include <optional>
#include <set>

#include "testing/harness/history/history.h"
#include "testing/sim/cluster.h"

namespace holdfast::sim {

// Checks a history in which the user has emptied some ranges, or let them go back to old values.
// Their keys have two lives, each of which must be linearizable.
class SecondLives final : Observer {
 public:
  SecondLives(const harness::History& history, Cluster& cluster)
      : history_(history), cluster_(cluster) {
    cluster.watch(*this);
  }

  // These two need a job at rest. A reset range's second life begins now, empty.
  void note_reset(RangeId range);
  // The others' begin with the next call on each key. That must be a get, and may give any value
  // that the key has ever had, or that a survivor had yet to commit though its call was answered
  // in a view that was given up.
  void begin_on_old_values();
  // A filler has the key, so the reset of its range must not interrupt its history.
  void note_survivor(const std::string& key) { survivors_.insert(key); }

  [[nodiscard]] bool empty() const { return breaks_.empty(); }
  void check() const;  // Throws Violation.

 private:
  struct Break {
    Time excused_from = kNever;
    size_t first_record = SIZE_MAX;  // Of the second life.
    bool is_reset = false;
  };

  void on_call(const Process& at, const Call& call, const Outcome* outcome) override;
  // Answers about the range are excused from now until its second life begins.
  void on_old_values(RangeId range) override;
  [[nodiscard]] std::optional<harness::Record> origin_of(size_t read) const;

  const harness::History& history_;
  Cluster& cluster_;
  std::map<RangeId, Break> breaks_;
  std::set<std::string> survivors_;
  // The latest view in which each write was answered, by its origin, key and value.
  std::map<std::tuple<Member, std::string, harness::Fingerprint>, Epoch> answered_in_;
  // The dead may have decided these writes once more, in another way.
  std::set<std::tuple<std::string, Version, harness::Fingerprint>> uncommitted_;
};

}  // namespace holdfast::sim
