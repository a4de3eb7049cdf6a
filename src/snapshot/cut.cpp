#include "snapshot/cut.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/checksum.h"
#include "protocol/flow/timing.h"
#include "snapshot/retrier.h"
#include "snapshot/writer.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

// After a failed attempt, writes run freely for so many times as long as it may have held them.
constexpr int kRestPerHold = 4;
constexpr Duration kFirstRestInQueue = std::chrono::milliseconds(50);
constexpr Duration kLongestRestOfCut = std::chrono::seconds(2);
// A failover slows one attempt. If so many in a row outlast the hold, the job's calls do too.
constexpr size_t kSlowAttempts = 4;

// No range may change until the slowest has answered twice. So a job that is always slower than
// the usual hold could never save with it. A held write must still commit in time.
Duration hold_after(std::span<const Duration> attempts) {
  if (attempts.size() < kSlowAttempts) return kCutHold;
  const Duration quickest = std::ranges::min(attempts.last(kSlowAttempts));
  return quickest <= kCutHold ? kCutHold : std::min(2 * quickest, kCallDeadline - kWayBack);
}

// The first cut never makes writes wait for memory, as a burst of them may be over by the next.
// Later ones do, or a store that is overwritten faster than its disk writes could never be saved.
Duration patience_after(uint32_t cuts_lost) {
  return cuts_lost == 0 ? Duration{} : doubled(2 * kCallDeadline, cuts_lost - 1, kExpectedBack);
}

}  // namespace

void refuse_if_closed(const Outcome& outcome) {
  if (outcome.status != Status::kClosed) return;
  throw SnapshotError("the job closed before the snapshot was complete; wait for it before close");
}

// Checking an attempt that was never made drops the earlier ones.
void StoreCut::drop_attempts() {
  ++attempt_;
  ask_all(Op::kCheckCut);
}

StoreCut::~StoreCut() {
  if (attempt_ == 0) return;
  try {
    drop_attempts();
  } catch (const std::exception&) {
    return;  // The primaries drop a cut that nobody asks about.
  }
}

void StoreCut::release(std::span<const RangeId> ranges) {
  std::vector<Call> calls;
  for (const RangeId range : ranges) {
    calls.push_back(
        {.op = Op::kCheckCut, .key = name_, .argument = attempt_ + 1, .target = range.value});
  }
  std::vector<Outcome> outcomes(calls.size());
  if (!calls.empty()) endpoint_.run(calls, outcomes);
}

std::vector<Outcome> StoreCut::ask_all(Op op, const std::function<Value(uint32_t)>& value_for) {
  std::vector<Call> calls;
  calls.reserve(versions_.size());
  for (uint32_t range = 0; range < versions_.size(); ++range) {
    calls.push_back({.op = op, .key = name_, .argument = attempt_, .target = range});
    if (value_for) calls.back().value = value_for(range);
  }
  std::vector<Outcome> outcomes(calls.size());
  endpoint_.run(calls, outcomes);
  for (const Outcome& outcome : outcomes) refuse_if_closed(outcome);
  return outcomes;
}

// Holds no writes. So a range that is down delays only the snapshot, and every link that the next
// attempt needs is open before it begins.
void StoreCut::await_every_range(Duration patience) {
  std::vector<bool> answered(versions_.size());
  for (Retrier retrier(patience);; std::this_thread::sleep_for(retrier.rest())) {
    if (on_step_) on_step_();
    const std::vector<Outcome> outcomes = ask_all(Op::kCheckCut);
    for (size_t range = 0; range < outcomes.size(); ++range) {
      if (outcomes[range].status != Status::kUnavailable) answered[range] = true;
    }
    const auto missing = std::find(answered.begin(), answered.end(), false);
    if (missing == answered.end()) return;
    if (retrier.exhausted()) {
      throw unavailable_range({static_cast<uint32_t>(missing - answered.begin())});
    }
  }
}

StoreCut::Attempt StoreCut::attempt(const CutTerms& terms) {
  ++attempt_;
  const std::vector<Outcome> taken =
      ask_all(Op::kCut, [&](uint32_t) { return encode_value(terms); });
  std::ranges::transform(taken, versions_.begin(), &Outcome::version);
  const std::vector<Outcome> checked =
      ask_all(Op::kCheckCut, [&](uint32_t range) { return encode_value(mark_of(taken[range])); });
  std::ranges::transform(taken, owners_.begin(), &Outcome::value);
  if (std::ranges::count(taken, Status::kFull, &Outcome::status) > 0) return Attempt::kCrowdedOut;
  const auto is_unchanged = [](const Outcome& first, const Outcome& second) {
    return first.status == Status::kOk && second.status == Status::kOk &&
           first.version == second.version;
  };
  return std::ranges::equal(taken, checked, is_unchanged) ? Attempt::kTaken : Attempt::kFailed;
}

// Saves that each kept the cuts of some ranges would shut each other out, as would those that
// always tried together.
void StoreCut::make_way(uint32_t turns_missed) {
  drop_attempts();
  const Duration most = doubled(kFirstRestInQueue, turns_missed, kLongestRestOfCut);
  const auto spread = static_cast<uint64_t>(most.count() / 2);
  std::this_thread::sleep_for(most -
                              Duration(hash_of(encode(std::pair(name_, attempt_))) % spread));
}

void StoreCut::take(Duration patience, uint32_t cuts_lost) {
  std::vector<Duration> failed;
  uint32_t turns_missed = 0;
  for (Retrier retrier(patience); !retrier.exhausted();) {
    await_every_range(patience);
    const auto began = Retrier::Clock::now();
    const Attempt end =
        attempt({hold_after(failed), patience_after(cuts_lost), kind_of_save(name_)});
    if (end == Attempt::kTaken) return;
    if (end == Attempt::kCrowdedOut) {
      make_way(turns_missed++);
      retrier.renew();
      continue;
    }
    const auto took = std::chrono::duration_cast<Duration>(Retrier::Clock::now() - began);
    failed.push_back(took);
    std::this_thread::sleep_for(std::min(kRestPerHold * took, kLongestRestOfCut));
  }
  throw SnapshotError(
      fmt::format("the ranges did not all answer at one instant in {} attempts, as the job is "
                  "overloaded or its "
                  "ranks keep failing; see `holdfast status`",
                  failed.size()));
}

}  // namespace holdfast::core
