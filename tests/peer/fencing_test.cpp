#include <gtest/gtest.h>

#include "protocol/peer/peer.h"
#include "protocol/replication/replica.h"

namespace holdfast::core {
namespace {

class Unheard : public Host {
  void send(Member /*to*/, const Address& /*address*/, Envelope&& /*envelope*/) override {}
  void complete(CallId /*call*/, Outcome&& /*outcome*/) override {}
  void log(std::string_view /*line*/) override {}
  Outcome snapshot(RangeId /*range*/, std::string_view /*description*/) override { return {}; }
};

TEST(Fencing, AFollowerTakesEntriesOnlyFromItsPrimary) {
  const ViewPtr view = View::launch(std::make_shared<Layout>(uniform_sites(3, 1, 1), 3),
                                    std::vector<Address>(3), {2});
  const RangeId range = view->layout().range_of("key");
  const RangeState& state = view->range(range);
  Unheard host;
  Peer follower(state.holders[1], view, {}, host, {}, 1);
  Append append{.term = {range, state.generation}, .round = 1, .first = 1};
  append.entries.push_back({.generation = state.generation});

  follower.receive(state.holders[2], {{}, append});
  EXPECT_EQ(follower.replica(range)->last(), 0);
  follower.receive(state.holders[0], {{}, append});
  EXPECT_EQ(follower.replica(range)->last(), 1);
}

// A recovery may abandon that view, and the rank's earlier process then writes on.
TEST(Fencing, AFollowerTakesNoEntryOfARestartThatItHasNotSeen) {
  const ViewPtr view = View::launch(std::make_shared<Layout>(uniform_sites(3, 1, 1), 3),
                                    std::vector<Address>(3), {2});
  const RangeId range = view->layout().range_of("key");
  const RangeState& state = view->range(range);
  Unheard host;
  Peer follower(state.holders[1], view, {}, host, {}, 1);
  Append append{.term = {range, state.generation}, .round = 1, .first = 1};
  append.entries.push_back({.generation = state.generation, .id = {{{2}, {1}}}});

  follower.receive(state.holders[0], {{1}, append});
  EXPECT_EQ(follower.replica(range)->last(), 0);
  append.entries.back().id.origin.incarnation = {0};
  follower.receive(state.holders[0], {{1}, append});
  EXPECT_EQ(follower.replica(range)->last(), 1);
}

TEST(Fencing, AFollowerTakesNoEntryFromAnAbandonedView) {
  ViewPtr view = View::launch(std::make_shared<Layout>(uniform_sites(3, 1, 1), 3),
                              std::vector<Address>(3), {2});
  view = View::advance(view, {.fork = Fork{{}, {1, 7}}});
  const RangeId range = view->layout().range_of("key");
  const RangeState& state = view->range(range);
  Unheard host;
  Peer follower(state.holders[1], view, {}, host, {}, 1);
  Append append{.term = {range, state.generation}, .round = 1, .first = 1};
  append.entries.push_back({.generation = state.generation});

  follower.receive(state.holders[0], {{1}, append});
  EXPECT_EQ(follower.replica(range)->last(), 0);
  follower.receive(state.holders[0], {{0}, append});
  EXPECT_EQ(follower.replica(range)->last(), 1);
}

// The follower that passes it on may not have heard of the recovery, and so has no such epoch.
TEST(Fencing, AChainIsTakenOnlyIfItsPrimarysOwnMessageWouldBe) {
  ViewPtr view = View::launch(std::make_shared<Layout>(uniform_sites(3, 1, 1), 3),
                              std::vector<Address>(3), {2});
  view = View::advance(view, {.fork = Fork{{}, {1, 7}}});
  const RangeId range = view->layout().range_of("key");
  const RangeState& state = view->range(range);
  Unheard host;
  Peer follower(state.holders[1], view, {}, host, {}, 1);
  const auto takes = [&](Member primary, Epoch epoch) {
    Append append{.term = {range, state.generation}, .round = 1, .first = 1};
    append.entries.push_back({.generation = state.generation});
    append.chain = Chain{primary, epoch};
    follower.receive(state.holders[primary == state.holders[0] ? 2 : 0], {{0}, append});
    return follower.replica(range)->last() == 1;
  };

  EXPECT_FALSE(takes(state.holders[2], {0}));
  EXPECT_FALSE(takes(state.holders[0], {1}));
  EXPECT_TRUE(takes(state.holders[0], {0}));
}

}  // namespace
}  // namespace holdfast::core
