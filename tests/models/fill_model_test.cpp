#include "tests/models/fill_model.h"

#include <gtest/gtest.h>

#include <iostream>

namespace holdfast::core::models::fills {
namespace {

constexpr Bounds kBounds{.writes = 2, .faults = 3};

TEST(FillModel, NoOrderOfWritesFaultsAndCopiesLosesAKeyOrGivesAWrongAnswer) {
  const Finding finding = explore(kBounds);
  EXPECT_EQ(finding.counterexample, "");
  std::cout << finding.states << " states\n";
}

TEST(FillModel, EachRuleIsNeeded) {
  for (uint8_t rule = 0; rule <= static_cast<uint8_t>(Rule::kLast); ++rule) {
    const Finding finding = explore(kBounds, static_cast<Rule>(rule));
    EXPECT_NE(finding.counterexample, "") << "rule " << int{rule};
    std::cout << "without rule " << int{rule} << ": " << finding.counterexample << "\n";
  }
}

}  // namespace
}  // namespace holdfast::core::models::fills
