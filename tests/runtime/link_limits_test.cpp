// A rank with more peers than its budget of links, or than it has descriptors.
#include <sys/resource.h>
#include <unistd.h>

#include <list>
#include "tests/runtime/link_pair.h"

namespace holdfast::core {
namespace {

using testing::IsEmpty;

class LinkStar : public testing::Test {
 protected:
  void add_spokes(uint32_t count) {
    for (uint32_t rank = 1; rank <= count; ++rank) {
      ends.push_back(&spokes.emplace_back(member(rank), secret));
    }
  }

  Secret secret = random_secret();
  std::list<LinkEnd> spokes;
  std::vector<LinkEnd*> ends;
};

TEST_F(LinkStar, IdleLinksBeyondTheBudgetCloseOldestFirst) {
  add_spokes(5);
  LinkEnd hub(member(0), secret, 2);
  ends.push_back(&hub);
  for (LinkEnd& spoke : spokes) {
    hub.send(spoke, 0);
    ASSERT_TRUE(run(ends, [&] { return !spoke.received.empty(); }));
  }
  ASSERT_TRUE(run(ends, [&] { return hub.connections() == 2; }));
  EXPECT_EQ(ends[3]->connections() + ends[4]->connections(), 2);
  for (const LinkEnd* end : ends) EXPECT_THAT(end->losses, IsEmpty());
}

TEST_F(LinkStar, MorePeersThanDescriptorsLoseNoMessage) {
  constexpr uint64_t kRounds = 20;
  add_spokes(60);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit low{48, limit.rlim_max};
  // The hub sizes itself by the limit that it finds; the spokes in this process need more.
  LinkEnd hub(member(0), secret);
  setrlimit(RLIMIT_NOFILE, &low);
  const size_t allowance = socket_allowance();
  hub.links.emplace(hub.net.reactor, hub.net.identity, 384, hub);
  setrlimit(RLIMIT_NOFILE, &limit);
  ends.push_back(&hub);

  size_t most = 0;
  for (uint64_t round = 0; round < kRounds; ++round) {
    for (LinkEnd& spoke : spokes) hub.send(spoke, round);
    ASSERT_TRUE(run(ends, [&] {
      most = std::max(most, hub.connections());
      return std::ranges::all_of(
          spokes, [&](LinkEnd& spoke) { return spoke.received[hub.self()].size() > round; });
    }));
  }
  EXPECT_LE(most, allowance);
  for (uint64_t round = 0; round < kRounds; ++round) {
    for (LinkEnd& spoke : spokes) spoke.send(hub, round);
    run_for(ends, 2ms);
  }
  for (LinkEnd& spoke : spokes) {
    ASSERT_TRUE(run(ends, [&] { return hub.received[spoke.self()].size() == kRounds; }));
    EXPECT_EQ(hub.received[spoke.self()], first_numbers(kRounds));
    EXPECT_EQ(spoke.received[hub.self()], first_numbers(kRounds));
  }
  for (const LinkEnd* end : ends) EXPECT_THAT(end->losses, IsEmpty());
}

TEST_F(LinkStar, LinksMakeRoomWhenTheApplicationTakesTheLastDescriptor) {
  add_spokes(31);
  // Far above any budget, so that only the lack of descriptors can close a link.
  LinkEnd hub(member(0), secret, 1000);
  ends.push_back(&hub);
  LinkEnd& late = spokes.back();
  for (LinkEnd& spoke : spokes) {
    if (&spoke != &late) hub.send(spoke, 0);
  }
  ASSERT_TRUE(run(ends, [&] {
    return std::ranges::count_if(ends, [](LinkEnd* end) { return !end->received.empty(); }) == 30;
  }));
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit low{512, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low);
  std::vector<Descriptor> taken;
  do {
    taken.emplace_back([] { return dup(STDERR_FILENO); });
  } while (taken.back());
  EXPECT_TRUE(run(ends, [&] {
    hub.send(late, 0);
    return !late.received.empty();
  }));
  EXPECT_GE(hub.connections(), 8);
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace
}  // namespace holdfast::core
