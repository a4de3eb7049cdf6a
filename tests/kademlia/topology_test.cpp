#include "client/config/topology/topology.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "client/config/topology/host_lists.h"
#include "client/config/topology/slurm_address.h"
#include "command/system/files.h"

namespace holdfast::core {
namespace {

using namespace std::string_view_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class TopologyFile : public testing::Test {
 protected:
  Topology read(std::string_view text) {
    std::ofstream(path, std::ios::binary) << text;
    return Topology(path);
  }

  auto fails_with(const std::string& words) {
    return ThrowsMessage<std::invalid_argument>(AllOf(HasSubstr(path.string()), HasSubstr(words)));
  }

  // A table with a host in each of the domains, in turn: n0, n1 and so on.
  Topology read_domains(const std::vector<std::string>& domains) {
    std::string text = "host;chassis\n";
    for (size_t i = 0; i < domains.size(); ++i) text += fmt::format("n{};{}\n", i, domains[i]);
    return read(text);
  }

  tools::ScratchDirectory folder;
  std::filesystem::path path = folder.path() / "topology";
};

TEST_F(TopologyFile, RefusesADomainThatIsAlsoWrittenAsADecimalOrInAccentedCapitals) {
  EXPECT_THAT([&] { read("host,rack\nn1,1\nn2,1.0\n"); }, fails_with("too like"));
  EXPECT_THAT([&] { read("host,rack\nn1,S\u00FCd\nn2,S\u00DCD\n"); }, fails_with("too like"));
  EXPECT_EQ(read("host,rack\nn1,1.0\nn2,1.1\nn3,10\nn4,1.10\n").domain_of("n1"), "1.0");
  EXPECT_EQ(read("host,rack\nn1,\u00C4\nn2,\u00D6\n").domain_of("n2"), "\u00D6");
}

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
           "| node | chassis |\n|:--|---|\n| n[08-09] | a |\n| n10 | b |\n",
           "host,chassis\nn[08-09],a\nchassis,host\nb,n10\n",
           "host,chassis\nn[08-09],a\nn10 b\n",
           "SwitchName=a Nodes=n08,\\\n  n09 LinkSpeed=9\nswitchname=b nodes=n10\n"
           "SwitchName=top Switches=a,b\n",
           "BlockName=a Nodes=n[08-09]\nBlockName=b Nodes=n10\nBlockSizes=1,2\n",
           "Cores,Rack,Host Name\n64,a,n[08-09]\n32,b,n10\n",
           "name,rack,interface\nn08,,ib0\nn08,a,eth0\nn09,a,eth0\nn09,-,ib0\nn10,b,eth0\n",
           "host chassis note\nn[08-09]\ta\tnew fans\nn10  b  -\n",
           "Host     Chassis  Slot\nn[08-09] a        1\nn10      b        2\n",
           "    host  chassis\nn[08-09]        a\n     n10        b\n",
           "host\t\tchassis\nn[08-09]\ta\nn10\t\tb\n",
           "host\t\tchassis\tnote\nn[08-09]\t1\ta\tnew fans\nn10\t\tb\t\n",
           "Node Name\tChassis\tSlot\nn[08-09]\ta\t1\nn10\tb\n",
       }) {
    SCOPED_TRACE(text);
    const Topology topology = read(text);
    EXPECT_EQ(topology.hosts().size(), 3);
    EXPECT_EQ(topology.domain_of("n08"), "a");
    EXPECT_EQ(topology.domain_of("N09.hpc.example.org"), "a");
    EXPECT_EQ(topology.domain_of("n10"), "b");
  }
}

