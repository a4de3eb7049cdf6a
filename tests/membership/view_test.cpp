#include "protocol/membership/view/view.h"

#include <gmock/gmock.h>

#include <bit>
#include <random>
#include <set>

#include "joins.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

ViewPtr launch(uint32_t nodes, uint32_t ranks_per_node, uint32_t nodes_per_domain) {
  auto layout = std::make_shared<Layout>(uniform_sites(nodes, ranks_per_node, nodes_per_domain), 0);
  return View::launch(layout, std::vector<Address>(layout->size()));
}

std::vector<Member> holders_up(const View& view, RangeId range) {
  std::vector<Member> up;
  std::ranges::copy_if(view.range(range).holders, std::back_inserter(up),
                       [&](Member who) { return view.is_up(who); });
  return up;
}

bool naively_meets_floor(const View& view, std::span<const Member> holders) {
  std::set<NodeId> nodes;
  std::set<DomainId> domains;
  for (const Member who : holders) {
    nodes.insert(view.layout().node_of(who.rank));
    domains.insert(view.layout().domain_of(who.rank));
  }
  return nodes.size() >= view.floor().nodes && domains.size() >= view.floor().domains;
}

Change random_change(const View& view, std::minstd_rand& random) {
  const auto any = [&] { return static_cast<uint32_t>(random() % view.layout().size()); };
  const auto member = [&] { return random() % 8 == 0 ? Member{{any()}} : view.member({any()}); };
  Change change;
  while (random() % 2 == 0) change.silent.push_back(member());
  while (random() % 6 == 0) change.dead.push_back(member());
  while (random() % 5 != 0) change.resumed.push_back(member());
  while (random() % 8 == 0) {
    change = restarts({claim_on(view, member(), 1 + any())}, change);
    if (random() % 4 == 0) change.dead.pop_back();
  }
  while (random() % 4 != 0) {
    Promotion promotion{{any()}};
    promotion.generation = view.range(promotion.range).generation;
    for (uint32_t count = random() % 7; count > 0; --count) promotion.holders.push_back(member());
    change.promotions.push_back(promotion);
  }
  if (random() % 100 == 0) change.recoveries.push_back({{{any()}, {any()}}, random() % 2 == 0});
  return change;
}

// The rule that a range breaks on its way from one view to the next, if any.
std::string broken_rule(const View& before, const Change& change, const View& view, RangeId range) {
  const RangeState& old = before.range(range);
  const RangeState& now = view.range(range);
  const std::vector<Member> up = holders_up(view, range);
  if (!naively_meets_floor(view, now.holders)) return "the list meets the floor";
  const bool changed = now.holders != old.holders || up != holders_up(before, range);
  if (now.generation < (changed ? old.generation.next() : old.generation)) {
    return "the generation rises with every change";
  }
  if (now.born != old.born) return {};
  if (view.serves(range) != (!up.empty() && naively_meets_floor(view, up))) {
    return "a range serves if it can";
  }
  const auto is_new = [&](Member who) { return std::ranges::count(old.holders, who) == 0; };
  const bool promoted = std::ranges::count(change.promotions, range, &Promotion::range) > 0;
  return !promoted && std::ranges::any_of(now.holders, is_new) ? "only promotion adds holders" : "";
}

TEST(View, KeepsTheRulesThatReplicationRestsOn) {
  for (uint32_t seed = 1; seed <= 60; ++seed) {
    std::minstd_rand random(seed);
    ViewPtr view = launch(3 + seed % 8, 1 + seed % 2, seed % 4);
    for (int step = 0; step < 300; ++step) {
      const Change change = random_change(*view, random);
      const ViewPtr before = std::exchange(view, View::advance(view, change));
      for (uint32_t index = 0; index < view->layout().size(); ++index) {
        ASSERT_NE(view->is_up(Rank{index}),
                  std::ranges::binary_search(view->suspended(), Rank{index}));
        ASSERT_EQ(broken_rule(*before, change, *view, {index}), "") << "seed " << seed;
      }
    }
  }
}

