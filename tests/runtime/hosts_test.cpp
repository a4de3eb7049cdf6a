#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <barrier>
#include <cstdlib>
#include <thread>

#include "peer/peer.h"
#include "runtime/address.h"
#include "test_job.h"

// Choosing addresses, on two hosts that are network namespaces of this test's own threads.
namespace holdfast::core {
namespace {

using testing::HasSubstr;

bool shell(const std::string& command) { return std::system(command.c_str()) == 0; }  // NOLINT

// Both hosts are on 10.9.0.0/24. Each also has an interface, ib0, that looks better and leads
// nowhere.
class TwoHosts : public testing::Test {
 protected:
  void SetUp() override {
    auto possible = std::async(std::launch::async, [] {
      return unshare(CLONE_NEWNET) == 0 && shell("ip link set lo up");
    });
    if (!possible.get()) GTEST_SKIP() << "needs network namespaces, and so root and iproute2";
  }

  // Ranks 0 and 1 open on the first host, and ranks 2 and 3 on the second.
  std::vector<Opened> open(const std::vector<std::string>& addresses) {
    std::vector<Opened> opened(4);
    std::barrier step(2);
    pid_t second = 0;
    const auto host = [&](uint32_t index) {
      EXPECT_EQ(unshare(CLONE_NEWNET), 0);
      if (index == 1) second = gettid();
      step.arrive_and_wait();
      if (index == 0) {
        EXPECT_TRUE(shell(fmt::format("ip link add eth0 type veth peer eth0 netns {}", second)));
      }
      step.arrive_and_wait();
      EXPECT_TRUE(shell(fmt::format(
          "ip link add ib0 type veth peer stub && ip address add 10.{0}.0.1/24 dev ib0 && "
          "ip address add 10.9.0.{0}/24 dev eth0 && "
          "for name in lo eth0 ib0; do ip link set $name up; done",
          index + 1)));
      step.arrive_and_wait();
      for (const uint32_t rank : {2 * index, 2 * index + 1}) {
        RankConfig config = job_.config(rank);
        config.address = addresses[rank];
        config.open_timeout = timeout;
        opened[rank] = open_async(config);
      }
    };
    { const std::array hosts{std::jthread(host, 0), std::jthread(host, 1)}; }
    return opened;
  }

  Duration timeout = kLong;

 private:
  TestJob job_{4};
};

TEST_F(TwoHosts, EachRankPicksTheAddressThatReachesTheOthers) {
  Ranks ranks;
  for (Opened& opened : open({"", "", "", "eth0"})) ranks.push_back(opened.get());
  std::vector<std::string> ips;
  ranks[3]->inspect([&](const Peer& peer) {
    for (const RankState& state : peer.view().image().ranks) ips.push_back(ip_text(state.address));
  });
  EXPECT_THAT(ips, testing::ElementsAre("10.9.0.1", "10.9.0.1", "10.9.0.2", "10.9.0.2"));
}

TEST_F(TwoHosts, ARankOnLoopbackIsNamed) {
  for (Opened& opened : open({"", "", "", "127.0.1.1"})) {
    EXPECT_THAT(error_of(std::move(opened)), HasSubstr("rank 3 listens on the loopback address"));
  }
}

TEST_F(TwoHosts, ARankOnTheWrongInterfaceIsNamed) {
  timeout = 3s;
  std::vector<Opened> opened = open({"", "", "ib0", ""});
  EXPECT_THAT(error_of(std::move(opened[0])), HasSubstr("rank 2 never arrived"));
}

}  // namespace
}  // namespace holdfast::core