TEST_F(TopologyFile, ReadsEachOfSlurmsForms) {
  for (const std::string_view text : {
           "BlockName=a Nodes=n[1-2]\nBlockName=spare\nBlockName=b Nodes=\"n3\" #2\nBlockSizes=2\n",
           "SwitchName=a Nodes=\"n1 n2\"\nSwitchName=old Level=0 Nodes=\n"
           "SwitchName=gone Nodes= LinkSpeed=1\nSwitchName=b Nodes=n3\n",
           "- topology: t\n  block:\n    blocks:\n      - block: a\n        nodes: >\n"
           "          n1,\n          n2\n      - {block: b, nodes: n3}\n",
           "RingName=a Nodes=n2,n1\nRingName=b Nodes=n3\n",
           "SwitchName=a Nodes=n[1-2]\nSwitchName=rail2 Nodes=n2,n1\nSwitchName = b Nodes = n3\n",
           // From `scontrol show topology`.
           "SwitchName=top Level=1 LinkSpeed=1 Nodes=n[1-3] Switches=a,b\n"
           "SwitchName=a Level=0 LinkSpeed=1 Nodes=n[1-2]\n"
           "SwitchName=b Level=0 LinkSpeed=1 Nodes=n3\n"
           "SwitchName=spare Level=0 LinkSpeed=1 Nodes=(null)\n",
           "BlockName=a BlockIndex=0 Nodes=n[1-2] BlockSize=2\n"
           "BlockName=b BlockIndex=1 Nodes=n3 BlockSize=2\n"
           "AggregatedBlock=a,b BlockIndex=2 Nodes=n[1-3] BlockSize=4\n",
           "RingName=a Nodes=n[1-2] RingSize=2\nRingName=b Nodes=n3 RingSize=1\n",
           "TorusName=a Dims=2x1x1 Nodes=n[1-2]\n  TorusName=a PlacementDims=2x1x1(2) Anchors=1\n"
           "TorusName=b Dims=1x1x1 Nodes=n3\n",
           // topology.yaml.
           "---\n- topology: t\n  tree:\n    switches:\n      - switch: top\n        children: "
           "a,b\n"
           "      - switch: a\n        nodes: n[1-2]\n      - switch: b\n        nodes: n3\n",
           "- topology: t\n  ring: {rings: [{ring: a, nodes: 'n1,n2'}, {ring: b, nodes: n3}]}\n",
           "- topology: t\n  torus3d:\n    toruses:\n    - {name: b, nodes: n3}\n"
           "    - {name: a, regions: [{nodes: n1}, {nodes: n2}]}\n",
           // The default counts, unless it is flat; others only if they have other nodes.
           "- topology: other\n  tree: {switches: [{switch: x, nodes: 'n[1-4]'}]}\n"
           "- topology: main\n  cluster_default: true\n  block:\n    block_sizes: [2]\n"
           "    blocks: [{block: a, nodes: 'n[1-2]'}, {block: spare}, {block: b, nodes: n3}]\n",
           "- {topology: f, cluster_default: true, flat: true}\n"
           "- {topology: cpu, tree: {switches: [{switch: a, nodes: 'n[1-2]'}]}}\n"
           "- {topology: gpu, block: {blocks: [{block: b, nodes: n3}]}}\n",
       }) {
    SCOPED_TRACE(text);
    const Topology topology = read(text);
    EXPECT_EQ(topology.hosts().size(), 3);
    EXPECT_EQ(topology.domain_of("n1"), "a");
    EXPECT_EQ(topology.domain_of("n2"), "a");
    EXPECT_EQ(topology.domain_of("n3"), "b");
  }
  EXPECT_EQ(read("SwitchName=s-1 Nodes=n1\nSwitchName=s01 Nodes=n2\n").domain_of("n2"), "s01");
}

TEST_F(TopologyFile, FollowsSlurmsIncludes) {
  std::ofstream(folder.path() / "outer") << "Include inner\nSwitchName=b Nodes=n2\n";
  std::ofstream(folder.path() / "inner") << "SwitchName=a Nodes=n1\n";
  EXPECT_EQ(Topology(folder.path() / "outer").domain_of("n1"), "a");
  EXPECT_THAT([&] { read("include " + path.string()); }, fails_with("a second time"));
  EXPECT_THAT([&] { read("Include /no/such/file"); }, fails_with("No such file"));
}

