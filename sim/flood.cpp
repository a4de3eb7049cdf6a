#include "sim/flood.h"

namespace holdfast::sim {
namespace {

// A real caller blocks in submit, so it cannot gather calls without limit either.
constexpr uint32_t kMostOut = 131'072;

}  // namespace

Flood::Flood(Cluster& cluster, Ranks senders, MakeCall make_call, uint64_t seed)
    : cluster_(cluster),
      senders_(std::move(senders)),
      make_call_(std::move(make_call)),
      dice_(seed),
      out_(cluster.layout().size()) {}

void Flood::burst(uint64_t calls) {
  for (const Rank rank : senders_) {
    for (uint64_t made = 0; made < calls; ++made) call_from(rank, false);
  }
}

void Flood::keep_out(uint64_t calls) {
  for (const Rank rank : senders_) {
    for (uint64_t made = 0; made < calls; ++made) call_from(rank, true);
  }
}

void Flood::pour(double calls_per_second) {
  rate_ = calls_per_second;
  wake();
}

void Flood::wake() {
  if (stopped_) return;
  const Rank rank = dice_.pick(senders_);
  if (out_[rank.value] < kMostOut) {
    call_from(rank, false);
  } else {
    ++tally_.skipped;
  }
  cluster_.agenda().wake_at(cluster_.now() + dice_.gap(rate_), *this);
}

void Flood::call_from(Rank rank, bool again) {
  Process& process = cluster_.process(rank);
  if (stopped_ || !process.running()) return;
  ++tally_.offered;
  ++out_[rank.value];
  make_call_(process, [this, rank, again](const std::optional<Outcome>& outcome) {
    --out_[rank.value];
    count(outcome);
    if (again) call_from(rank, true);
  });
}

void Flood::count(const std::optional<Outcome>& outcome) {
  switch (outcome ? outcome->status : Status::kClosed) {
    case Status::kUnavailable:
      ++tally_.unavailable;
      return;
    case Status::kUnknown:
      ++tally_.unknown;
      return;
    case Status::kFull:
      ++tally_.full;
      return;
    case Status::kClosed:
      ++tally_.died;
      return;
    default:
      ++tally_.done;
  }
}

}  // namespace holdfast::sim
