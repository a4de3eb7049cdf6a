#pragma once

#include <map>
#include <optional>

#include "harness/history/history.h"
#include "sim/cluster.h"

namespace holdfast::sim {

// Checks a history in which the user has emptied some ranges, or let them go back to old values.
// Their keys have two lives, each of which must be linearizable.
class SecondLives {
 public:
  SecondLives(const harness::History& history, const Layout& layout)
      : history_(history), layout_(layout) {}

  // Answers about the range are excused from `time` until its second life begins.
  void note_old_values(RangeId range, Time time);
  // These two need a job at rest. A reset range's second life begins now, empty.
  void note_reset(RangeId range);
  // The others' begin with the next call on each key. That must be a get, and may give any value
  // that the key has ever had.
  void begin_on_old_values();

  [[nodiscard]] bool empty() const { return breaks_.empty(); }
  void check() const;  // Throws Violation.

 private:
  struct Break {
    Time excused_from = kNever;
    size_t first_record = SIZE_MAX;  // Of the second life.
    bool is_reset = false;
  };

  [[nodiscard]] std::optional<harness::Record> origin_of(size_t read) const;

  const harness::History& history_;
  const Layout& layout_;
  std::map<RangeId, Break> breaks_;
};

}  // namespace holdfast::sim
