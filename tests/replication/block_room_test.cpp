#include "protocol/replication/block_room.h"

#include "tests/replication/one_rank.h"

namespace holdfast::core {
namespace {

// The room of a range in a large job.
class Places : public OneRank {
 protected:
  Places() {
    context.view =
        View::launch(std::make_shared<Layout>(uniform_sites(9, 1, 1), 3), std::vector<Address>(9));
    context.settings.link_budget = 8;
  }

  BlockRoom::Ticket ask(uint32_t node, uint64_t bytes = 1, std::optional<WriteId> id = {}) {
    context.now += milliseconds(1);
    const Request request{
        .path = {.origin = {{node}}, .number = ++number_}, .guest = id, .began = context.now};
    return room_.ask(request, bytes, limit);
  }
  // Its call began before all others, but it was slow to get here.
  BlockRoom::Ticket ask_late(uint32_t node, uint64_t bytes) {
    return room_.ask({.path = {.origin = {{node}}, .number = ++number_}, .began = start_}, bytes,
                     limit);
  }
  void pass(Duration time) {
    context.now += time;
    room_.review(limit);
  }
  void end(BlockRoom::Ticket& ticket) {
    ticket.reset();
    pass({});
  }

  uint64_t limit = 100;

 private:
  BlockRoom room_{context};
  Time start_ = context.now;
  uint64_t number_ = 0;
};

TEST_F(Places, NodesWhoseBlocksOverlapLetAThirdIn) {
  std::vector first = {ask(1), ask(2)};
  const auto third = ask(3);
  const std::vector next = {ask(1), ask(2)};
  EXPECT_FALSE(third->is_granted);
  for (auto& each : first) end(each);
  EXPECT_TRUE(third->is_granted);
}

TEST_F(Places, SmallBlocksPassALargeOneButLeaveItItsRoom) {
  context.settings.link_budget = 100;
  std::vector first = {ask(1, 50), ask(2, 50), ask(3, 10)};
  const auto large = ask(4, 500);
  const std::vector next = {ask(5, 40), ask(6, 40), ask(7, 40)};
  EXPECT_FALSE(large->is_granted);
  EXPECT_TRUE(next[0]->is_granted);
  for (auto& each : first) end(each);
  EXPECT_TRUE(large->is_granted);
}

TEST_F(Places, ABlockThatWaitsForYoungerOnesOfItsNodeHoldsUpNoOtherNode) {
  const std::vector younger = {ask(1, 40), ask(1, 40)};
  const auto older = ask_late(1, 40);
  EXPECT_FALSE(older->is_granted);
  EXPECT_TRUE(ask(2, 40)->is_granted);
}

TEST_F(Places, NorDoesOneWhoseShareHasShrunkSinceItWasPassed) {
  auto first = ask(1, 60);
  const auto older = ask(1, 70);
  const auto passing = ask(1, 40);
  ASSERT_TRUE(!older->is_granted && passing->is_granted);
  limit = 70;
  end(first);
  EXPECT_FALSE(older->is_granted);
  EXPECT_TRUE(ask(2, 10)->is_granted);
}

TEST_F(Places, ABlockOfAnySizeFitsBesideThatOfASlowNode) {
  const std::vector slow = {ask(1, 500), ask(1, 500)};
  auto healthy = ask(2, 500);
  EXPECT_FALSE(healthy->is_granted);
  pass(kAmpleTime);
  EXPECT_TRUE(healthy->is_granted);
  const auto next = ask(3, 500);
  pass(kAmpleTime / 2);
  EXPECT_FALSE(slow[1]->is_granted || next->is_granted);
  end(healthy);
  EXPECT_TRUE(next->is_granted);
}

TEST_F(Places, ARewriteNeedsNoTurn) {
  const std::vector others = {ask(1), ask(2), ask(3)};
  EXPECT_TRUE(ask(0, 1, WriteId{{kRewriter}, 1})->is_granted);
}

TEST_F(Places, TwoBlocksThatStopLeaveTheNextPutTimeToSucceed) {
  const std::vector stopped = {ask(1), ask(2)};
  const auto third = ask(3);
  pass(kCallDeadline / 2);
  EXPECT_TRUE(third->is_granted);
}

}  // namespace
}  // namespace holdfast::core
