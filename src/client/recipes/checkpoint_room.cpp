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

// Nothing if no rank answers. It does not wait long for one that is paused.
std::optional<uint64_t> least_free_memory(Client& client, const Crew& crew) {
  std::vector<Call> calls;
  const uint64_t wanted = std::min(crew.size(), kRanksAskedForRoom);
  for (Rank rank; rank.value < crew.size() && calls.size() < wanted; rank = rank.next()) {
    if (rank.value < calls.size() * crew.size() / wanted || !crew.is_up(rank)) continue;
    calls.push_back({.op = Op::kStats, .target = rank.value});
  }
  std::optional<uint64_t> least;
  size_t awaited = calls.size();
  const auto flight = client.begin_flight();
  if (awaited > 0) flight->start(0, std::move(calls));
  const Time began = client.now();
  while (awaited > 0 && client.now() - began < (least ? kCallDeadline / 8 : kCallDeadline)) {
    for (const auto& [index, outcome] : flight->collect(kHeartbeatPeriod)) {
      --awaited;
      const std::optional<Stats> stats = decode_value<Stats>(outcome.value);
      if (!stats) continue;
      const uint64_t limit = for_user_data(stats->memory_budget);
      least = std::min(least.value_or(limit), limit - std::min(limit, stats->live_bytes));
    }
  }
  return least;
}

}  // namespace

bool has_room_to_run_ahead(Client& client, const CheckpointRecord& record, uint32_t keep,
                           uint64_t part_bytes) {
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
  const uint64_t on_each_rank =
      std::max(memory / std::max(crew->ranks_up(), 1U),
               crew->price_for(std::min(step, ArrayHead::kMostInlineBytes)).on_each);
  for (const Time deadline = client.now() + client.patience();; client.sleep(kHeartbeatPeriod)) {
    if (const auto free = least_free_memory(client, *client.crew())) {
      return *free / saves >= on_each_rank;
    }
    if (client.now() >= deadline) throw CallFailed({Status::kUnavailable});
  }
}

}  // namespace holdfast::core