TEST(View, APromotionLapsesIfTheSameChangeMovesAHolder) {
  const ViewPtr view = launch(16, 1, 4);
  const Members holders = view->range({0}).holders;
  const Promotion promotion{{0}, {1}, {{{5}}, {{9}}, {{14}}}};
  const ViewPtr next = View::advance(view, {.silent = {holders[3]}, .promotions = {promotion}});
  EXPECT_THAT(next->range({0}).holders, testing::ElementsAre(holders[0], holders[1], holders[2]));
}

TEST(View, ARefusedPromotionStillEndsTheGeneration) {
  const ViewPtr view = launch(16, 1, 4);
  const ViewPtr next = View::advance(view, {.promotions = {{{0}, {1}, {{{0}}, {{5}}}}}});
  EXPECT_EQ(next->range({0}).holders, view->range({0}).holders);
  EXPECT_EQ(next->range({0}).generation, Generation{2});
}

TEST(View, ARestartWaitsWhileTheOnlyOtherCopyIsBeingCopied) {
  const ViewPtr view = launch(16, 1, 4);
  const Members holders = view->range({0}).holders;
  const ViewPtr one_up = View::advance(view, {.silent = {holders.begin() + 1, holders.end()}});
  Join claim = claim_on(*one_up, holders[1], 1);
  EXPECT_EQ(one_up->admission_of(claim), Admission::kSpareCopy);
  const ViewPtr two_up = View::advance(one_up, {.resumed = {holders.begin() + 2, holders.end()}});
  EXPECT_EQ(two_up->admission_of(claim), Admission::kAllowed);
  claim.exited = true;
  EXPECT_EQ(one_up->admission_of(claim), Admission::kAllowed);
}

TEST(View, AFillThatWasPlannedBeforeALeaverRestartedDoesNotEndBelowTheFloor) {
  ViewImage image = launch(5, 1, 1)->image();
  for (const size_t rank : {2, 3, 4}) image.ranks[rank].departure = Departure::kConfirmed;
  image.ranges[0].holders = {{{0}}};
  image.ranges[0].fillers = {{{{1}}, 10}};
  image.ranges[0].reserves = {{{{2}}, kWholeLog, 12}};
  const ViewPtr view = View::advance(View::from_image(image), {.exited = {{{4}}}});
  const Change end_of_fill{
      .promotions = {{.generation = view->range({0}).generation, .holders = {{{0}}, {{1}}}}}};
  EXPECT_FALSE(View::advance(view, end_of_fill)->range({0}).counts_on({{2}}));

  const ViewPtr restarted = View::advance(view, restarts({claim_on(*view, {{4}}, 1)}));
  ASSERT_TRUE(restarted->takes_roles({4}));
  EXPECT_TRUE(View::advance(restarted, end_of_fill)->range({0}).counts_on({{2}}));
}

TEST(View, OnlyRangesWhoseHoldersAreAllGoneAreLostOrReset) {
  const ViewPtr view = launch(16, 1, 4);
  const Members holders = view->range({0}).holders;
  const Change reset{.recoveries = {{.reset_lost = true}}};
  ViewPtr next =
      View::advance(view, {.silent = {holders[0]}, .exited = {holders.begin() + 1, holders.end()}});
  next = View::advance(next, reset);
  EXPECT_EQ(next->range({0}).holders, holders);

  // A refusal neither loses the range, nor lets a reset or a restart take its last copy.
  next = View::advance(View::advance(next, {.dead = {holders[0]}}), reset);
  Join claim = claim_on(*next, holders[0], 1);
  next = View::advance(next, restarts({claim}));
  EXPECT_FALSE(next->is_lost({0}));
  EXPECT_EQ(next->range({0}).holders, holders);
  EXPECT_EQ(next->admission_of(claim), Admission::kLastCopy);

  // The user's word holds until the rank comes back.
  const ViewPtr declared = View::advance(next, {.recoveries = {{{holders[0].rank}}}});
  EXPECT_TRUE(declared->is_lost({0}));
  EXPECT_FALSE(View::advance(declared, {.resumed = {holders[0]}})->is_gone(holders[0]));

  claim.exited = true;
  next = View::advance(next, restarts({claim}));
  EXPECT_TRUE(next->is_lost({0}));
  next = View::advance(next, reset);
  EXPECT_TRUE(next->serves({0}));
  EXPECT_EQ(next->range({0}).born, next->range({0}).generation);
}

