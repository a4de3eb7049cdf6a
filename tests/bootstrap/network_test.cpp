#include "test_hosts.h"

namespace holdfast::core {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class Networks : public TestHosts {
 protected:
  void add_fabric(const std::vector<uint32_t>& hosts) { connect("ib0", "10.8.0", hosts); }
  static Adjust with_addresses(std::vector<std::string> addresses) {
    return [addresses = std::move(addresses)](RankConfig& config) {
      config.address = addresses[config.rank];
    };
  }
  std::vector<std::string> launch(const Adjust& adjust = nullptr) {
    ranks = opened(start(job, {0, 1, 2, 3}, adjust));
    EXPECT_TRUE(stores(*ranks[1], "key", "value"));
    return ips_of(*ranks[3]);
  }

  TestJob job{4};
  Ranks ranks;
};

TEST_F(Networks, AFabricThatAllHaveIsUsed) {
  add_fabric({0, 1, 2, 3});
  EXPECT_THAT(launch(), Each(StartsWith("10.8.0.")));
  EXPECT_THAT(log(), testing::Not(HasSubstr("the job uses")));
}

TEST_F(Networks, AFabricThatSomeLackIsNot) {
  add_fabric({0, 1, 2});
  EXPECT_THAT(launch(), Each(StartsWith("10.9.0.")));
  EXPECT_THAT(log(), HasSubstr("uses eth0 (10.9.0.1), not ib0 (10.8.0.1), as rank 3"));
}

TEST_F(Networks, NorIfADefaultRouteLeadsToRankZerosEndOfIt) {
  add_fabric({0, 1, 2});
  on_host(3, "route add default via 10.9.0.1");
  EXPECT_THAT(launch(), Each(StartsWith("10.9.0.")));
  EXPECT_THAT(log(), HasSubstr("as rank 3 is not on it"));
}

TEST_F(Networks, AShortOutageDoesNotCostTheFabric) {
  add_fabric({0, 1, 2, 3});
  on_switches("link set ib0h0 down");
  on_host(2, "link set ib0 down");
  on_host_in_a_second(kHosts, "link set ib0h0 up");
  on_host_in_a_second(2, "link set ib0 up");
  EXPECT_THAT(launch(), Each(StartsWith("10.8.0.")));
}

TEST_F(Networks, ABrokenFabricIsGivenUpAloud) {
  add_fabric({0, 1, 2, 3});
  // Only these two cannot reach each other, and the launch tree never asks them to.
  on_switches(
      "link set ib0h2 type bridge_slave isolated on\n"
      "link set ib0h3 type bridge_slave isolated on");
  EXPECT_THAT(launch(), Each(StartsWith("10.9.0.")));
  EXPECT_THAT(log(), AllOf(HasSubstr("the job uses eth0"), HasSubstr("did not answer at 10.8.0.")));
}

TEST_F(Networks, EveryLevelOfTheTreeFallsBack) {
  add_fabric({0, 1, 2});
  on_switches("link set ib0h2 down");
  const TestJob large(20);
  std::vector<uint32_t> hosts(20, 0);
  hosts[1] = hosts[17] = 1;
  hosts[19] = 2;
  const Ranks all = opened(start(large, hosts));
  for (const auto& rank : all) EXPECT_THAT(ips_of(*rank), Each(StartsWith("10.9.0.")));
}

TEST_F(Networks, WithNoneThatConnectsAllEveryRankSaysWhy) {
  add_fabric({0, 1, 2});
  on_host(1, "address flush dev eth0");
  EXPECT_THAT(errors_of(start(job, {0, 1, 2, 3})),
              Each(AllOf(HasSubstr("no network connects all ranks"),
                         HasSubstr(R"(ib0 (10.8.0.1), as rank 3, on "host3", is not on it)"),
                         HasSubstr("eth0 (10.9.0.1), as rank 1"))));
}

TEST_F(Networks, ARankThatIsCutOffWithTheRosterOfAnEarlierTryJoinsAsARestart) {
  const TestJob six(6);
  std::atomic<bool> dies = false;
  std::vector<Opened> opening = start(six, {0, 1, 2, 3});
  Opened doomed = start(
      six, 5, 5, [&](RankConfig& config) { config.interrupted = [&] { return dies.load(); }; });
  std::this_thread::sleep_for(4s);
  dies = true;
  EXPECT_THAT(error_of(std::move(doomed)), HasSubstr("interrupted"));
  on_host_in_a_second(kHosts, "link set eth0h3 nomaster");
  opening.push_back(start(six, 4, 4));
  Opened cut_off = std::move(opening[3]);
  opening.erase(opening.begin() + 3);
  ranks = opened(std::move(opening));
  EXPECT_THAT(log(), HasSubstr("the job starts without node host3, node host5"));
  on_switches("link set eth0h3 master eth0");
  ranks.push_back(cut_off.get());
  EXPECT_TRUE(ranks.back()->rejoined());
  EXPECT_TRUE(stores(*ranks.back(), "key", "value"));
}

TEST_F(Networks, OneRanksSettingChoosesForAll) {
  add_fabric({0, 1, 2, 3});
  EXPECT_THAT(launch(with_addresses({"", "", "eth0", ""})), Each(StartsWith("10.9.0.")));
}

TEST_F(Networks, SettingsThatNameTwoNetworksAreRefused) {
  add_fabric({0, 1});
  EXPECT_THAT(errors_of(start(job, {0, 1, 2, 3}, with_addresses({"eth0", "ib0", "eth0", "eth0"}))),
              Each(HasSubstr("HOLDFAST_ADDRESS puts rank 1 on another network, at 10.8.0.2")));
}

TEST_F(Networks, ARestartedRankTakesTheJobsNetworkAndNotItsBest) {
  add_fabric({0, 1, 3, 4});
  launch();
  ranks[3].reset();
  ranks[3] = start(job, 3, 4).get();
  EXPECT_EQ(ips_of(*ranks[3])[3], "10.9.0.5");
}

TEST_F(Networks, ARestartedRankWhoseSettingLeavesTheNetworkIsRefused) {
  add_fabric({0, 1, 2, 3});
  launch();
  ranks[3].reset();
  for (const char* address : {"eth0", "127.0.0.1"}) {
    EXPECT_THAT(error_of(start(job, 3, 3, with_addresses({"", "", "", address}))),
                HasSubstr("HOLDFAST_ADDRESS puts this rank on another"));
  }
}

TEST_F(Networks, ASpareWithoutTheFabricIsRefusedWithTheReason) {
  add_fabric({0, 1, 2, 3});
  launch();
  ranks[3].reset();
  EXPECT_THAT(error_of(start(job, 3, 4, within(3s))), HasSubstr("has only eth0 (10.9.0.5)"));
  // It now reaches one of the job's hosts.
  on_host(4, "route add default via 10.9.0.1");
  EXPECT_THAT(error_of(start(job, 3, 4, within(3s))), HasSubstr("outside the job's network"));
}

// Host 5 routes for one host, which has an interface of another name in another subnet.
class RoutedNetworks : public Networks {
 protected:
  void move_behind_router(uint32_t host) {
    connect("ens3", "10.7.0", {host, 5});
    on_host(host, "address flush dev eth0\nroute add default via 10.7.0.6");
    for (uint32_t other = 0; other < 5; ++other) {
      if (other != host) on_host(other, "route add default via 10.9.0.6");
    }
    forward_on(5);
  }
};

TEST_F(RoutedNetworks, AreUsedIfTheyWork) {
  add_fabric({0, 1, 2});
  move_behind_router(3);
  EXPECT_THAT(launch(), ElementsAre("10.9.0.1", "10.9.0.2", "10.9.0.3", "10.7.0.4"));
}

TEST_F(RoutedNetworks, LetASpareIn) {
  move_behind_router(4);
  launch();
  ranks[3].reset();
  ranks[3] = start(job, 3, 4).get();
  EXPECT_EQ(ips_of(*ranks[3])[3], "10.7.0.5");
  EXPECT_EQ(fetch(*ranks[3], "key"), "value");
}

// Two ranks on each host. Each host also has an interface, ib0, that looks better and leads
// nowhere.
class TwoHosts : public Networks {
 protected:
  std::vector<Opened> open(const std::vector<std::string>& addresses, Duration timeout = kLong) {
    for (const uint32_t host : {0, 1}) {
      on_host(host, "link add ib0 type veth peer stub\nlink set ib0 up\naddress add 10." +
                        std::to_string(host + 1) + ".0.1/24 dev ib0");
    }
    return start(job, {0, 0, 1, 1}, [&](RankConfig& config) {
      config.site = job.config(config.rank).site;
      config.address = addresses[config.rank];
      config.open_timeout = timeout;
    });
  }
};

TEST_F(TwoHosts, EachRankPicksTheAddressThatReachesTheOthers) {
  ranks = opened(open({"", "", "", "eth0"}));
  EXPECT_THAT(ips_of(*ranks[3]), ElementsAre("10.9.0.1", "10.9.0.1", "10.9.0.2", "10.9.0.2"));
}

TEST_F(TwoHosts, ARankOnLoopbackIsNamed) {
  EXPECT_THAT(errors_of(open({"", "", "", "127.0.1.1"})),
              Each(HasSubstr("rank 3 listens on the loopback address")));
}

TEST_F(TwoHosts, ARankOnTheWrongInterfaceIsNamed) {
  EXPECT_THAT(error_of(std::move(open({"", "", "ib0", ""}, 3s)[0])),
              HasSubstr("rank 2 never arrived"));
}

}  // namespace
}  // namespace holdfast::core
