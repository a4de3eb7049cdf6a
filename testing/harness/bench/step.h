#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "testing/harness/bench/plan.h"

namespace holdfast::bench {

// One rank's part in the steps of a simulation: it writes its block, makes its ledger calls, waits
// for the flag that says that all have, and reads the new blocks of a few others.
class Stepper {
 public:
  Stepper(std::unique_ptr<Target> target, const Plan& plan, uint32_t rank, uint32_t size);

  // Takes steps until rank 0 has passed `end`. Each is one of the tally's bursts.
  Tally run_until(Clock::time_point end, Client& ledger);

 private:
  enum class Kind : uint8_t { kGet, kPut, kWait };

  [[nodiscard]] std::string block_key(uint32_t rank) const;
  void write_block();
  [[nodiscard]] bool pass_flag(Clock::time_point end);  // Returns whether another step follows.
  void read_blocks();
  // Makes one call for each key at once, and repeats those that fail or find nothing to wait for.
  void call(Kind kind, const std::vector<std::string>& keys, std::string_view value,
            Target::OnAnswer on_done);
  void note(uint64_t& count, std::string_view key, std::string_view problem);

  std::unique_ptr<Target> target_;
  uint32_t rank_;
  uint32_t size_;
  uint32_t ledger_calls_;
  ValuePattern pattern_;
  harness::Workload partners_;
  std::string block_;
  uint64_t step_ = 0;
  Tally tally_;
};

}  // namespace holdfast::bench
