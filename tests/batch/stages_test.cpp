#include "command/batch/stages.h"

#include <gtest/gtest.h>

namespace holdfast::tools {
namespace {

Invocation call(const std::string& series, const std::string& command) {
  return {"", series, command};
}
Stage done(Invocation invocation, uint32_t run = 1) {
  return {"", run, std::move(invocation), true};
}
Stage interrupted(Invocation invocation, uint32_t run = 1) {
  return {"", run, std::move(invocation), false};
}

// What a launch in the second run makes of them.
std::string reading(const std::vector<Stage>& stages, const Invocation& invocation) {
  if (const auto index = find_stage(stages, invocation, 2)) return "is " + std::to_string(*index);
  std::string text = "new";
  for (const size_t index : doubtful_stages(stages, invocation, 2)) {
    text += " or " + std::to_string(index);
  }
  return text;
}

TEST(Stages, OneThatIsSkippedIsNotTakenForTheNext) {
  const Invocation land = call("/land", "model"), sea = call("/sea", "model");
  EXPECT_EQ(reading({done(land), interrupted(sea)}, sea), "is 1");
  EXPECT_EQ(reading({done(land)}, sea), "new");
}

TEST(Stages, ThoseThatShareASeriesKeepApart) {
  const Invocation land = call("", "land"), sea = call("", "sea"), ice = call("", "ice");
  EXPECT_EQ(reading({done(land), interrupted(sea)}, land), "is 0");
  EXPECT_EQ(reading({done(land), interrupted(sea)}, sea), "is 1");
  EXPECT_EQ(reading({done(land), done(sea, 2)}, ice), "new");
  EXPECT_EQ(reading({done(land), interrupted(sea, 2)}, ice), "new");
}

TEST(Stages, AnotherCallMayOrMayNotCarryOnAnInterruptedOne) {
  const std::vector stages{interrupted(call("/saved", "model"))};
  EXPECT_EQ(reading(stages, call("/checked", "model")), "new or 0");
  EXPECT_EQ(reading(stages, call("/saved", "model --check")), "new or 0");
  EXPECT_EQ(reading(stages, call("/checked", "check")), "new or 0");
}

TEST(Stages, AnotherCallMayOrMayNotCarryOnTheLastInItsSeries) {
  EXPECT_EQ(reading({done(call("/saved", "year 1"))}, call("/saved", "year 2")), "new or 0");
}

TEST(Stages, OneCallThatARunMakesTwiceIsInDoubt) {
  const Invocation model = call("", "model");
  EXPECT_EQ(reading({done(model), interrupted(model)}, model), "new or 1 or 0");
  EXPECT_EQ(reading({interrupted(model, 2)}, model), "new or 0");
  EXPECT_EQ(reading({done(model, 2)}, model), "new");
}

TEST(Stages, ANameLeavesNoDoubt) {
  const Invocation model{"model"}, check{"check"}, unnamed = call("", "model");
  EXPECT_EQ(reading({interrupted(model)}, model), "is 0");
  EXPECT_EQ(reading({interrupted(model, 2)}, model), "is 0");
  EXPECT_EQ(reading({interrupted(model)}, unnamed), "new");
  EXPECT_EQ(reading({interrupted(unnamed)}, check), "new");
}

}  // namespace
}  // namespace holdfast::tools