// Views are given up only by a recovery that begins an era.
TEST(View, ANewEraRepeatsNoVersionOfViewsThatWereGivenUp) {
  const ViewPtr known = launch(16, 1, 4);
  const Members holders = known->range({0}).holders;
  const auto versions_after_pauses = [&](ViewPtr view, int pauses) {
    std::set<Version> versions;
    for (int count = 0; count < pauses; ++count) {
      for (Sequence sequence = 1; sequence < 20; ++sequence) {
        versions.insert(view->version_at(view->range({0}).generation, sequence));
      }
      view = View::advance(view, {.promotions = {{{0}, view->range({0}).generation}}});
    }
    return versions;
  };
  const std::set<Version> given_up = versions_after_pauses(known, 3000);
  for (const bool resets : {false, true}) {
    Change recovery{.recoveries = {{.reset_lost = true}}, .fork = Fork{known->epoch(), {1, 7}}};
    if (resets) recovery.exited = {holders.begin(), holders.end()};
    const std::set<Version> fresh = versions_after_pauses(View::advance(known, recovery), 100);
    EXPECT_TRUE(std::ranges::none_of(fresh, [&](Version each) { return given_up.contains(each); }));
    EXPECT_GT(*fresh.begin(), *versions_after_pauses(known, 1000).rbegin());
  }
}

TEST(View, AResetCostsOneGenerationOnceItHasReached1024) {
  for (const auto& [first, born] : {std::pair(1U, 1024U), std::pair(5000U, 5002U)}) {
    const ViewPtr view =
        View::launch(launch(16, 1, 4)->shared_layout(), std::vector<Address>(16), {first});
    const Members holders = view->range({0}).holders;
    const ViewPtr lost = View::advance(view, {.exited = {holders.begin(), holders.end()}});
    const ViewPtr reset = View::advance(lost, {.recoveries = {{.reset_lost = true}}});
    EXPECT_EQ(reset->range({0}).born, Generation{born});
  }
}

TEST(View, TheFloorRisesOverLostRanges) {
  ViewPtr view =
      View::advance(launch(9, 1, 0), {.recoveries = {{{{1}, {2}, {3}, {4}, {5}, {6}, {7}, {8}}}}});
  for (uint32_t rank = 1; rank < 9; ++rank) {
    Join join = claim_on(*view, {{rank}}, rank);
    if (rank > 2) join.site = {"spare"};
    view = View::advance(view, restarts({join}));
  }
  const Members wide{view->member({0}), view->member({1}), view->member({2})};
  for (RangeId id; id.value < 9; id = id.next()) {
    if (view->is_lost(id)) continue;
    view = View::advance(view, {.promotions = {{id, view->range(id).generation, wide}}});
  }
  EXPECT_EQ(View::advance(view, {.recoveries = {{.reset_lost = true}}})->floor(), (Floor{3, 2}));
}

TEST(View, ARestartThatLeavesOneDomainServesOnlyReadsUntilARecovery) {
  std::vector<Site> sites = uniform_sites(7, 1, 6);
  ViewPtr view = View::launch(std::make_shared<Layout>(sites, 4), std::vector<Address>(7));
  Join join = claim_on(*view, {{6}}, 1);
  join.site = {"spare", sites[0].domain};
  view = View::advance(view, restarts({join}));
  EXPECT_EQ(view->floor(), (Floor{3, 2}));
  for (RangeId id; id.value < 7; id = id.next()) {
    EXPECT_TRUE(view->serves(id));
    EXPECT_TRUE(view->is_below_floor(id));
  }
  view = View::advance(view, {.recoveries = {Recovery{}}});
  EXPECT_EQ(view->floor(), (Floor{3, 1}));
  for (RangeId id; id.value < 7; id = id.next()) {
    EXPECT_TRUE(view->serves(id));
    EXPECT_FALSE(view->is_below_floor(id));
  }
}

