#include "testing/sim/load/flood.h"

namespace holdfast::sim {
namespace {

// A real caller blocks in submit, so it cannot gather calls without limit either.
constexpr uint32_t kMostOut = 131'072;

uint64_t& count_of(Status status, Tally& tally) {
  if (status == Status::kUnavailable) return tally.unavailable;
  if (status == Status::kUnknown) return tally.unknown;
  if (status == Status::kFull) return tally.full;
  return status == Status::kClosed ? tally.died : tally.done;
}

}  // namespace

Flood::Flood(Cluster& cluster, Ranks senders, MakeCall make_call, uint64_t seed)
    : cluster_(cluster),
      senders_(std::move(senders)),
      make_call_(std::move(make_call)),
      dice_(seed),
      out_(cluster.layout().size()) {}

void Flood::from_each(uint64_t calls, bool again) {
  for (const Rank rank : senders_) {
    for (uint64_t made = 0; made < calls; ++made) call_from(rank, again);
  }
}

void Flood::pour(double calls_per_second) {
  rate_ = calls_per_second;
  if (!scheduled_) wake();
}

void Flood::wake() {
  scheduled_ = !stopped_ && rate_ > 0;
  if (!scheduled_) return;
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
    ++count_of(outcome ? outcome->status : Status::kClosed, tally_);
    if (again) call_from(rank, true);
  });
}

}  // namespace holdfast::sim
