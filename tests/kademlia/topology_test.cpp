#include "client/topology.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "client/topology_hosts.h"

namespace holdfast::core {
namespace {

using namespace std::string_view_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class TopologyFile : public testing::Test {
 protected:
  ~TopologyFile() override { std::filesystem::remove(path); }

  Topology read(std::string_view text) {
    std::ofstream(path, std::ios::binary) << text;
    return Topology(path);
  }

  auto fails_with(const std::string& words) {
    return ThrowsMessage<std::invalid_argument>(AllOf(HasSubstr(path.string()), HasSubstr(words)));
  }

  std::filesystem::path path = testing::TempDir() + "topology-" + std::to_string(getpid());
};

TEST_F(TopologyFile, ReadsTheSameJobHoweverItIsWritten) {
  for (const std::string_view text : {
           "n08 a\nn09 a\nn10 b\n",
           "n[08-09] a\nn10 b",
           "n[08, 09]   a  # the old one\n\n# new\n  n10\t\tb\t\n",
           "\xEF\xBB\xBFn08,a\r\nn09, a\r\nn10 ,b,\r\n",
           "n08;a\rn09;a\rn10;b\r;\r",
           "sep=;\nn08;a\nn09;a\nn10;b\n",
           "n08,n09 a\nn10\xC2\xA0 b\n",
           "n08,n09\ta\nn10: b\n",
           "\"n08,n09\",\"a\"\n'n10','b'\n",
           "n[08,09],a\nn10,b\nn10,B\n",
           "N08.hpc.example.org a\nn09.hpc.example.org. a\nn10.hpc.example.org b\n",
           "n\uFF10\uFF18\u3000\uFF41\nn09 a\u200B\nn10 b\nTotal 3\n",
           "host domain\nn[08-09] a\nn10 b\n",
           "Cluster map, 2nd floor\n\nRack;Chassis;Host Name\n1;a;n08\n;a;n09\n1;b;n10\n",
           "chassis\tnote\thostname\na\t\tn[08-09]\nb\tnew fans\tn10\n",
           "| node | chassis |\n|---|---|\n| n[08-09] | a |\n| n10 | b |\n",
           "host,chassis\nn[08-09],a\nchassis,host\nb,n10\n",
           "host,chassis\nn[08-09],a\nn10 b\n",
           "SwitchName=a Nodes=n08,\\\n  n09 LinkSpeed=9\nswitchname=b nodes=n10\n"
           "SwitchName=top Switches=a,b\n",
           "BlockName=a Nodes=n[08-09]\nBlockName=b Nodes=n10\nBlockSizes=1,2\n",
       }) {
    SCOPED_TRACE(text);
    const Topology topology = read(text);
    EXPECT_EQ(topology.hosts().size(), 3);
    EXPECT_EQ(topology.domain_of("n08"), "a");
    EXPECT_EQ(topology.domain_of("N09.hpc.example.org"), "a");
    EXPECT_EQ(domain_from_topology(path, "n10"), "b");
  }
}

TEST_F(TopologyFile, KeepsWholeDomainNames) {
  const Topology topology =
      read("n1,Chassis 1\nn2 \"row 2, left\"\nn3 rack#3\nn4,Bob's # x\nn5,Rack #5\n");
  EXPECT_EQ(topology.domain_of("n1"), "Chassis 1");
  EXPECT_EQ(topology.domain_of("n2"), "row 2, left");
  EXPECT_EQ(topology.domain_of("n3"), "rack#3");
  EXPECT_EQ(topology.domain_of("n4"), "Bob's");
  EXPECT_EQ(topology.domain_of("n5"), "Rack #5");
}

TEST_F(TopologyFile, NeverTakesAHostForPartOfADomain) {
  for (const char* text : {"n1 c1\nn2,login \"c1\"\n", "host domain\nn1 c1\nn2,login c1\n"}) {
    EXPECT_EQ(read(text).domain_of("login"), "c1") << text;
  }
  EXPECT_EQ(read("host,domain\nn1,row east\n").domain_of("n1"), "row east");
  EXPECT_EQ(read("n1, \"row east\"\n").domain_of("n1"), "row east");
  for (const char* text : {"n1 c1\nn2,login c1\n", "n1 a\nn2,login a\n", "n1 1\nn2, n3 1\n",
                           "n1,login left\nn2,gate left\n"}) {
    EXPECT_THAT([&] { read(text); }, fails_with("may be a list of hosts")) << text;
  }
}

TEST_F(TopologyFile, TellsDomainsApartByWhatAReaderSees) {
  const Topology topology =
      read("host,domain\nn1,rack 1\nn2,rack \uFF11\nn3,rack\t1\nn4,1-11\nn5,11-1\nlogin,hall\n");
  EXPECT_EQ(topology.domain_of("n2"), "rack 1");
  EXPECT_EQ(topology.domain_of("n3"), "rack 1");
  EXPECT_EQ(topology.domain_of("n5"), "11-1");
  EXPECT_EQ(topology.domain_of("login"), "hall");
}

TEST_F(TopologyFile, NamesTheLineOfAMistake) {
  const std::vector<std::pair<std::string_view, std::string>> mistakes{
      {"n1 a\nn2\n", "line 2: \"n2\" needs a host and its domain"},
      {"n1 a r1\n", "line 1: \"n1 a r1\" has more columns"},
      {"n[1-4] a\n\nn3 b\n", "line 3: host \"n3\" is in \"b\", but line 1 puts it in \"a\""},
      {"n1.site a\nn1 b\n", "line 2: host \"n1\""},
      {"n1 a\nn1.site b\n", "line 2: host \"n1.site\""},
      {"n[4-1] a\n", "runs backwards"},
      {"n[1-x] a\n", "needs numbers"},
      {"n[1-4 a\n", "line 1"},
      {"n* a\n", "is not a host name"},
      {"a n[1-4]\n", "put the hosts first"},
      {"n[1-999999999999] a\n", "limit of 1000000 hosts"},
      {"r[1-9999]c[1-9999]n[1-9999] a\n", "limit of 1000000 hosts"},
      {"n[1-99999999999999999999] a\n", "up to 18 digits"},
      {"SwitchName=a Nodes=\n", "needs a value"},
      {"SwitchName=a Node=n1\n", "no key of topology.conf"},
      {"Nodes=n1\n", "needs a SwitchName"},
      {"n1,a\nn2,N/A\n", "placeholder"},
      {"Cluster map\nn1 a\nn2 b\n", "line 1: \"Cluster map\" looks like a title"},
      {"n[1-8],a\nExported,2024-05-01\n", "line 2: \"Exported 2024-05-01\" looks like a title"},
      {"n1,rack 7\nn2,Rack-07\n", "line 2: domain \"Rack-07\" is too like \"rack 7\" of line 1"},
      {"n1,<b>a</b>\n", "has HTML"},
      {"SwitchName=a\n", "needs Nodes="},
      {"# nothing\n", "lists no hosts"},
      {"n\x1b[2J a\n", "\\x1b"},
      {"\xFF\xFEn\0 \0a\0"sv, "save it as UTF-8"},
  };
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { read(mistake.first); }, fails_with(mistake.second)) << mistake.first;
  }
  std::filesystem::remove(path);
  EXPECT_THAT([&] { return Topology(path); }, fails_with("No such file"));
}

