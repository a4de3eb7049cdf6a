#include <fmt/format.h>

#include "protocol/peer/peer.h"
#include "tests/support/test_job.h"

namespace holdfast::core {
namespace {

// A walk that asks no member has read the primary's board, and those of the other nodes' holders.
TEST(NodeBoards, AGetIsAnsweredFromTheMemoryOfTheHoldersOnEachNode) {
  const TestJob job(6);
  Ranks ranks = job.open([](RankConfig& config) {
    config.site = {fmt::format("node{}", config.rank / 2)};
    config.settings.link_budget = kReservedLinks + 4;  // With hops, gets walk at any rate.
  });
  const Rank primary{0};
  LocalRank& reader = *ranks[1];
  const auto walks_by_boards = [&] {
    Stats stats;
    reader.inspect([&](const Peer& peer) { stats = peer.stats(); });
    auto walks = static_cast<int64_t>(stats.walks);
    for (const auto& [name, count] : stats.events) {
      if (name == "walk_asked_member") walks -= static_cast<int64_t>(count);
    }
    return walks;
  };
  for (int turn = 0; walks_by_boards() < 20; ++turn) {
    const std::string key = fmt::format("key/{}", turn);
    if (reader.layout()->range_of(key).value != primary.value) continue;
    ASSERT_TRUE(stores(reader, key, std::to_string(turn)));
    ASSERT_EQ(fetch(reader, key), std::to_string(turn));
  }
  close_all(ranks);
}

}  // namespace
}  // namespace holdfast::core
