#include "node/bootstrap/node_names.h"

#include "node/runtime/address.h"
#include "protocol/peer/peer.h"
#include "test_hosts.h"

namespace holdfast::core {
namespace {

using testing::ElementsAre;

std::vector<std::string> nodes_in(const std::vector<Site>& sites) {
  std::vector<std::string> nodes;
  std::ranges::transform(sites, std::back_inserter(nodes), &Site::node);
  return nodes;
}

// Jobs on several kernels, which namespaces cannot stand in for.
class NodeNames : public testing::Test {
 protected:
  static constexpr const char* kFirst = "aaaaaaaa";
  static constexpr const char* kSecond = "bbbbbbbb";
  static constexpr const char* kThird = "cccccccc";

  static Address ip(int last) {
    return parse_ip("10.0.0." + std::to_string(last)).value_or(Address{});
  }
  void add(const char* name, const char* kernel, int last, const char* domain = "") {
    sites_.push_back({name, domain});
    machines_.push_back({named_by_user, kernel, {ip(last)}});
    addresses_.push_back(ip(last));
  }
  std::vector<std::string> launch() {
    sites_ = name_machines(sites_, machines_, addresses_);
    return nodes_in(sites_);
  }
  std::string restart(const char* name, const char* kernel, int last) {
    return name_restarted(name, {named_by_user, kernel, {ip(last)}}, ip(last), sites_, addresses_,
                          only_kernel(machines_));
  }

  bool named_by_user = false;

 private:
  std::vector<Site> sites_;
  std::vector<MachineFacts> machines_;
  std::vector<Address> addresses_;
};

TEST_F(NodeNames, TheContainersOfAHostStayOneNode) {
  add("vm", kFirst, 1);
  add("vm", kFirst, 2);
  add("vm", kSecond, 3);
  add("big", kThird, 4);
  add("big", kThird, 5);
  EXPECT_THAT(launch(), ElementsAre("vm@aaaaaaaa", "vm@aaaaaaaa", "vm@bbbbbbbb", "big", "big"));
  EXPECT_EQ(restart("vm", kFirst, 9), "vm@aaaaaaaa");
  EXPECT_EQ(restart("big", kThird, 9), "big");
  EXPECT_EQ(restart("vm", "dddddddd", 1), "vm@dddddddd");
  EXPECT_EQ(restart("spare", "dddddddd", 9), "spare");
}

TEST_F(NodeNames, ContainersWithHostNamesOfTheirOwnAreOneNode) {
  add("3f2a", kFirst, 1);
  add("77c1", kSecond, 2);
  add("90be", kFirst, 3);
  add("3f2a", kThird, 4);
  add("d00d", kThird, 5);
  named_by_user = true;
  add("named", kSecond, 6);
  add("simulated", kSecond, 7);
  EXPECT_THAT(launch(), ElementsAre("3f2a@aaaaaaaa", "named", "3f2a@aaaaaaaa", "3f2a@cccccccc",
                                    "3f2a@cccccccc", "named", "simulated"));
}

TEST_F(NodeNames, HostNamesOnTheJobsOneKernelStayApart) {
  add("3f2a", kFirst, 1);
  add("90be", kFirst, 2);
  EXPECT_THAT(launch(), ElementsAre("3f2a", "90be"));
}

TEST_F(NodeNames, ContainersOfOneMachineCannotBeInTwoDomains) {
  add("3f2a", kFirst, 1, "left");
  add("90be", kFirst, 2, "right");
  add("77c1", kSecond, 3, "right");
  EXPECT_THAT(thrown<std::invalid_argument>([&] { launch(); }), testing::HasSubstr("one boot ID"));
}

TEST_F(NodeNames, ANameFromTheUserIsSplitOnlyIfAllHaveIt) {
  named_by_user = true;
  add("blade", kFirst, 1);
  add("blade", kSecond, 2);
  add("other", kThird, 3);
  EXPECT_THAT(launch(), ElementsAre("blade", "blade", "other"));
  EXPECT_EQ(restart("blade", "dddddddd", 9), "blade");
}

TEST_F(NodeNames, ASpareIsToldFromTheJobsOneHost) {
  named_by_user = true;
  add("copied", kFirst, 1);
  add("copied", kFirst, 1);
  EXPECT_THAT(launch(), ElementsAre("copied", "copied"));
  EXPECT_EQ(restart("copied", kFirst, 1), "copied");
  EXPECT_EQ(restart("copied", kSecond, 2), "copied@bbbbbbbb");
}

using Machines = TestHosts;

TEST_F(Machines, ThatAllHaveOneNameAreToldApart) {
  for (const bool by_default : {true, false}) {
    const TestJob job(4);
    const Ranks ranks = opened(start(job, {0, 1, 2, 0}, [&](RankConfig& config) {
      config.site.node = "same";
      config.node_is_default = by_default;
    }));
    EXPECT_THAT(nodes_in(ranks[2]->layout()->sites()),
                ElementsAre("same@10.9.0.1", "same@10.9.0.2", "same@10.9.0.3", "same@10.9.0.1"));
  }
}

TEST_F(Machines, SomeOfWhichShareAHostNameAreToldApart) {
  const TestJob job(4);
  const Ranks ranks = opened(start(job, {0, 1, 2, 3}, [](RankConfig& config) {
    if (config.rank >= 2) config.site.node = "localhost";
    config.node_is_default = true;
  }));
  EXPECT_THAT(nodes_in(ranks[0]->layout()->sites()),
              ElementsAre("host0", "host1", "localhost@10.9.0.3", "localhost@10.9.0.4"));
}

TEST_F(Machines, GiveARestartedRankTheirOwnName) {
  const auto nameless = [](RankConfig& config) {
    config.site.node = "localhost";
    config.node_is_default = true;
  };
  const TestJob job(6);
  Ranks ranks = opened(start(job, {0, 1, 2, 3, 4, 4}, nameless));
  const auto restart_on = [&](uint32_t host) {
    ranks[5].reset();
    ranks[5] = start(job, 5, host, nameless).get();
    std::string node;
    ranks[5]->inspect([&](const Peer& peer) { node = peer.view().layout().site_of({5}).node; });
    return node;
  };
  EXPECT_EQ(restart_on(4), "localhost@10.9.0.5");
  EXPECT_EQ(restart_on(5), "localhost@10.9.0.6");
  EXPECT_EQ(restart_on(1), "localhost@10.9.0.2");
}

TEST_F(Machines, WithSeveralAddressesStayOne) {
  on_host(1, "address add 10.9.0.99/24 dev eth0");
  const TestJob job(3);
  const Ranks ranks = opened(start(job, {0, 1, 1}, [](RankConfig& config) {
    if (config.rank == 2) config.address = "10.9.0.99";
    config.node_is_default = true;
  }));
  EXPECT_THAT(ips_of(*ranks[0]), ElementsAre("10.9.0.1", "10.9.0.2", "10.9.0.99"));
  EXPECT_THAT(nodes_in(ranks[0]->layout()->sites()), ElementsAre("host0", "host1", "host1"));
}

}  // namespace
}  // namespace holdfast::core
