#include "testing/harness/faults/fault.h"

#include <gmock/gmock.h>

#include "command/launcher/job.h"

namespace holdfast::harness {
namespace {

using core::NodeId;

std::vector<NodeId> struck(const std::string& victims, const std::vector<NodeId>& gone = {}) {
  const core::Layout layout(tools::Shape{32, 2, 4}.sites(), 4);
  const std::vector<core::Member> council = {{{10}}, {{20}}};
  return choose(parse_fault("kill:" + victims + "@1").victims, layout, council, gone, 5);
}

TEST(Fault, TextComesBackUnchanged) {
  for (const char* text : {"pause:node=3,5@10+20", "power:domain=1@0.25", "pause:all@1+3",
                           "kill:percent=5@7", "mute:council=2@1+0.5"}) {
    EXPECT_EQ(to_string(parse_fault(text)), text);
  }
}

TEST(Fault, BadTextIsRefusedWithTheForm) {
  for (const char* text :
       {"", "melt:node=1@1", "kill:node@1", "kill:node=1", "kill:node=-1@1", "kill:all=2@1",
        "kill:random=1,2@1", "kill:node=1@nan", "kill:node=1@1+x"}) {
    EXPECT_THAT([&] { parse_fault(text); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr("KIND:VICTIMS")))
        << text;
  }
}

TEST(Fault, StrikesTheNodesThatItNames) {
  using Nodes = std::vector<NodeId>;
  EXPECT_EQ(struck("node=11,2"), (Nodes{{2}, {11}}));
  EXPECT_EQ(struck("domain=2"), (Nodes{{8}, {9}, {10}, {11}}));
  EXPECT_EQ(struck("rank=0,1,63"), (Nodes{{0}, {31}}));
  EXPECT_EQ(struck("council=1", {{5}}), (Nodes{{10}}));
  EXPECT_EQ(struck("percent=5").size(), 2);
  EXPECT_EQ(struck("all", {{5}}).size(), 31);
  EXPECT_EQ(struck("group=4").size(), 4);
  EXPECT_THROW(struck("group=5"), std::invalid_argument);
  EXPECT_THROW(struck("node=32"), std::invalid_argument);
}

}  // namespace
}  // namespace holdfast::harness