TEST_F(TopologyFile, NeverGuessesAHost) {
  const Topology topology = read("n001 a\nx.east a\nx.west b\n10.0.0.1 a\n");
  EXPECT_EQ(topology.domain_of("x.west"), "b");
  EXPECT_THAT([&] { return topology.domain_of("x"); }, fails_with("line 2 or of line 3"));
  for (const std::string host : {"n1", "x.north", "10.0.0.2", "10"}) {
    EXPECT_THAT([&] { return topology.domain_of(host); }, fails_with("no host \"" + host));
  }
}

TEST(Topology, ExpandsHostLists) {
  EXPECT_THAT(expand_hosts("nid[009-010,070],r[1-2]n[9-10]-ib,login"),
              ElementsAre("nid009", "nid010", "nid070", "r1n9-ib", "r1n10-ib", "r2n9-ib",
                          "r2n10-ib", "login"));
}

TEST(Topology, TakesSlurmsLeafSwitch) {
  EXPECT_EQ(domain_from_slurm("core.leaf3.n1", "switch.switch.node"), "leaf3");
  EXPECT_EQ(domain_from_slurm("core.leaf3.n1.site.org", "switch.switch.node"), "leaf3");
  EXPECT_EQ(domain_from_slurm("core.leaf3.n1", ""), "leaf3");
  EXPECT_EQ(domain_from_slurm(".leaf3.n1", "switch.switch.node"), "leaf3");
  EXPECT_EQ(domain_from_slurm("b1.n1", "block.node"), "b1");
  EXPECT_EQ(domain_from_slurm("n1.site.org", "node"), "");
  EXPECT_EQ(domain_from_slurm("", ""), "");
}

}  // namespace
}  // namespace holdfast::core