TEST_F(TopologyFile, RefusesHostfiles) {
  for (const char* text :
       {"n1 slots=32\nn2 slots=64\n", "n1 slots=4 max_slots=8\n", "n1\nn2 slots = 4\n",
        "n1 np=16\nn2 np=16\n", "n1:4 ifhn=n1-ib\n", "n1:4\nn2:8\n", "n1\nn1\nn2\nn2\n",
        "n1 32\nn2 64\n", "n1 1\nn2 1\n", "n1 32\nn2 31\nn3 16\n", "n1 1\nn2 2\n",
        "n1\t7\nn2\nn3\t9\n", "rank 0=n1 slot=0\n"}) {
    EXPECT_THAT([&] { read(text); }, fails_with("hostfile")) << text;
  }
  EXPECT_EQ(read("n[1-2] 1\nn[3-4] 2\n").domain_of("n3"), "2");
  EXPECT_EQ(read("host rack\nn1 32\nn2 64\n").domain_of("n2"), "64");
  EXPECT_EQ(read("n1 rack=a\nn2 rack=b\n").domain_of("n2"), "rack=b");
}

TEST_F(TopologyFile, RefusesARowThatMayBeAColumnOff) {
  for (const char* text : {
           "Node Name   Chassis   Slot\nn1          c1        1\n",
           "Host Name Chassis Slot\nn1 c1 1\n",
           "Host  IP Address  Chassis  Slot\nn1    10.0.0.1    c1       1\n",
           "Host  Chassis Slot  Rack\nn1    1             r1\n",
           "Host  Switch Port\nn1    17\n",
           "Host  Chassis  Slot\nn1             1\n",
           "Node Role  Chassis  Slot  System\nn1         c1       1     Debian 12\n",
           "Host  Chassis  Slot  System\nn1             1     Debian 12\n",
           "Host  Chassis Slot  Place\nn1    1             Row 2\n",
           "Node Role  Chassis  Slot     System\n       n1       c1     1  Debian 12\n",
           "host\t\tchassis\tnote\nn1\t1\tc1\t\n",
           "host\t\tchassis\nn1\t1\t\n",
           "host\tip\tchassis\tslot\nn1\t10.0.0.1  c1\t1\n",
           "host,name,chassis,slot\nn1 c1 1\n",
       }) {
    EXPECT_THAT([&] { read(text); }, fails_with("line 2")) << text;
  }
  EXPECT_THAT(
      [&] { read("Node Name  Chassis  Slot  System\nn1         c1       1     Debian 12\n"); },
      fails_with("\"c1\" under \"Chassis\""));
  EXPECT_THAT([&] { read("Node,Chassis,Chassis\nName,Slot,ID\nn1,1,c1\n"); }, fails_with("twice"));
}

TEST_F(TopologyFile, RefusesSingleBlanksBetweenMoreThanTwoColumns) {
  for (const char* text : {
           "Node Name Chassis Slot OS\nn1 c1 1 Debian 12\n",
           "Node Label Chassis Slot OS\nn1 c1 1 Debian 12\n",
           "host IP Address rack slot OS\nn1 10.0.0.1 r1 1 Debian 12\n",
           "host rack note\nn1 Row 1\n",
           "Node Label  Chassis  Slot  OS\nn1  c1  1  Debian 12\n",
           "Node Label Chassis Slot\nn1\tc1\t1\tnew\n",
           "Host  Chassis  Slot  OS\nn1   1   Fedora 40\n",
           "host,chassis,slot,os\nn1 1 Debian 12\n",
           "host\tslot\tchassis\nn1\tSlot 1\n",
       }) {
    EXPECT_THAT([&] { read(text); },
                AllOf(fails_with("a single blank"), fails_with("commas or tabs, or align")))
        << text;
  }
}

