#include "tools/batch/wait_circles.h"

#include <gtest/gtest.h>

namespace holdfast::tools {
namespace {

core::KeyFamilies families_of(std::initializer_list<const char*> keys) {
  core::KeyFamilies families;
  for (const char* key : keys) families.add(key);
  return families;
}

MemberNews waiting_for(std::initializer_list<const char*> keys) {
  MemberNews news{.has_waited = true};
  for (const char* key : keys) news.awaited.push_back({key, std::chrono::seconds(9)});
  return news;
}

TEST(KeyFamilies, StandForAnyNumberOnlyWhereTheirKeysDiffer) {
  const core::KeyFamilies families = families_of({"a/7/9", "b1", "a/7/10"});
  for (const char* key : {"a/7/0", "a/7/123"}) EXPECT_TRUE(families.has(key)) << key;
  for (const char* key : {"a/8/9", "a/7/", "a/7/9/", "a/7/x", "b1", "b2", "b11", ""})
    EXPECT_FALSE(families.has(key)) << key;
}

// Two models, a filter and an exporter. The first model's forecast is missing.
class WaitCircles : public testing::Test {
 protected:
  [[nodiscard]] std::set<uint32_t> circle() const {
    return members_waiting_in_circle(news_, written_);
  }

  std::map<uint32_t, core::KeyFamilies> written_{{0, families_of({"forecast/0/1", "forecast/0/2"})},
                                                 {1, families_of({"forecast/1/2", "forecast/1/3"})},
                                                 {2, families_of({"analysis/1", "analysis/2"})}};
  std::map<uint32_t, MemberNews> news_{{0, waiting_for({"analysis/3"})},
                                       {1, waiting_for({"analysis/3"})},
                                       {2, waiting_for({"forecast/0/3"})},
                                       {3, waiting_for({"forecast/1/4"})}};
};

TEST_F(WaitCircles, LackThoseThatAreOnlyHeldUp) { EXPECT_EQ(circle(), (std::set<uint32_t>{0, 2})); }

TEST_F(WaitCircles, AreOpenedByAKeyFromOutside) {
  news_[2] = waiting_for({"forecast/0/3", "observations/3"});
  EXPECT_TRUE(circle().empty());
}

TEST_F(WaitCircles, AreOpenedByAMemberThatWorks) {
  news_[2].has_progressed = true;
  EXPECT_TRUE(circle().empty());
}

TEST_F(WaitCircles, AreOpenedByAWaitForAnAnswerInOnesOwnKey) {
  news_[0] = {.has_waited = true, .awaited = {{"forecast/0/2", std::chrono::seconds(9), true}}};
  EXPECT_TRUE(circle().empty());
}

TEST_F(WaitCircles, AreOpenedByASecondWriter) {
  written_[3] = families_of({"forecast/0/1", "forecast/5/2"});
  EXPECT_TRUE(circle().empty());
}

}  // namespace
}  // namespace holdfast::tools
