#include "node/guest/block_window.h"

#include <gtest/gtest.h>

#include <vector>

namespace holdfast::core {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

class Blocks : public testing::Test {
 protected:
  std::vector<BlockWindow::Flight> fill(uint64_t bytes) {
    std::vector<BlockWindow::Flight> flights;
    while (window.has_room(bytes)) flights.push_back(window.take(bytes, now));
    return flights;
  }

  // Returns how many blocks went.
  size_t round_of(uint64_t bytes, Duration takes) {
    std::vector<BlockWindow::Flight> flights = fill(bytes);
    now += takes;
    for (BlockWindow::Flight& flight : flights) window.on_done(flight, now);
    return flights.size();
  }

  BlockWindow window;
  Time now{seconds(100)};
};

TEST_F(Blocks, QuickRoundsOpenItAndSlowOnesCloseIt) {
  const size_t first = round_of(kMebibyte, milliseconds(50));
  const size_t second = round_of(kMebibyte, milliseconds(1000));
  EXPECT_GE(second, 3 * first);
  EXPECT_LE(round_of(kMebibyte, milliseconds(50)), second / 2 + 1);
}

TEST_F(Blocks, OneHugeBlockNeverShutsOutTheNext) {
  window.take(64 * kMebibyte, now);
  EXPECT_GE(fill(kMebibyte).size(), 2);
}

}  // namespace
}  // namespace holdfast::core