TEST_F(TopologyFile, ReadsBlanksThatSeparateOneWay) {
  for (const char* text : {
           "chassis host\nc1 n1\n",
           "host id chassis\nn1   17 c1\n",
           "host room chassis slot\nn1   Süd1 c1         1\n",
           "host  room  chassis\nn1  a-long-name  c1\n",
           "\"host\" \"slot\" \"chassis\"\n\"n1\" 1 \"c1\"\n",
           "host\tslot\tchassis\nn1\t1   c1\n",
       }) {
    EXPECT_EQ(read(text).domain_of("n1"), "c1") << text;
  }
}

TEST_F(TopologyFile, KnowsATitleThatEndsInAShortenedNumber) {
  EXPECT_EQ(read("Host,Rack,Chassis No.\nn1,r1,c1\nn2,r1,c2\n").domain_of("n2"), "c2");
}

TEST_F(TopologyFile, RefusesACommentThatWouldSplitADomain) {
  for (const char* text :
       {"host,chassis\nn1,c1\nn2,c1   #2024-05 new PSU\n",
        "host,chassis\nn1,c1 #4711\nn2,c1 #4712\n", "host,chassis\nn1,left\nn2,left #4711\n",
        "host,chassis\nn1,left #2nd fan\nn2,left #3rd fan\n"}) {
    EXPECT_THAT([&] { read(text); }, testing::ThrowsMessage<std::invalid_argument>(
                                         testing::HasSubstr("begin a comment")))
        << text;
  }
  EXPECT_EQ(read("host,chassis\nn1,\"r1 #2 left\"\n").domain_of("n1"), "r1 #2 left");
}

using Columns = std::vector<std::vector<std::string>>;

TEST_F(TopologyFile, RefusesSuchACommentWithOrWithoutABlank) {
  for (const auto& domains : Columns{{"c1", "c1#2024 new fan"},
                                     {"C-01", "c1#2024"},
                                     {"left", "left#2"},
                                     {"1", "1.0#2024"},
                                     {"1.0", "1 #2024"},
                                     {"Row 1 Rack #1", "Row 1 Rack #2", "hall"},
                                     {"c1", "n/a #2024 removed"},
                                     {"c1#2023 batch", "c1#2024 batch"},
                                     {"c1#4711", "c1#4712", "c2"},
                                     {"c1#4711", "c1#4712"},
                                     {"left #4711", "left #4712"},
                                     {"left#2 fans", "left#3 disks"},
                                     {"rack#1", "rack#1#2024 new fan"},
                                     {"Rack #1", "Rack #1#4711", "Rack #2"}}) {
    EXPECT_THAT([&] { read_domains(domains); }, fails_with("begin a comment")) << domains[1];
  }
}

TEST_F(TopologyFile, RefusesNamesThatReadTheSameInAnyScript) {
  for (const auto& domains : Columns{{"rack-1", "rack\u20111"},
                                     {"rack12", "rack1\u200E2"},
                                     {"Bob's", "Bob\u00B4s"},
                                     {"S\u00FCd", "Su\u0308d"},
                                     {"Vi\u1EC7t", "Vi\u00EA\u0323t"},
                                     {"\uB799", "\u1105\u1162\u11A8"},
                                     {"Straße", "STRASSE"},
                                     {"Łódź", "łódź"},
                                     {"Шкаф 1", "шкаф 1"},
                                     {"ΔΙΑΔΡΟΜΟΣ", "διαδρομος"},
                                     {"c1", "\u04411"},
                                     {"ラック1", "ﾗｯｸ①"},
                                     {"r3", "r\u0663"},
                                     {"1", "1,0"}}) {
    EXPECT_THAT([&] { read_domains(domains); }, fails_with("too like")) << domains[1];
  }
}

