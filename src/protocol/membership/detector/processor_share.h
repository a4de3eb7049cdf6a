#pragma once

#include <optional>

#include "protocol/membership/detector/effort.h"

namespace holdfast::core {

// What a survey's answers say of the processor time that a rank and its machine have for the job.
//
// A rank waits for a processor both where other programs starve its machine and where the job's
// own work fills it, as in a burst or a repair. Only the first makes it slow. The machine's link
// cannot tell them apart, as the kernel takes packets in whether or not the ranks run.
class ProcessorShare {
 public:
  void note(const Activity& rank, const std::optional<ProcessorUse>& machine) {
    if (rank_) {
      in_period_.add(*rank_, rank);
      in_all_.add(*rank_, rank);
    }
    rank_ = rank;
    if (!machine) return;
    if (machine->scope != first_.scope) first_ = *machine;
    last_ = *machine;
  }
  // A period without an answer leaves the figures of the one before.
  void end_period() {
    if (!in_period_.is_empty()) in_last_period_ = in_period_;
    in_period_ = {};
  }

  // In the last period.
  [[nodiscard]] bool is_bound() const { return in_last_period_.is_processor_bound(); }
  [[nodiscard]] bool is_offered_far_less_than(const ProcessorShare& peer) const {
    return !peer.in_last_period_.is_empty() && kSlowByFactor * in_last_period_.processor_offered() <
                                                   peer.in_last_period_.processor_offered();
  }
  // In the whole survey.
  [[nodiscard]] bool is_offered_under_half_of(const ProcessorShare& peer) const {
    return 2 * in_all_.processor_offered() < peer.in_all_.processor_offered();
  }
  [[nodiscard]] bool is_left_less_than(const ProcessorShare& peer) const {
    return knows_machine() && peer.knows_machine() &&
           left_for_job() < kClearlyLess * peer.left_for_job();
  }

 private:
  // Daemons and monitors take far less than the other quarter.
  static constexpr double kClearlyLess = 0.75;

  [[nodiscard]] bool knows_machine() const { return last_.all > first_.all; }
  // The share of the processors' time that programs outside the job did not take.
  [[nodiscard]] double left_for_job() const {
    const auto rise = [this](uint64_t ProcessorUse::*total) {
      return static_cast<double>(last_.*total) - static_cast<double>(first_.*total);
    };
    const double others = std::max(rise(&ProcessorUse::programs) - rise(&ProcessorUse::job), 0.0);
    return 1 - others / rise(&ProcessorUse::all);
  }

  std::optional<Activity> rank_;
  Effort in_period_;
  Effort in_last_period_;
  Effort in_all_;
  ProcessorUse first_;
  ProcessorUse last_;
};

}  // namespace holdfast::core
