#pragma once

#include <deque>

#include "protocol/replication/replica.h"
#include "wire/stats.h"

namespace holdfast::core {

struct Context;

// Keeps a primary's range within its share of each limit of HOLDFAST_LIMITS. Only users' writes
// are judged, so copies, rewrites and restores never lose data for a limit.
class PrefixRoom {
 public:
  // The entry that is to be appended next.
  struct Write {
    const Entry& entry;
    std::string_view key;
    const Entry* earlier = nullptr;  // The last for that key in the tail.
    bool is_users = false;
  };

  PrefixRoom(const Context& context, Replica& replica);

  [[nodiscard]] std::optional<WriteResult> refusal_of(const Write& write) const;
  // Counts it until it commits.
  void on_order(const Write& write) { count(replica_.last() + 1, growth_by(write).change); }
  // Before the first entry of the tail commits.
  void on_commit();

  static void add_to(Stats& stats, const Context& context, const Table& table);

 private:
  struct Growth {
    PrefixTally::Change change;
    bool is_of_data = false;  // And not only that a block takes a dearer form.
  };

  [[nodiscard]] Growth growth_by(const Write& write) const;
  void count(Sequence sequence, PrefixTally::Change change);

  const Context& context_;
  Replica& replica_;
  PrefixTally tail_;
  std::deque<std::pair<Sequence, PrefixTally::Change>> changes_;  // That it sums.
};

}  // namespace holdfast::core