TEST_F(TopologyFile, ShowsBothNamesThatDifferOnlyInAnAccentHyphenOrDecimalMark) {
  for (const auto& domains : Columns{{"Süd", "Sud"},
                                     {"Allée 1", "Allèe 1"},
                                     {"Łódź", "Lodz"},
                                     {"Øst", "Ost"},
                                     {"A", "Ä"},
                                     {"Νότος", "Νοτος"},
                                     {"Жёлтый", "Желтый"},
                                     {"r-1", "rー1"},
                                     {"r-1", "r—1"},
                                     {"1.5", "1,5"}}) {
    EXPECT_THAT([&] { read_domains(domains); },
                fails_with(fmt::format("\"{}\" is too like \"{}\"", domains[1], domains[0])));
  }
}

TEST_F(TopologyFile, RefusesAWordForNoDomainOrForTheOneAbove) {
  for (const char* word : {"ibid.", "dito", "undefined", "Not assigned", "\u2026", "\u00BB"}) {
    EXPECT_THAT([&] { read_domains({"c1", word}); }, fails_with("placeholder")) << word;
  }
  for (const char* word : {"s.o.", "同上", "то же"}) {
    EXPECT_THAT([&] { read_domains({"c1", word, word, "c2", word}); }, fails_with("as above"));
  }
  EXPECT_EQ(read("n[1-4] c1\nio1 hall\nn[5-8] c2\nio2 hall\n").domain_of("io2"), "hall");
}

TEST_F(TopologyFile, KeepsApartNamesThatReadOneWay) {
  for (const auto& domains : Columns{{"rack#3", "rack#4", "rack 1", "hall"},
                                     {"rack#1 left", "rack#1 right", "rack#2 left"},
                                     {"C6400#1", "C6400#2A", "hall"},
                                     {"R1#1", "R1#2", "R2#1"},
                                     {"Rack #1-1", "Rack #1-2"},
                                     {"Row 1 Rack #1", "Row 1 Rack #2"},
                                     {"Row 1 Rack#1 left", "Row 1 Rack#2 left", "hall"},
                                     {"c1 #2024 new fan", "c2"},
                                     {"Å", "Ö", "Æ", "É"},
                                     {"Шкаф А", "Шкаф Б", "Шкаф В", "Шкаф И", "Шкаф Й"},
                                     {"α", "β", "γ", "ν", "υ"},
                                     {"机柜甲", "机柜乙", "가", "각", "か", "が", "क", "का"},
                                     {"★", "☆", "\U0001F534", "\U0001F535"},
                                     {"\xC4", "\xD6", "\xE4\xB8", "\xF0"},
                                     {"1", "1-0", "1,5", "10"},
                                     {"c1", "c1", "spare", "c2", "c2", "spare"},
                                     {"a", "b", "c", "b"}}) {
    const Topology topology = read_domains(domains);
    for (size_t i = 0; i < domains.size(); ++i) {
      EXPECT_EQ(topology.domain_of(fmt::format("n{}", i)), domains[i]);
    }
  }
}

TEST_F(TopologyFile, NoOtherCellOfAnExportChangesItsHostsOrDomains) {
  const std::vector<std::string> titles{"Notes", "#", "Serial #", "# of cores", "\"Two\nlines\""};
  const std::vector<std::string> notes{"\"fan replaced\r\ncheck in May\"",
                                       "\"a,b;c\t\"\"d\"\"\n# e\nn9,c9\n\"",
                                       "#N/A",
                                       "#REF!",
                                       "ticket # 5",
                                       "Nov '24",
                                       "'24",
                                       "19\" wide",
                                       "[old",
                                       "C:\\",
                                       "Total loss",
                                       "Nodes=2",
                                       "\u98CE\uFF0C\u6247\uFF1B",
                                       "\u201Cnew"};
  for (const char* separator : {",", ";", "\t"}) {
    for (const int column : {0, 1, 2}) {
      for (size_t pick = 0; pick < titles.size() * notes.size(); ++pick) {
        std::string text;
        const auto add = [&](std::vector<std::string> cells, const std::string& other) {
          cells.insert(cells.begin() + column, other);
          text += cells[0] + separator + cells[1] + separator + cells[2] + "\r\n";
        };
        add({"Host", "Chassis"}, titles[pick % titles.size()]);
        add({"n1", "c1"}, "x");
        add({"n2", "c2"}, notes[pick / titles.size()]);
        add({"n3", "c2"}, "y");
        SCOPED_TRACE(text);
        EXPECT_NO_THROW({
          const Topology topology = read(text);
          EXPECT_THAT(topology.hosts(), ElementsAre("n1", "n2", "n3"));
          EXPECT_EQ(topology.domain_of("n2"), "c2");
        });
      }
    }
  }
}