TEST(View, GrantsDrainsOnlyWhileEveryRangeCanHaveAllItsCopies) {
  ViewPtr view = launch(6, 4, 0);
  const auto node = [&](uint32_t index) {
    return Drain{{{{4 * index}}, {{4 * index + 1}}, {{4 * index + 2}}, {{4 * index + 3}}}};
  };
  view = View::advance(view, {.silent = {{{4}}}, .exited = {{{20}}, {{21}}, {{22}}}});
  ASSERT_EQ(view->layout().copies(), 4U);
  view = View::advance(view, {.drains = {node(1), node(2)}});
  EXPECT_TRUE(view->is_leaving({4}) && view->is_leaving({5}));
  EXPECT_FALSE(view->state({5}).finished);
  EXPECT_FALSE(view->is_leaving({8})) << "the last node takes no more than its own copies";
}

TEST(View, TheFloorRisesAgainOnceEveryListHas) {
  ViewPtr view = View::advance(launch(3, 1, 0), {.recoveries = {{{{1}, {2}}}}});
  EXPECT_EQ(view->floor(), (Floor{1, 1}));
  view = View::advance(view, restarts({claim_on(*view, {{1}}, 1), claim_on(*view, {{2}}, 2)}));
  for (uint32_t range = 0; range < 3; ++range) {
    EXPECT_EQ(view->floor(), (Floor{1, 1}));
    const Members all{view->member({0}), view->member({1}), view->member({2})};
    view = View::advance(view, {.promotions = {{{range}, view->range({range}).generation, all}}});
  }
  EXPECT_EQ(view->floor(), (Floor{3, 2}));
}

TEST(View, SharesSuccessorsAndChangesInPlaceWhenAlone) {
  ViewPtr view = launch(8, 1, 2);
  const Change change{.silent = {{{1}}}};
  EXPECT_EQ(View::advance(view, change), View::advance(view, change));
  EXPECT_TRUE(View::advance(view, {})->suspended().empty());
  EXPECT_EQ(view->epoch(), Epoch{0});
  const View* const address = view.get();
  EXPECT_EQ(View::advance(std::move(view), change).get(), address);
}

TEST(View, RanksRestartedOnOneSpareCountAsOneNode) {
  ViewPtr view = launch(9, 1, 3);
  Members members;
  for (const uint32_t rank : {0U, 3U, 6U}) {
    Join join = claim_on(*view, {{rank}}, 1);
    join.site = {"spare", rank == 3 ? "a domain given in error" : "chassis1"};
    view = View::advance(view, restarts({join}));
    members.push_back(view->member({rank}));
  }
  EXPECT_EQ(view->layout().node_count(), 7U);
  EXPECT_EQ(view->layout().id_of(Rank{3}), view->layout().at_launch().id_of(Rank{3}));
  EXPECT_FALSE(view->meets_floor(members));
  // Two more nodes, but of the spare's own domain.
  members.insert(members.end(), {view->member({4}), view->member({5})});
  EXPECT_FALSE(view->meets_floor(members));
  members.push_back(view->member({1}));
  EXPECT_TRUE(view->meets_floor(members));

  Join home = claim_on(*view, view->member({3}), 2);
  home.site = view->layout().sites()[3];
  EXPECT_THAT(View::advance(view, restarts({home}))->layout().moves(), testing::SizeIs(2));
}

// Six ranks on kernels 1, 2, 3, ..., or all on kernel 1.
ViewPtr launch_on_kernels(bool several) {
  std::vector<Kernel> kernels;
  for (uint32_t rank = 0; rank < 6; ++rank) kernels.push_back({several ? rank + 1 : 1});
  return View::launch(std::make_shared<Layout>(uniform_sites(6, 1, 0), 0), std::vector<Address>(6),
                      {1}, false, {}, kernels);
}

