#include <gtest/gtest.h>

#include "jobs.h"
#include "mesh.h"

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

std::vector<Rank> ranks_of_random_nodes(const Layout& layout, uint32_t count) {
  std::mt19937 random(count);
  std::vector<Rank> ranks;
  for (const NodeId node : random_nodes(layout, count, random)) {
    std::ranges::copy(layout.ranks_of(node), std::back_inserter(ranks));
  }
  return ranks;
}

// Returns the mean number of messages in a lookup.
uint64_t expect_true_closest(const Layout& layout, Mesh& mesh,
                             absl::FunctionRef<bool(Rank)> alive) {
  constexpr int kLookups = 200;
  const std::vector<Rank> origins = by_distance(layout, {}, alive);
  const uint64_t before = mesh.messages();
  std::mt19937_64 random(1);
  for (int i = 0; i < kLookups; ++i) {
    const KademliaId target{random()};
    std::vector<Rank> closest = by_distance(layout, target, alive);
    closest.resize(Lookup::kResults);
    EXPECT_EQ(mesh.lookup(origins[random() % origins.size()], target), closest);
  }
  return (mesh.messages() - before) / kLookups;
}

// Buckets that lack a spare although their population could give them one.
size_t short_buckets(const Layout& layout, Mesh& mesh) {
  const auto up = [&](Rank rank) { return mesh.is_up(rank); };
  size_t count = 0;
  for (const Rank rank : by_distance(layout, {}, up)) {
    const Buckets& buckets = mesh[rank].buckets();
    for (uint32_t bucket = 0; bucket < buckets.count(); ++bucket) {
      const auto alive = std::ranges::count_if(buckets.contacts(bucket), up);
      if (alive >= 2 || buckets.contacts(bucket).empty()) continue;
      count += std::ranges::count_if(buckets.population(bucket), up) > alive ? 1 : 0;
    }
  }
  return count;
}

class LookupWithBudget : public testing::TestWithParam<uint32_t> {
 protected:
  Layout layout{uniform_sites(250, 4, 16), 0};
  Mesh mesh{layout, {GetParam()}};
};

TEST_P(LookupWithBudget, FindsTheTrueClosestBeforeAndAfterFailures) {
  const auto up = [&](Rank rank) { return mesh.is_up(rank); };
  fmt::print("messages in a lookup: {}\n", expect_true_closest(layout, mesh, up));
  mesh.set_up(mesh.ranks_in({2}), false);
  expect_true_closest(layout, mesh, up);
  mesh.set_up(ranks_of_random_nodes(layout, 100), false);
  mesh.run(10s);
  expect_true_closest(layout, mesh, up);
}

TEST_P(LookupWithBudget, DoesNotCountSilentRanksAsTheClosest) {
  for (const Rank rank : mesh.ranks_in({2})) mesh.silence(rank);
  expect_true_closest(layout, mesh, [&](Rank rank) { return layout.domain_of(rank).value != 2; });
}

TEST_P(LookupWithBudget, FindsARankThatMissedItsFirstQuestion) {
  const KademliaId target = layout.id_of(Rank{7});
  std::vector<Rank> found;
  mesh.silence({7});
  mesh[{0}].lookup(target, [&](std::vector<Rank> ranks) { found = std::move(ranks); });
  mesh.wake({0});
  mesh.run(50ms);
  mesh.silence({7}, false);
  mesh.run(1s);
  std::vector<Rank> closest = by_distance(layout, target, everyone);
  closest.resize(Lookup::kResults);
  EXPECT_EQ(found, closest);
}

TEST_P(LookupWithBudget, RefillsBucketsAndThenFallsSilent) {
  std::vector<std::vector<Rank>> at_launch;
  for (const Rank rank : layout.by_id()) at_launch.push_back(mesh[rank].neighbours());
  mesh.run(1s);
  EXPECT_EQ(mesh.messages(), 0);

  const std::vector<Rank> lost = ranks_of_random_nodes(layout, 100);
  mesh.set_up(lost, false);
  const size_t emptied = short_buckets(layout, mesh);
  EXPECT_GT(emptied, 500);
  mesh.run(10s);
  fmt::print("{} short buckets refilled with {} messages\n", emptied, mesh.messages());
  EXPECT_EQ(short_buckets(layout, mesh), 0);
  const uint64_t messages = mesh.messages();
  mesh.run(10s);
  EXPECT_EQ(mesh.messages(), messages);

  mesh.set_up(lost, true);
  for (const Rank rank : layout.by_id()) {
    EXPECT_EQ(mesh[rank].neighbours(), at_launch[layout.place_of(rank)]);
  }
}

TEST_P(LookupWithBudget, RefillsAgainIfNobodyAnswered) {
  const Rank asker{0};
  const auto contacts = mesh[asker].buckets().contacts(
      mesh[asker].buckets().index_of(by_distance(layout, layout.id_of(asker), everyone).back()));
  const auto up = [&](Rank rank) { return mesh.is_up(rank); };
  mesh.run(1s);
  mesh.set_up({contacts.begin(), contacts.end()}, false);
  for (const Rank rank : layout.by_id()) mesh.silence(rank, rank != asker);
  mesh.run(20s);
  EXPECT_EQ(std::ranges::count_if(contacts, up), 0);
  for (const Rank rank : layout.by_id()) mesh.silence(rank, !up(rank));
  mesh.run(40s);
  EXPECT_EQ(std::ranges::count_if(contacts, up), Buckets::kContacts - 1);
}

INSTANTIATE_TEST_SUITE_P(Lookup, LookupWithBudget, testing::Values(8, 80, 384),
                         testing::PrintToStringParamName());

TEST(Refill, IsNoStormAtTidewatersSize) {
  const Layout layout(uniform_sites(2000, 8, 64), 0);
  for (const bool chassis : {true, false}) {
    Mesh mesh(layout, {384});
    mesh.run(1ms);
    mesh.set_up(chassis ? mesh.ranks_in({7}) : ranks_of_random_nodes(layout, 100), false);
    const size_t emptied = short_buckets(layout, mesh);
    mesh.run(3s);
    fmt::print("{}: {} short buckets, {} messages\n", chassis ? "a chassis" : "5% of nodes",
               emptied, mesh.messages());
    EXPECT_EQ(short_buckets(layout, mesh), 0);
    EXPECT_LT(mesh.messages(), 2 * layout.size());
  }
}

TEST(Lookup, IgnoresRanksThatDoNotExistAndBoundsItsSearches) {
  const Layout layout(uniform_sites(16, 2, 4), 0);
  Mesh mesh(layout, {8});
  Router& router = mesh[{0}];
  std::vector<size_t> found;
  for (size_t i = 0; i <= Router::kMaxLookups; ++i) {
    router.lookup({i << 56},
                  [&](const std::vector<Rank>& ranks) { found.push_back(ranks.size()); });
  }
  EXPECT_EQ(found, std::vector<size_t>{0});
  router.on_message({1}, FoundNodes{1, {{32}, {UINT32_MAX}}});
  router.on_message({32}, FindNode{});
  mesh.run(1s);
  EXPECT_EQ(std::ranges::count(found, Lookup::kResults), Router::kMaxLookups);
}

}  // namespace
}  // namespace holdfast::core