TEST_F(TopologyFile, ALetterMayFollowTheNumberSignOfARack) {
  for (const char* text :
       {"host,rack\nn1,Rack #A1\nn2,Rack #A2 # new\n", "n1,Rack #A1\nn2,Rack #A2\n",
        "rack,host\nRack #A1,n1\nRack #A2,n2\n", "Host,Rack #,Slot\nn1,Rack #A1,1\nn2,Rack #A2,2\n",
        "tag,host,rack\n#17,n1,Rack #A1\n#18,n2,Rack #A2\n"}) {
    EXPECT_EQ(read(text).domain_of("n2"), "Rack #A2") << text;
  }
  for (const auto& domains : Columns{{"Schrank #A1", "Schrank #A2"},
                                     {"Rack #North", "Rack #South"},
                                     {"Rack # 1", "Rack # 2"},
                                     {"R1#A", "R1#B"}}) {
    EXPECT_THAT([&] { read_domains(domains); }, fails_with("begin a comment")) << domains[0];
  }
  EXPECT_THAT([&] { read("tag,host,rack\n17,n1,a\n#18,n2,b\n"); }, fails_with("row or a comment"));
  EXPECT_THAT([&] { read("host,x,rack\nn1,\"\n\",a\nn2,,#REF!\n"); }, fails_with("line 4"));
}

TEST_F(TopologyFile, ACommentInATableWithAHeaderIsNoPartOfAName) {
  for (const char* text : {"host,rack # or chassis, if known\nn1,a\nn2,a#new, \"see\nn3,b\n",
                           "# note, host, rack\nhost,rack\nn1,a # A1\nn2,a # A2\n#n4,c\nn3,b #x\n",
                           "host,rack,note\nn1,a # fan, PSU\nn2,\"a\" # x,y\nn3,b,z # p, q\n",
                           "rack,host\na,n1 # fan\n#c,n4\na,n2\nb,n3\n",
                           "tag,host,rack\n1,n[1,2],a\n# 4,n4,c\n3,n3,'b'\n",
                           "host,rack,note\nn1,a,\"\nn2,a,\"\nn3,b,\n"}) {
    SCOPED_TRACE(text);
    const Topology topology = read(text);
    EXPECT_THAT(topology.hosts(), ElementsAre("n1", "n2", "n3"));
    EXPECT_EQ(topology.domain_of("n1") + topology.domain_of("n2") + topology.domain_of("n3"),
              "aab");
  }
}

TEST_F(TopologyFile, KeepsWholeDomainNames) {
  const Topology commas =
      read("n1,Rack 1\nn2,\"row 2, left\"\nn3,rack#3\nn4,Bob's # x\nn5,Rack #5\n");
  EXPECT_EQ(commas.domain_of("n1"), "Rack 1");
  EXPECT_EQ(commas.domain_of("n2"), "row 2, left");
  EXPECT_EQ(commas.domain_of("n3"), "rack#3");
  EXPECT_EQ(commas.domain_of("n4"), "Bob's");
  EXPECT_EQ(commas.domain_of("n5"), "Rack #5");
  const Topology blanks = read("n2 \"row 2, left\"\nn3 rack#3\n");
  EXPECT_EQ(blanks.domain_of("n2"), "row 2, left");
  EXPECT_EQ(blanks.domain_of("n3"), "rack#3");
}

