#include <sys/resource.h>
#include <unistd.h>

#include <list>

#include "node/directory/directory.h"
#include "node/directory/restart_notes.h"
#include "protocol/peer/peer.h"
#include "tests/support/test_job.h"

namespace holdfast::core {
namespace {

using testing::HasSubstr;

// Every rank is up, and holds all that it held at launch.
bool is_whole(LocalRank& rank) {
  bool whole = true;
  rank.inspect([&](const Peer& peer) {
    const View& view = peer.view();
    whole = view.suspended().empty();
    for (RangeId range; range.value < view.layout().size(); range = range.next()) {
      whole = whole && view.range(range).holders.size() >= view.layout().copies();
    }
  });
  return whole;
}

TEST(Restart, EveryRankInTurnUntilNoFirstAddressIsLeft) {
  const TestJob job(5);
  Ranks ranks = job.open();
  ASSERT_TRUE(stores(*ranks[0], "key", "value"));
  for (uint32_t index = 0; index < ranks.size(); ++index) {
    ranks[index].reset();
    ranks[index] = open_rank(job.config(index));
    EXPECT_TRUE(ranks[index]->rejoined());
    EXPECT_EQ(fetch(*ranks[index], "key"), "value");
    ASSERT_TRUE(eventually([&] { return is_whole(*ranks[index]); }));
  }
  EXPECT_EQ(fetch(*attach(job.dir()), "key"), "value");
}

TEST(Restart, OnTheSamePort) {
  const TestJob job(5);
  Ranks ranks = job.open();
  ASSERT_TRUE(stores(*ranks[0], "key", "value"));
  RankConfig config = job.config(3);
  const uint16_t port = Directory(job.dir()).read_job()->contacts[3].address.port;
  config.ports = {port, port};
  ranks[3].reset();
  EXPECT_EQ(fetch(*open_rank(config), "key"), "value");
}

TEST(Restart, ReplacesASilentProcess) {
  const TestJob job(5);
  const Child zero(job.config(0));
  Ranks ranks = job.open(nullptr, 1);
  ASSERT_TRUE(stores(*ranks[1], "key", "value"));
  zero.pause();
  ranks[0] = open_rank(job.config(0));
  EXPECT_TRUE(ranks[0]->rejoined());
  zero.resume();
  EXPECT_EQ(fetch(*ranks[0], "key"), "value");
}

TEST(Restart, AJobLaunchedTwiceLeavesTheFirstAlone) {
  const TestJob job(4);
  const Ranks ranks = job.open();
  ASSERT_TRUE(stores(*ranks[0], "key", "value"));
  for (uint32_t rank = 0; rank < 4; ++rank) {
    EXPECT_THAT(error_of(job.start(rank)), HasSubstr("is already running"));
  }
  EXPECT_THAT(error_of(job.start(6, [](RankConfig& config) { config.size = 8; })),
              HasSubstr("a job of 4 ranks still runs"));
  EXPECT_EQ(fetch(*ranks[2], "key"), "value");
}

// Rank 0 has places for six guests, and the hosts of the restarts know only its address.
TEST(Restart, AWholeChassisAtOnceOnHostsThatAreNewToTheJob) {
  constexpr uint32_t kRanks = 64;
  constexpr uint32_t kInChassis = 16;
  const TestJob job(kRanks);
  const std::string rendezvous = free_address();
  int host = 0;
  const auto on_a_new_host = [&](RankConfig& config) {
    config.dir += std::to_string(++host);
    config.rendezvous = rendezvous;
    config.secret = "a secret of this test";
    config.site.domain = "chassis" + std::to_string(config.rank / kInChassis);
    config.settings.link_budget = 16;
  };
  const tools::Process zero([config = job.config(0, on_a_new_host)] {
    const rlimit few{128, 128};
    setrlimit(RLIMIT_NOFILE, &few);
    const auto rank = open_rank(config);
    while (true) ::pause();
  });
  Ranks ranks = job.open(on_a_new_host, 1);
  ASSERT_TRUE(stores(*ranks[1], "key", "value"));
  ranks.resize(kRanks - kInChassis);
  for (Opened& opened : job.start_all(on_a_new_host, kRanks - kInChassis)) {
    ranks.push_back(opened.get());
    EXPECT_EQ(ranks.back()->self().incarnation, Incarnation{1});
    EXPECT_EQ(fetch(*ranks.back(), "key"), "value");
  }
}

TEST(Restart, IsOnRecordWithItsNode) {
  const TestJob job(2);
  Ranks ranks = job.open();
  ranks[1].reset();
  ranks[1] = open_rank(job.config(1));
  const auto restarts = restarts_in(job.dir(), Directory(job.dir()).read_job()->secret);
  ASSERT_THAT(restarts, testing::SizeIs(1));
  EXPECT_EQ(restarts[0].member, ranks[1]->self());
  EXPECT_EQ(restarts[0].node, "node1");
  EXPECT_TRUE(has_ip(restarts[0].address));
}

TEST(Restart, InAJobOfTwoIsNotHeldUpByOneThatNeverJoined) {
  const TestJob job(2);
  Ranks ranks = job.open();
  note_restart(job.dir(), Directory(job.dir()).read_job()->secret, {{{1}, {1}}});
  ranks[0].reset();
  EXPECT_TRUE(open_rank(job.config(0))->rejoined());
}

class ProcessJob : public testing::Test {
 protected:
  ProcessJob() {
    for (uint32_t rank = 0; rank < 3; ++rank) children.emplace_back(job.config(rank));
    EXPECT_TRUE(eventually([&] { return Directory(job.dir()).read_job().has_value(); }));
    EXPECT_TRUE(stores(*attach(job.dir()), "key", "value"));
  }

  TestJob job{3};
  std::list<Child> children;
};

TEST_F(ProcessJob, NoJobStartsBesideOneThatIsOnlyPaused) {
  for (const Child& child : children) child.pause();
  EXPECT_THAT(errors_of(job.start_all(within(4s))),
              testing::Each(HasSubstr("may still be running")));
  for (const Child& child : children) child.resume();
  EXPECT_EQ(fetch(*attach(job.dir()), "key"), "value");
}

TEST_F(ProcessJob, OneSilentNodeOfADeadJobDoesNotBlockTheNext) {
  for (const Child& child : children) child.pause();
  children.pop_back();
  children.pop_back();
  const Ranks ranks = job.open();
  EXPECT_FALSE(ranks[0]->rejoined());
  EXPECT_EQ(fetch(*ranks[0], "key"), "(no value)");
}

}  // namespace
}  // namespace holdfast::core
