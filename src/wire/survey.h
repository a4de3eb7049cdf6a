#pragma once

#include <span>

#include "wire/stats.h"

// The question and the answer of Op::kSurvey, by which `status` and `top` read a job.
namespace holdfast::core {

struct SurveyQuestion {
  std::vector<Rank> others;  // The target asks these too, and answers for all.
  uint32_t keys_per_rank = 0;
  HOLDFAST_FIELDS(others, keys_per_rank)
};

// So long a rank waits for the others that it has asked.
inline constexpr Duration kSurveyWait = std::chrono::milliseconds(600);
inline constexpr uint32_t kMostSurveyedTogether = 128;
inline constexpr uint32_t kMostSurveyedKeys = 128;
inline constexpr size_t kSurveyedKeyBytes = 160;  // A longer key is cut, and ends in "...".

// An estimate of the recent calls on one key.
struct KeyLoad {
  std::string key;
  uint64_t calls_per_hour = 0;
  uint64_t bytes_per_second = 0;
  uint64_t samples = 0;  // That it rests on.
  HOLDFAST_FIELDS(key, calls_per_hour, bytes_per_second, samples)
};

struct NodeFigures {
  std::vector<Member> members;  // Sorted. The figures are the sums of exactly these processes.
  Stats sum;
  std::optional<Duration> delay;  // The longest of theirs; see OwnDelay.
  uint32_t fullest_ppm = 0;       // Of a rank's budget.
  uint32_t full_ranks = 0;
  HOLDFAST_FIELDS(members, sum, delay, fullest_ppm, full_ranks)
};

struct SurveyAnswer {
  std::vector<NodeFigures> nodes;
  std::vector<KeyLoad> keys;
  HOLDFAST_FIELDS(nodes, keys)
};

// The figures of Stats that only rise, besides `latency`.
inline constexpr std::array kRisingStats{
    &Stats::reads,      &Stats::writes,        &Stats::errors,         &Stats::unknown_writes,
    &Stats::lost_calls, &Stats::full_writes,   &Stats::read_bytes,     &Stats::written_bytes,
    &Stats::served,     &Stats::messages_sent, &Stats::latency_sum_us, &Stats::repair_bytes_sent,
    &Stats::walks,      &Stats::benches,       &Stats::takeovers};

// Adds the figures that a survey reports. Of those that are no sums it keeps the worst or latest.
void add_up(NodeFigures& total, const NodeFigures& more);

// Sums the loads of equal keys, and sorts them with the busiest first.
void merge_loads(std::vector<KeyLoad>& keys);
// The same, but leaves at most `most`. A key with a `most`-th of the calls keeps its figures. Of
// the others a random few stand for all, so a sum of many such lists has no bias.
void thin_loads(std::vector<KeyLoad>& keys, uint32_t most, uint64_t random);

}  // namespace holdfast::core
