#include "protocol/membership/detector/rate_trial.h"

#include <cstring>

namespace holdfast::core {
namespace {

constexpr uint32_t kProbesInFlight = 4;
constexpr size_t kFirstPadding = size_t{4} << 10;
constexpr size_t kLargestPadding = size_t{512} << 10;
// Far longer than the burst that a rate limiter lets through. The first third is not measured, as
// the probes and TCP's window are still growing then.
constexpr Duration kShortestTrial = milliseconds(100);
constexpr int kRoundTripsInTrial = 24;
constexpr Duration kQueueOfTrial = 2 * kLeastQueueDelay;
constexpr uint64_t kMostBytesToRefute = uint64_t{8} << 20;

bool refutes(const HoldUp& cause, uint64_t bytes, Duration took) {
  const auto real = [](auto number) { return static_cast<double>(number); };
  return bytes >= std::min(cause.block_bytes, kMostBytesToRefute) &&
         real(bytes) * real(cause.blocks_us) > 2 * real(cause.block_bytes) * real(took.count());
}

}  // namespace

Value probe_padding(size_t bytes) {
  return Value::or_refused(bytes, [&] {
    return Value::written_by(bytes, [&](char* out) { std::memset(out, 0, bytes); });
  });
}

Duration round_trip_without_queue(const Context& context) {
  return 4 * context.least_round_trip + kLeastQueueDelay;
}

Duration prompt_round_trip(const Context& context) {
  return round_trip_without_queue(context) +
         std::min(2 * context.lateness.at(context.now), kMostQueueDelay);
}

RateTrial::RateTrial(const Context& context, const HoldUp& cause, Duration round_trip)
    : context_(context),
      cause_(cause),
      round_trip_(round_trip),
      length_(std::clamp(kRoundTripsInTrial * round_trip_, kShortestTrial, kResendBackstop)),
      began_(context.now),
      ends_(context.now + context.backstop()),
      padding_(probe_padding(kFirstPadding)) {
  context.count("rate_tried");
  send_probes(kProbesInFlight);
}

void RateTrial::send_probes(uint32_t count) {
  for (; count > 0 && !padding_.is_refused(); --count) {
    context_.send(cause_.by, SpeedProbe{stamp_of(context_.now), padding_});
  }
}

void RateTrial::on_answer(Member from, const SpeedProbe& answer) {
  const Time now = context_.now;
  const Time sent = time_of(answer.stamp);
  if (from != cause_.by || sent < began_ || now >= ends_) return;
  first_answer_ = std::min(first_answer_, now);
  echoed_ += answer.padding.size();
  if (refutes(cause_, echoed_, now - first_answer_)) {
    has_ended_early_ = true;
    ends_ = now;
    return;
  }
  to_ = *answer.activity;
  if (from_) {
    ++answers_;
    bytes_ += answer.padding.size();
  } else if (now >= first_answer_ + length_ / 3) {
    from_ = to_;
  }
  const bool is_measured = answers_ >= 2 * kProbesInFlight &&
                           Duration(to_.clock_us - from_->clock_us) >= length_ * 2 / 3;
  ends_ = is_measured ? now : now + context_.backstop();
  if (is_measured) return;
  // By the size of the answer, so that the probes grow only once in a round trip.
  const size_t larger = std::min(2 * answer.padding.size(), kLargestPadding);
  if (now - sent < 2 * round_trip_ + kQueueOfTrial && larger > padding_.size()) {
    padding_ = probe_padding(larger);
  }
  send_probes(1);
}

// A connection that the other end gave up long ago breaks at its first use, and loses the probes.
void RateTrial::on_broken(Member peer) {
  if (peer == cause_.by && !std::exchange(has_broken_, true)) send_probes(kProbesInFlight);
}

Effort RateTrial::result() const {
  Effort effort;
  if (has_ended_early_ || answers_ < 2 * kProbesInFlight) return effort;
  effort.add(*from_, to_);
  if (context_.remoteness_of(cause_.by.rank) == Remoteness::kSameMachine) effort.forget_link();
  effort.raise_to(bytes_);
  return effort;
}

}  // namespace holdfast::core
