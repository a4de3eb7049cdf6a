#include "replication/block_room.h"

#include "tests/replication/one_rank.h"

namespace holdfast::core {
namespace {

// The room of a range in a large job.
class Places : public OneRank {
 protected:
  static constexpr uint64_t kLimit = 100;

  Places() {
    context.view =
        View::launch(std::make_shared<Layout>(uniform_sites(9, 1, 1), 3), std::vector<Address>(9));
    context.settings.link_budget = 8;
  }

  BlockRoom::Ticket ask(uint32_t node, uint64_t bytes = 1, std::optional<WriteId> id = {}) {
    context.now += milliseconds(1);
    const Request request{
        .path = {.origin = {{node}}, .number = ++number_}, .guest = id, .began = context.now};
    return room_.ask(request, bytes, kLimit);
  }
  void pass(Duration time) {
    context.now += time;
    room_.review(kLimit);
  }
  void end(BlockRoom::Ticket& ticket) {
    ticket.reset();
    pass({});
  }

 private:
  BlockRoom room_{context};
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