TEST_F(TopologyFile, NeverTakesAHostForPartOfADomain) {
  for (const char* text : {"n1 c1\nn2,login \"c1\"\n", "host domain\nn1 c1\nn2,login c1\n",
                           "n1 c1\nn2,login c1\n", "n2,login c1\nn1 c1\n"}) {
    EXPECT_EQ(read(text).domain_of("login"), "c1") << text;
  }
  EXPECT_EQ(read("cn1,gpu1,fat1 a\n").domain_of("fat1"), "a");
  EXPECT_EQ(read("rack1n1,Rack 1\nrack2n1,Rack 2\n").domain_of("rack2n1"), "Rack 2");
  EXPECT_EQ(read("host,domain\nn1,row east\n").domain_of("n1"), "row east");
  EXPECT_EQ(read("n1, \"row east\"\n").domain_of("n1"), "row east");
  for (const char* text :
       {"n1,c1\nn2,login c1\n", "n1, n2 1\nn3, n4 1\n", "n1,login left\nn2,gate left\n"}) {
    EXPECT_THAT([&] { read(text); }, fails_with("may be a list of hosts")) << text;
  }
  EXPECT_THAT([&] { read("n1 1\nn2, n3 1\n"); }, fails_with("more columns"));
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
      {"n1 a\nn2\n", "line 2: \"n2\" has no domain"},
      {"host,rack\nn1,a\nn2,\n", "line 3: \"n2\" has no domain"},
      {"host,rack\nn1,a\n,b\n", "line 3: \",b\" needs a host and its domain"},
      {"host,cores\nn1,64\nn2,32\n", "a header with no column of domains"},
      {"n1 10.0.0.1\nn2 10.0.0.2\n", "has an address"},
      {"SwitchName=a Nodes=n[1-2]\nSwitchName=b Nodes=n[2-3]\n", "line 2: host \"n2\" is in \"b\""},
      {"SwitchName=a Nodes=n1 SwitchName=b Nodes=n2\n", "give each group a line"},
      {"- topology: t\n  flat: true\n", "no tree, block, ring or torus3d"},
      {"- topology: t\n  tree: [\n", "topology.yaml"},
      {"- topology: t\n  tree:\n    switches: a\n", "line 3: \"switches must be a list"},
      {"- topology: t\n  block:\n    blocks:\n    - nodes: n1\n", "line 4: \"block is missing"},
      {"- topology: t\n  ring:\n    rings:\n    - {ring: a, nodes: 'n[2-1]'}\n", "line 4"},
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
      {"SwitchName=a Nodes\n", "needs a value"},
      {"SwitchName=a Nodes=\n", "lists no hosts"},
      {"SwitchName=a Node=n1\n", "no key of topology.conf"},
      {"Nodes=n1\n", "needs a SwitchName"},
      {"n1,a\nn2,N/A\n", "placeholder"},
      {"n1,a\nn2,<NA>\n", "placeholder"},
      {"n1,a\nn2,\"\"\"\"\n", "placeholder"},
      {"n1,a\nn2,Ditto\n", "placeholder"},
      {"n1,a\nn2,-do-\n", "placeholder"},
      {"n1,a\nn2,TBA\n", "placeholder"},
      {"n1,a\nn2,\u2033\n", "placeholder"},
      {"n1,a\nn2,\u3003\n", "placeholder"},
      {"n1,a\nn2,\u2014\n", "placeholder"},
      {"n1,a\nn2,--\n", "placeholder"},
      {"Cluster map\nn1 a\nn2 b\n", "line 1: \"Cluster map\" looks like a title"},
      {"n[1-8],a\nExported,2024-05-01\n", "line 2: \"Exported,2024-05-01\" looks like a title"},
      {"n1,rack 7\nn2,Rack-07\n", "line 2: domain \"Rack-07\" is too like \"rack 7\" of line 1"},
      {"n1,<b>a</b>\n", "has HTML"},
      {"SwitchName=a\n", "lists no hosts"},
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

std::string slurms(std::string_view address, std::string_view pattern, std::string node = "n1") {
  return domain_from_slurm(address, pattern, {&node, 1});
}

TEST(Topology, TakesSlurmsLeafSwitch) {
  EXPECT_EQ(slurms("core.leaf3.n1", "switch.switch.node"), "leaf3");
  EXPECT_EQ(slurms("core.leaf3.n1", "switch.switch.node", "unknown"), "leaf3");
  EXPECT_EQ(slurms("core.leaf3.n1.site.org", "switch.switch.node", "n1.site.org"), "leaf3");
  EXPECT_EQ(slurms("core.leaf3.n1", ""), "leaf3");
  EXPECT_EQ(slurms(".leaf3.n1", "switch.switch.node"), "leaf3");
  EXPECT_EQ(slurms("core[1-4],top.leaf[2-3].n1", "switch.switch.node"), "leaf[2-3]");
  EXPECT_EQ(slurms("..n1", "switch.switch.node"), "");
  EXPECT_EQ(slurms("n1.site.org", "node"), "");
  EXPECT_EQ(slurms("", ""), "");
}

TEST(Topology, TellsLeavesApartWhateverDotsTheirNamesHave) {
  EXPECT_EQ(slurms("core.sw.1.2.n1", "switch.switch.node"), "sw.1.2");
  for (const std::string& top : {std::string("a.1,b.1"), "a." + std::string(300, 'x')}) {
    const auto domain = [&](const std::string& leaf, const std::string& node) {
      return slurms(top + "." + leaf + "." + node, "switch.switch.node", node);
    };
    EXPECT_EQ(domain("sw.1.1", "n1"), domain("sw.1.1", "n2.site"));
    EXPECT_NE(domain("sw.1.1", "n1"), domain("sw.1.2", "n2"));
    EXPECT_NE(domain("sw.1.1", "n1"), domain("sw.2.1", "n2"));
    EXPECT_LE(domain("sw.1.1", "n1").size(), 255);
  }
}

TEST(Topology, TakesSlurmsBlockRingOrTorus) {
  EXPECT_EQ(slurms("b1.n1", "block.node"), "b1");
  EXPECT_EQ(slurms("b.1.n1", "block.node"), "b.1");
  EXPECT_EQ(slurms("ring0:3.n1", "ring:position.node"), "ring0");
  EXPECT_EQ(slurms("row:a.ring0:3.n1", "ring:position.node"), "row:a.ring0");
  EXPECT_EQ(slurms("pod1:0:3:1.n1", "torus:x:y:z.node"), "pod1");
}

TEST(Topology, RefusesAnAddressThatItCannotBeSureOf) {
  const auto fails_with = [](const char* words) {
    return ThrowsMessage<std::invalid_argument>(HasSubstr(words));
  };
  EXPECT_THAT([] { slurms("g1.3.n1", "group.slot.node"); }, fails_with("not that of a tree"));
  EXPECT_THAT([] { slurms("ring0:3.n1", ""); }, fails_with("not that of a tree"));
  EXPECT_THAT([] { slurms("leaf.n1", "switch.switch.node"); }, fails_with("more parts"));
  EXPECT_THAT([] { slurms("pod:1.n1", "torus:x:y:z.node"); }, fails_with("more parts"));
  EXPECT_THAT([] { slurms("a.b.c", "switch.node"); }, fails_with("SLURMD_NODENAME"));
}

}  // namespace
}  // namespace holdfast::core