Join in_container(const View& view, uint32_t rank, Kernel kernel, bool named_by_user = false) {
  Join join = claim_on(view, {{rank}}, 1);
  join.site.node = "container" + std::to_string(rank);
  join.kernel = kernel;
  join.named_by_user = named_by_user;
  join.exited = true;
  return join;
}

TEST(View, RestartedContainersTakeTheNodeOfTheirMachine) {
  const ViewPtr old = View::from_image(launch_on_kernels(true)->image());
  const ViewPtr view = View::advance(
      old,
      restarts({in_container(*old, 0, {1}), in_container(*old, 1, {6}), in_container(*old, 2, {99}),
                in_container(*old, 3, {99}), in_container(*old, 4, {99}, true)}));
  std::vector<std::string> nodes;
  for (uint32_t rank = 0; rank < 6; ++rank) nodes.push_back(view->layout().site_of({rank}).node);
  EXPECT_THAT(nodes, testing::ElementsAre("node0", "node5", "container2", "container2",
                                          "container4", "node5"));
}

TEST(View, RestartsOnTheOneKernelOfALaunchStayNodesOfTheirOwn) {
  const ViewPtr old = View::from_image(launch_on_kernels(false)->image());
  const ViewPtr view =
      View::advance(old, restarts({in_container(*old, 0, {1}), in_container(*old, 1, {1})}));
  EXPECT_EQ(view->layout().node_count(), 6U);
}

TEST(View, CopiesStaySpreadWhicheverFourOfTwelveNodesDie) {
  const ViewPtr whole =
      View::launch(std::make_shared<Layout>(uniform_sites(12, 1, 2), 4), std::vector<Address>(12));
  for (uint32_t dead = 0; dead < 1U << 12; ++dead) {
    if (std::popcount(dead) > 4) continue;
    Change change;
    for (uint32_t rank = 0; rank < 12; ++rank) {
      if ((dead >> rank & 1) != 0) change.dead.push_back(whole->member({rank}));
    }
    const ViewPtr view = View::advance(whole, change);
    for (uint32_t range = 0; range < 12; ++range) {
      std::set<DomainId> domains;
      for (const Rank rank : view->placement({range}, [&](Rank one) { return view->is_up(one); })) {
        domains.insert(view->layout().domain_of(rank));
      }
      ASSERT_EQ(domains.size(), 4U) << "range " << range << " without ranks " << std::hex << dead;
    }
  }
}

TEST(View, OnlyItsKernelsWordLetsAJoinTakeARankThatIsUpForDead) {
  const ViewPtr view = launch(9, 1, 3);
  const Member old = view->member({3});
  Join claim = claim_on(*view, old, 1);
  EXPECT_TRUE(View::advance(view, {.joins = {claim, confirmed(claim)}})->is_up(old));
  claim.exited = true;
  EXPECT_TRUE(View::advance(view, {.joins = {claim}})->is_gone(old));
}

TEST(View, AJoinReplacesOnlyARankThatHasStayedSuspendedSinceItsClaim) {
  ViewPtr view = launch(9, 1, 3);
  const Member old{{2}};
  const Join claim = claim_on(*view, old, 1);
  EXPECT_EQ(view->admission_of(claim), Admission::kUp);
  view = View::advance(view, {.silent = {old}, .joins = {confirmed(claim)}});
  view = View::advance(view, {.joins = {claim}});
  EXPECT_FALSE(view->is_dead(old));
  EXPECT_FALSE(View::advance(view, {.joins = {confirmed(claim)}})->is_current(old));
  view = View::advance(View::advance(view, {.resumed = {old}}), {.silent = {old}});
  EXPECT_FALSE(View::advance(view, {.joins = {confirmed(claim)}})->is_dead(old));
}

TEST(View, NoJoinReplacesASilentRankThatMayHoldTheLastCopy) {
  ViewPtr view = launch(9, 1, 3);
  const Members holders = view->range({0}).holders;
  view = View::advance(view, {.silent = {holders.begin(), holders.end()}});
  const Join claim = claim_on(*view, holders[0], 1);
  EXPECT_EQ(view->admission_of(claim), Admission::kLastCopy);
  EXPECT_FALSE(View::advance(view, {.joins = {claim, confirmed(claim)}})->is_dead(holders[0]));
  const auto stays_beside = [&](std::vector<Member> back) {
    return View::advance(view, restarts({claim}, {.resumed = std::move(back)}))
        ->is_current(holders[0]);
  };
  EXPECT_TRUE(stays_beside({holders[1]}));
  EXPECT_FALSE(stays_beside({holders[1], holders[2]}));
}

