#include <gtest/gtest.h>

#include <algorithm>

#include "examples/tidewater/ensemble.h"

namespace tidewater {
namespace {

TEST(Flood, ALakeAtRestStaysAtRest) {
  const Flood before(50);
  Flood after = before;
  for (int step = 0; step < 200; ++step) after.advance(0, 0.01);
  for (size_t i = 0; i < before.block().size(); ++i) {
    ASSERT_NEAR(after.block()[i], before.block()[i], 1e-9);
  }
}

TEST(Flood, KeepsAllItsWaterAndCarriesItDownTheValley) {
  Flood flood(50);
  const double before = flood.mean_depth();
  for (int step = 0; step < 2000; ++step) flood.advance(0.2, 0.01);
  const double river_cells = 10;
  EXPECT_NEAR(flood.mean_depth() - before, 2000 * 0.5 * 0.2 * river_cells / (50 * 50), 1e-9);
  EXPECT_GE(std::ranges::min(flood.block().first(50 * 50)), -1e-12);
  const size_t far_end = 49 * 50 + 25;
  EXPECT_GT(flood.block()[far_end], Flood(50).block()[far_end] + 0.5);
}

TEST(Flood, RefusesABlockOfAnotherShape) {
  EXPECT_THROW(Flood(std::vector<double>(100)), std::invalid_argument);
  EXPECT_THROW(Flood{std::span<const double>()}, std::invalid_argument);
}

TEST(Ensemble, BlocksRunFrom64KBTo8MB) {
  EXPECT_NEAR(Ensemble::initial_state(0).block().size_bytes(), 8e6, 1e5);
  EXPECT_NEAR(Ensemble::initial_state(15).block().size_bytes(), 64e3, 2e3);
}

// Otherwise a stale or lost block could go unnoticed in the result.
TEST(Ensemble, AMemberDependsOnItsPartner) {
  Flood partner = Ensemble::initial_state(15);
  Flood first = Ensemble::initial_state(14);
  Flood second = first;
  Ensemble::advance(14, 0, first, partner);
  partner.advance(0.1, 0.01);
  Ensemble::advance(14, 0, second, partner);
  EXPECT_FALSE(std::ranges::equal(first.block(), second.block()));
}

}  // namespace
}  // namespace tidewater
