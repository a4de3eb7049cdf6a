#include "testing/sim/load/block_load.h"

#include <fmt/format.h>

#include "testing/sim/describe.h"

namespace holdfast::sim {
namespace {

constexpr Span kBlockRetryPause = 10ms;
constexpr Span kLongestBlockWait = 2min;

}  // namespace

BlockLoad::BlockLoad(Cluster& cluster, Clients& clients, harness::History& history,
                     const Stock& stock, IsExcused is_excused, uint64_t seed,
                     uint32_t checked_share)
    : cluster_(cluster),
      clients_(clients),
      history_(history),
      stock_(stock),
      is_excused_(std::move(is_excused)),
      checked_share_(checked_share),
      dice_(seed),
      flood_(
          cluster, first_ranks(cluster.layout().size()),
          [this](Process& process, const Answer& counted) {
            const uint64_t block = 1 + dice_.next() % stock_.blocks();
            const Call put = overwrite(block);
            const Call call = dice_.chance(0.5) ? put : Call{Op::kGet, put.key};
            ++unanswered_;
            call_until_served(process, block, call, cluster_.now(), counted);
          },
          dice_.next()) {}

Call BlockLoad::overwrite(uint64_t block) {
  Call put = stock_.put_of(block);
  put.value = Value::hollow(fmt::format("put {}", ++puts_), put.value.size());
  put.value.set_digest(put.value.checksum());
  return put;
}

void BlockLoad::burst(uint32_t blocks) {
  bursts_.push_back({cluster_.now(), cluster_.now()});
  for (const Rank rank : first_ranks(cluster_.layout().size())) {
    Process& process = cluster_.process(rank);
    if (process.live()) continue_burst(process, bursts_.size() - 1, blocks);
  }
}

void BlockLoad::continue_burst(Process& process, size_t burst, uint32_t blocks_left) {
  if (blocks_left == 0) return;
  const uint64_t block = 1 + puts_ % stock_.blocks();
  const Call put = overwrite(block);
  const Answer served = [=, this, &process](const std::optional<Outcome>& outcome) {
    if (!outcome || outcome->status != Status::kOk) return;
    bursts_[burst].bytes += put.value.size();
    bursts_[burst].blocks += put.value.is_block() ? 1 : 0;
    if (!is_excused_(process.rank(), bursts_[burst].began)) bursts_[burst].ended = cluster_.now();
    continue_burst(process, burst, blocks_left - 1);
  };
  ++unanswered_;
  call_until_served(process, block, put, cluster_.now(), served);
}

void BlockLoad::call_until_served(Process& process, uint64_t block, const Call& call, Instant began,
                                  const Answer& served) {
  Answer answer = [=, this, &process](std::optional<Outcome> outcome) {
    const Span waited = cluster_.now() - began;
    const bool counts = outcome && !is_excused_(process.rank(), began);
    // A rank that is cut off for good gives up.
    if (outcome && outcome->status != Status::kOk && (counts || waited <= kLongestBlockWait)) {
      if (outcome->is_lost || outcome->status == Status::kNotFound || waited > kLongestBlockWait) {
        throw Violation("usable", fmt::format("{} gives {} after {:.1f} s", describe(call),
                                              describe(*outcome), seconds_of(waited)));
      }
      if (counts) ++experience_.errors;
      return cluster_.agenda().after(kBlockRetryPause, [=, this, &process] {
        call_until_served(process, block, call, began, served);
      });
    }
    if (counts) {
      ++experience_.calls;
      experience_.latencies.add(waited);
      experience_.stall = std::max(experience_.stall, waited);
    }
    --unanswered_;
    served(std::move(outcome));
  };
  if (block % checked_share_ != 0) return process.call(call, std::move(answer));
  if (!history_.has_key(call.key)) {
    history_.end(history_.begin(process.member(), stock_.put_of(block), Time{}),
                 {.status = Status::kOk, .version = make_version(Stock::kGeneration, block)},
                 Time{});
  }
  clients_.call(process, call, std::move(answer));
}

}  // namespace holdfast::sim