TEST(View, AThinListDropsOnlyTheDeadAndStoresOnlyOnTheUsersWord) {
  ViewPtr view = launch(9, 1, 3);
  const Members holders = view->range({0}).holders;
  const auto thin = [&] {
    const Members up{holders[0], holders[1]};
    view = View::advance(view, {.promotions = {{{0}, view->range({0}).generation, up, true}}});
  };
  view = View::advance(view, {.silent = {holders[2]}, .dead = {holders[3]}});
  thin();
  EXPECT_EQ(view->range({0}).holders, holders);
  view = View::advance(view, {.dead = {holders[2]}});
  thin();
  EXPECT_TRUE(view->serves({0}));
  EXPECT_FALSE(view->stores_values({0}));
  view = View::advance(view, {.recoveries = {{}}});
  EXPECT_TRUE(view->stores_values({0}));
  EXPECT_EQ(view->floor(), (Floor{3, 2}));
}

TEST(View, AnEraAbandonsTheViewsAndIncarnationsThatItDidNotSee) {
  const ViewPtr base = View::advance(launch(5, 1, 0), {.silent = {{{4}}}});
  const ViewPtr lost = View::advance(base, restarts({claim_on(*base, {{4}}, 1)}));
  const ViewPtr forked = View::advance(base, {.fork = Fork{base->epoch(), {1, 7}}});
  const ViewPtr rival = View::advance(base, {.fork = Fork{base->epoch(), {1, 8}}});
  EXPECT_TRUE(forked->has_abandoned(lost->epoch()));
  EXPECT_TRUE(forked->has_abandoned(rival->epoch()));
  EXPECT_FALSE(forked->has_abandoned(base->epoch()));
  EXPECT_FALSE(lost->has_abandoned(forked->epoch()));
  EXPECT_GT(forked->next_incarnation({4}), lost->next_incarnation({4}));
  EXPECT_EQ(forked->admission_of(claim_on(*base, {{4}}, 1)), Admission::kOutdated);
}

TEST(View, SurvivesItsImageAndRefusesOneThatContradictsItself) {
  ViewPtr view = launch(8, 2, 2);
  Join join = claim_on(*view, {{4}}, 1);
  join.site = {"spare", "chassis0"};
  view = View::advance(view, restarts({join}, {.silent = {{{1}}}}));
  const ViewPtr copy = View::from_image(view->image());
  EXPECT_EQ(encode(copy->image()), encode(view->image()));
  EXPECT_EQ(copy->suspended(), view->suspended());
  EXPECT_EQ(copy->layout().site_of({4}), join.site);
  ViewImage image = view->image();
  image.ranges[3].holders[0].rank = {16};
  EXPECT_THROW(View::from_image(image), std::invalid_argument);
}

TEST(Reserves, OneThatHasBecomeAHolderIsAReserveNoMore) {
  ViewPtr view = launch(8, 1, 0);
  const Members first = view->range({0}).holders;
  Member newcomer;
  while (contains(first, newcomer)) newcomer.rank = newcomer.rank.next();
  const auto list = [&](const Members& holders) {
    const Promotion promotion{.generation = view->range({0}).generation,
                              .holders = holders,
                              .fillers = {{newcomer, 3}},
                              .committed = 2};
    view = View::advance(view, {.promotions = {promotion}});
  };
  list({first[0], first[1]});
  ASSERT_TRUE(view->range({0}).has_reserve(first[2]));
  list({first[0], first[1], first[2]});
  EXPECT_FALSE(view->range({0}).has_reserve(first[2]));
  EXPECT_TRUE(view->range({0}).has_reserve(first[3]));
}

}  // namespace
}  // namespace holdfast::core
