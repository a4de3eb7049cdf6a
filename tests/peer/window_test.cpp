#include "flow/window.h"

#include <gmock/gmock.h>

#include <vector>

namespace holdfast::core {
namespace {

std::vector<uint64_t> refill(Window& window) {
  std::vector<uint64_t> sent;
  window.refill([](uint64_t) { return size_t{0}; }, [&](uint64_t n) { sent.push_back(n); });
  return sent;
}

TEST(Window, LetsQueuedCallsOutInOrder) {
  Window window;
  uint64_t number = 1;
  while (window.enter(number, 0)) ++number;
  EXPECT_FALSE(window.enter(number + 1, 0));
  EXPECT_FALSE(window.enter(number + 2, 0));

  window.leave(number + 1);  // It expired in the queue.
  window.leave(5);
  window.leave(6);
  EXPECT_THAT(refill(window), testing::ElementsAre(number, number + 2));
  EXPECT_EQ(window.lowest(), 1);
}

TEST(Window, TakesTheLargestValueButNothingBehindIt) {
  Window window;
  EXPECT_TRUE(window.enter(1, size_t{64} << 20));
  EXPECT_FALSE(window.enter(2, 0));
  window.lighten(1);
  EXPECT_THAT(refill(window), testing::ElementsAre(2));
}

}  // namespace
}  // namespace holdfast::core
