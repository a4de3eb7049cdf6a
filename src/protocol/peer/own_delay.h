#pragma once

#include <deque>

#include "protocol/kademlia/router.h"
#include "protocol/membership/context.h"

namespace holdfast::core {

// Measures what this rank and its node add to a round trip, for a short while after each survey.
//
// A sample is the time from when a probe was due until the first of two other nodes has answered.
// A stopped or starved process, and a slow or queued link, show in it; one slow partner does not.
// Only a node's first rank sends probes. The others' samples are just how late they woke.
class OwnDelay {
 public:
  static constexpr uint64_t kProbeBit = uint64_t{1} << 61;  // No call has such a number.

  OwnDelay(const Context& context, const Router& router, std::minstd_rand& random)
      : context_(context), router_(router), random_(random) {}

  void begin_series();
  // The median of the latest samples, if there are enough.
  [[nodiscard]] std::optional<Duration> median() const;
  void on_answer(uint64_t number);
  Time tick() { return context_.now < due_ ? due_ : probe(); }

 private:
  Time probe();
  [[nodiscard]] std::vector<Rank> partners();
  void end_sample();

  const Context& context_;
  const Router& router_;
  std::minstd_rand& random_;
  Time series_began_ = Time::min();
  uint32_t probes_left_ = 0;
  Time due_ = kNever;
  Time sample_began_ = kNever;  // While its answer is awaited.
  uint64_t number_ = kProbeBit;
  std::deque<Duration> samples_;
};

}  // namespace holdfast::core
