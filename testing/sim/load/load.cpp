#include "testing/sim/load/load.h"

#include "protocol/storage/table.h"

namespace holdfast::sim {
namespace {

constexpr uint64_t kKeysPerRank = 16;
constexpr uint64_t kOneKeyCheckedIn = 16;
constexpr Span kPrompt = 100ms;
constexpr Span kLoadPollInterval = 10ms;
// Longer than any call, so that none which began before it can still turn out badly.
constexpr Span kProofOfCalm = 3s;

}  // namespace

harness::WorkloadOptions Load::workload_for(const Layout& layout, std::string prefix) {
  return {.prefix = std::move(prefix), .keys = layout.size() * kKeysPerRank, .skew = 0};
}

Load::Load(Cluster& cluster, Clients& clients, uint64_t seed, std::string prefix)
    : cluster_(cluster),
      clients_(clients),
      flood_(cluster, first_ranks(cluster.layout().size()), std::bind_front(&Load::make_call, this),
             seed),
      workload_(workload_for(cluster.layout(), std::move(prefix)), seed, 0),
      excused_(cluster.layout().size()),
      failing_since_(cluster.layout().size(), Instant::max()) {}

std::optional<Span> Load::await_calm(Instant since, Span limit) {
  const auto is_healthy = [this](Rank rank) { return !is_excused(rank); };
  Instant troubled = since;
  do {
    cluster_.agenda().run_for(kLoadPollInterval);
    const bool suspended = std::ranges::any_of(cluster_.view().suspended(), is_healthy);
    troubled = std::max(troubled, suspended ? cluster_.now() : last_troubled_);
    if (troubled > since + limit) return std::nullopt;
  } while (cluster_.now() < troubled + kProofOfCalm);
  return troubled - since;
}

void Load::make_call(Process& process, Answer counted) {
  Call call = workload_.next();
  const RangeId range = cluster_.layout().range_of(call.key);
  Answer answer = [this, range, rank = process.rank(), began = cluster_.now(),
                   counted = std::move(counted)](auto outcome) {
    counted(outcome);
    if (outcome && !is_excused(rank)) on_answer(range, began, *outcome);
  };
  if (position_of(call.key) % kOneKeyCheckedIn == 0) {
    clients_.call(process, std::move(call), std::move(answer));
  } else {
    process.call(std::move(call), std::move(answer));
  }
}

void Load::retry_failing(absl::FunctionRef<std::string(RangeId)> key_in) {
  const uint32_t size = cluster_.layout().size();
  for (RangeId range; range.value < size; range = range.next()) {
    if (failing_since_[range.value] == Instant::max()) continue;
    Rank caller{retries_++ % size};
    for (uint32_t tries = 1; tries < size && is_excused(caller); ++tries) {
      caller = {retries_++ % size};
    }
    if (is_excused(caller)) continue;
    cluster_.process(caller).call({Op::kGet, key_in(range)},
                                  [this, range, began = cluster_.now()](auto outcome) {
                                    if (outcome) on_answer(range, began, *outcome);
                                  });
  }
}

void Load::on_answer(RangeId range, Instant began, const Outcome& outcome) {
  ++experience_.calls;
  experience_.latencies.add(cluster_.now() - began);
  Instant& since = failing_since_[range.value];
  since = std::min(since, began);
  experience_.stall = std::max(experience_.stall, cluster_.now() - since);
  latest_.first = std::max(latest_.first, cluster_.now() - since);
  const bool failed = outcome.status == Status::kUnavailable || outcome.status == Status::kUnknown;
  if (failed || cluster_.now() - began > kPrompt) last_troubled_ = std::max(last_troubled_, began);
  if (failed) {
    ++experience_.errors;
    ++latest_.second;
  } else {
    since = Instant::max();
  }
}

}  // namespace holdfast::sim
