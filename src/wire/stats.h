#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/types.h"
#include "wire/block_stats.h"

namespace holdfast::core {

// How long ago one rank last heard each kind of news about the job's saves; see
// snapshot/save_news.h.
struct SaveStats {
  Duration since_open{};
  std::optional<Duration> since_under_way;
  std::optional<Duration> since_saved;
  std::optional<Duration> since_failing;  // Nothing if a save has succeeded since.
  Duration took{};                        // The last save that succeeded.
  std::string trouble;
  HOLDFAST_FIELDS(since_open, since_under_way, since_saved, since_failing, took, trouble)
};

inline bool is_more_recent(std::optional<Duration> ago, std::optional<Duration> other) {
  return ago && (!other || *ago < *other);
}

// What some ranges take of a limit of HOLDFAST_LIMITS, in the job's memory.
struct LimitUse {
  std::string prefix;
  uint64_t used_bytes = 0;
  uint64_t allowed_bytes = 0;
  uint32_t fullest_ppm = 0;  // Of a range's share.
  HOLDFAST_FIELDS(prefix, used_bytes, allowed_bytes, fullest_ppm)
};

// One rank's figures. Counts run from the start of its process.
struct Stats {
  uint64_t reads = 0;  // Calls that this rank's user began.
  uint64_t writes = 0;
  uint64_t errors = 0;         // Those that ended unavailable or unknown.
  uint64_t requests_sent = 0;  // Their attempts, retries included.
  uint64_t messages_sent = 0;
  uint64_t walks = 0;              // The reads that a walk answered.
  uint64_t repair_bytes_sent = 0;  // Keys, values and manifests.
  uint64_t repair_bytes_received = 0;
  // Entry n counts the calls, waits aside, that took from 2^(n-1) to under 2^n microseconds.
  std::array<uint64_t, 24> latency{};

  uint64_t keys = 0;          // In all the copies that this rank keeps.
  uint64_t data_bytes = 0;    // Their keys and values.
  uint64_t memory_bytes = 0;  // What counts against the budget.
  uint64_t live_bytes = 0;    // The part of that which can make the store full.
  uint64_t memory_budget = 0;
  uint64_t primary_keys = 0;  // In the ranges whose primary this rank is.
  uint64_t primary_bytes = 0;
  uint32_t learners = 0;             // Copies that this rank is sending now.
  uint32_t ranges_without_room = 0;  // Of its own, those that lack a copy which no rank can take.
  uint64_t records = 0;  // Write results kept for exactly-once, and log entries not yet committed.
  Epoch epoch;

  uint64_t full_writes = 0;  // The user's writes that ended kFull.
  // The user's calls that are taking long now, and the range of the oldest.
  uint32_t slow_sent = 0;
  uint32_t slow_unsent = 0;
  Duration slowest{};
  RangeId slowest_range;

  std::vector<std::pair<std::string, uint64_t>> events;  // Rare paths, by name.
  SaveStats saves;

  uint64_t unknown_writes = 0;  // These two are among the errors.
  uint64_t lost_calls = 0;
  uint64_t read_bytes = 0;  // Of the values of the user's calls that succeeded.
  uint64_t written_bytes = 0;
  uint64_t latency_sum_us = 0;
  uint64_t served = 0;  // Users' requests that this rank has served, as primary or for a walk.
  BlockStats blocks;
  uint32_t benched_copies = 0;   // In the ranges that this rank leads.
  uint32_t most_benched = 0;     // In one of them.
  uint64_t benches = 0;          // How often it has begun to skip a holder,
  uint64_t takeovers = 0;        // and to lead as a deputy.
  std::vector<LimitUse> limits;  // Of the ranges whose primary this rank is.

  void add_limit(const LimitUse& more) {
    const auto same = std::ranges::find(limits, more.prefix, &LimitUse::prefix);
    if (same == limits.end()) return limits.push_back(more);
    same->used_bytes += more.used_bytes;
    same->allowed_bytes += more.allowed_bytes;
    same->fullest_ppm = std::max(same->fullest_ppm, more.fullest_ppm);
  }

  HOLDFAST_FIELDS(reads, writes, errors, requests_sent, messages_sent, walks, repair_bytes_sent,
                  repair_bytes_received, latency, keys, data_bytes, memory_bytes, live_bytes,
                  memory_budget, primary_keys, primary_bytes, learners, records, epoch, full_writes,
                  slow_sent, slow_unsent, slowest, slowest_range, events, saves, unknown_writes,
                  lost_calls, read_bytes, written_bytes, latency_sum_us, served, blocks, limits,
                  ranges_without_room, benched_copies, most_benched, benches, takeovers)
};

}  // namespace holdfast::core
