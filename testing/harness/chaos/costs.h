#pragma once

#include <vector>

#include "base/types.h"

namespace holdfast::harness {

// What a rank's process, worker included, did in some time.
struct Usage {
  core::Duration length{};
  core::Duration processor{};
  uint64_t messages = 0;
  uint64_t bytes = 0;  // Given to TCP.

  [[nodiscard]] double per_second(uint64_t count) const;
  [[nodiscard]] double core_share() const { return per_second(processor.count()) / 1e6; }
  HOLDFAST_FIELDS(length, processor, messages, bytes)
};

// The usage of many ranks in one phase of a run.
struct UsageSummary {
  Usage total;
  Usage most_messages;
  Usage most_processor;

  void add(const Usage& usage) { merge({usage, usage, usage}); }
  void merge(const UsageSummary& other);
  HOLDFAST_FIELDS(total, most_messages, most_processor)
};

// What `holdfast chaos --costs` measures, for one rank or after merging for many.
struct Costs {
  core::Duration last_launch{};  // Both since the Unix epoch.
  core::Duration last_opening{};
  uint64_t opening_bytes = 0;      // The most that opening the store added to a process.
  uint64_t bytes_beyond_data = 0;  // The most that a process held at any time, less its data.
  uint64_t sockets = 0;
  UsageSummary idle;
  UsageSummary calm;
  std::vector<UsageSummary> struck;  // The first seconds of each fault.
  // All ranks wait for one key and then race one put_if. Timed from the start of the key's put.
  core::Duration race{};
  uint64_t race_winners = 0;
  uint64_t race_losers = 0;

  void merge(const Costs& other);
  HOLDFAST_FIELDS(last_launch, last_opening, opening_bytes, bytes_beyond_data, sockets, idle, calm,
                  struck, race, race_winners, race_losers)
};

}  // namespace holdfast::harness
