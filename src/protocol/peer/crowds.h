#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "base/checksum.h"
#include "protocol/flow/answer_sizes.h"

// In a large job, the reads of a key that many ranks want must take the hops, which merge them on
// a hundred nodes. As walks they would all arrive at the few nodes of the key's holders.
namespace holdfast::core {

// Tells whether the reads that reach this rank are often for one key.
class CrowdGauge {
 public:
  // A key's primary sees the reads of all ranks, and a hop or an entry only a few percent of them.
  bool note_read(std::string_view key, bool is_primary, Time now) {
    const auto hash = static_cast<uint32_t>(hash_of(key));
    Run& run = runs_[hash % runs_.size()];
    const bool goes_on =
        run.hash == hash && now - run.last < (is_primary ? kLongestGap / 10 : kLongestGap);
    run = {hash, goes_on ? std::min(run.reads + 1, kCrowd) : 1, now};
    return run.reads == kCrowd;
  }

 private:
  static constexpr uint32_t kCrowd = 8;
  static constexpr Duration kLongestGap = std::chrono::milliseconds(150);

  // The reads of one key, with none of another in the same place between them.
  struct Run {
    uint32_t hash = 0;
    uint32_t reads = 0;
    Time last;
  };
  std::array<Run, 32> runs_{};
};

// At an origin: guesses from the last answers whether the read of a key will meet a crowd. Ranks
// often read a new key together, such as "step/8" after "step/7", so that counts for its kind too.
class CrowdMemory {
 public:
  [[nodiscard]] bool expects_crowd(std::string_view key, AnswerSizes::Kind kind) const {
    const auto hash = static_cast<uint32_t>(hash_of(key));
    return calm_reads_[kind] < kCalmReads || crowded_[hash % crowded_.size()] == hash;
  }

  void note_answer(std::string_view key, AnswerSizes::Kind kind, bool was_crowded) {
    const auto hash = static_cast<uint32_t>(hash_of(key));
    uint32_t& known = crowded_[hash % crowded_.size()];
    if (known != hash) {
      calm_reads_[kind] = was_crowded ? 0 : std::min<uint8_t>(calm_reads_[kind] + 1, kCalmReads);
    }
    if (was_crowded || known == hash) known = was_crowded ? hash : 0;
  }

 private:
  static constexpr uint8_t kCalmReads = 4;

  std::array<uint32_t, 256> crowded_{};    // Hashes of keys.
  std::array<uint8_t, 256> calm_reads_{};  // By kind: in a row, of keys that are not among those.
};

}  // namespace holdfast::core
