#include "client/recipes/checkpoint_room.h"

#include <algorithm>

#include "client/recipes/array_head.h"
#include "protocol/flow/timing.h"
#include "protocol/kademlia/capacity.h"
#include "wire/codec.h"
#include "wire/stats.h"

namespace holdfast::core {
namespace {

// Keys are spread by their hash, so a few ranks stand for all.
constexpr uint32_t kRanksAskedForRoom = 16;
// Until a step is whole, the parts that are missing may be much larger than those that were put.
// That matters only beyond `keep` + 1 saves, as the store must hold so many in any case.
constexpr uint64_t kUnknownSizeFactor = 8;

// The least that any rank has free.
struct FreeRoom {
  uint64_t memory = UINT64_MAX;
  uint64_t within_limits = UINT64_MAX;  // In the ranges that it leads.

  void note(const Stats& stats, std::string_view key) {
    constexpr uint64_t kWhole = 1'000'000;
    const uint64_t budget = for_user_data(stats.memory_budget);
    memory = std::min(memory, budget - std::min(budget, stats.live_bytes));
    for (const LimitUse& limit : stats.limits) {
      if (!key.starts_with(limit.prefix)) continue;
      const uint64_t free_ppm = kWhole - std::min<uint64_t>(kWhole, limit.fullest_ppm);
      within_limits = std::min(within_limits, limit.allowed_bytes * free_ppm / kWhole);
    }
  }
};

// Nothing if no rank answers. It does not wait long for one that is paused.
std::optional<FreeRoom> free_room_for(std::string_view key, Client& client, const Crew& crew) {
  std::vector<Call> calls;
  const uint64_t wanted = std::min(crew.size(), kRanksAskedForRoom);
  for (Rank rank; rank.value < crew.size() && calls.size() < wanted; rank = rank.next()) {
    if (rank.value < calls.size() * crew.size() / wanted || !crew.is_up(rank)) continue;
    calls.push_back({.op = Op::kStats, .target = rank.value});
  }
  std::optional<FreeRoom> least;
  size_t awaited = calls.size();
  const auto flight = client.begin_flight();
  if (awaited > 0) flight->start(0, std::move(calls));
  const Time began = client.now();
  while (awaited > 0 && client.now() - began < (least ? kCallDeadline / 8 : kCallDeadline)) {
    for (const auto& [index, outcome] : flight->collect(kHeartbeatPeriod)) {
      --awaited;
      const std::optional<Stats> stats = decode_value<Stats>(outcome.value);
      if (!stats) continue;
      if (!least) least.emplace();
      least->note(*stats, key);
    }
  }
  return least;
}

}  // namespace

bool has_room_to_run_ahead(const CheckpointSeries& series, const CheckpointRecord& record,
                           uint32_t keep, uint64_t part_bytes) {
  Client& client = series.client();
  const SavedStep* last = record.newest_whole();
  const uint64_t known = last != nullptr ? last->bytes : 0;
  const uint64_t saves = 1 + std::ranges::count_if(record.steps, &SavedStep::is_unfinished);
  const uint64_t step = std::max(known, (part_bytes + 1024) * record.parts) *
                        (known == 0 && saves > keep + 1 ? kUnknownSizeFactor : 1);
  const CrewPtr crew = client.crew();
  // Its parts are priced as this one, or as their mean if that is smaller: small values cost more.
  const uint64_t value =
      std::clamp<uint64_t>(std::min(part_bytes, known > 0 ? known / record.parts : part_bytes), 1,
                           ArrayHead::kChunkBytes);
  const uint64_t memory = (step + value / 2) / value * crew->price_for(value).total();
  // A small step is not spread evenly: one rank may get its largest value, or all of it.
  const uint64_t mean = memory / std::max(crew->ranks_up(), 1U);
  const Price lump = crew->price_for(std::min(step, ArrayHead::kMostInlineBytes));
  for (const Time deadline = client.now() + client.patience();; client.sleep(kHeartbeatPeriod)) {
    if (const auto free = free_room_for(series.name(), client, *client.crew())) {
      // A limit charges all copies of a value to its one range.
      return free->memory / saves >= std::max(mean, lump.on_each) &&
             free->within_limits / saves >= std::max(mean, lump.total());
    }
    if (client.now() >= deadline) throw CallFailed({Status::kUnavailable});
  }
}

}  // namespace holdfast::core
