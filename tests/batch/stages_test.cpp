#include "tools/batch/stages.h"

#include <gtest/gtest.h>

namespace holdfast::tools {
namespace {

using Words = std::vector<std::string>;

Invocation named(const std::string& series, const Words& command, const Words& variables = {}) {
  return describe_invocation(series, true, command, "/work", variables);
}

Stage done(Invocation invocation) { return {"", 1, std::move(invocation), true}; }
Stage interrupted(Invocation invocation) { return {"", 1, std::move(invocation), false}; }

TEST(Stages, OneThatIsSkippedIsNotTakenForTheNext) {
  const std::vector stages{done(named("/land", {"model"})), interrupted(named("/sea", {"model"}))};
  EXPECT_EQ(find_stage(stages, named("/sea", {"model"}, {"TMPDIR=/new"}), 2), 1U);
  EXPECT_EQ(find_stage({stages.data(), 1}, named("/sea", {"model"}), 2), std::nullopt);
}

TEST(Stages, NewFoldersAndArgumentsInEachRunChangeNothing) {
  const auto in = [](const std::string& path) { return named(path, {"model", "--out", path}); };
  const std::vector stages{done(in("/run-0/stage-1")), interrupted(in("/run-0/stage-2"))};
  EXPECT_EQ(find_stage(stages, in("/run-1/stage-2"), 2), 1U);
  EXPECT_NE(find_stage(stages, in("/run-1/stage-1"), 2), 1U);
}

TEST(Stages, ThoseThatShareASeriesKeepApart) {
  const auto of = [](const std::string& part, const std::string& run) {
    return named("/saved", {"model"}, {"PART=" + part, "RUN=" + run});
  };
  std::vector stages{done(of("land", "0")), interrupted(of("sea", "0"))};
  EXPECT_EQ(find_stage(stages, of("land", "1"), 2), 0U);
  EXPECT_EQ(find_stage(stages, of("sea", "1"), 2), 1U);
  for (Stage& stage : stages) stage.last_run = 2;
  EXPECT_EQ(find_stage(stages, of("ice", "1"), 2), std::nullopt);
}

TEST(Stages, AnotherProgramWithAnotherSeriesIsNew) {
  const std::vector stages{interrupted(named("/saved", {"/run-0/model"}))};
  EXPECT_EQ(find_stage(stages, named("/checked", {"check"}), 2), std::nullopt);
  EXPECT_EQ(find_stage(stages, named("/saved-1", {"/run-1/model"}), 2), 0U);
}

TEST(Stages, ALaunchGetsItsStageBackFromOneThatOnlyResembledIt) {
  Stage taken{"", 2, named("/checked", {"model", "--check"})};
  taken.runs = {{"/checked"}, {"/saved"}};
  EXPECT_EQ(find_stage({&taken, 1}, named("/saved", {"model"}), 2), 0U);
  EXPECT_EQ(find_stage({&taken, 1}, named("/third", {"model"}), 2), std::nullopt);
}

TEST(Stages, AScriptThatRequeuesItselfAfterEachPieceCarriesOn) {
  const std::vector stages{done(named("/saved", {"model", "--year", "1"}))};
  EXPECT_EQ(find_stage(stages, named("/saved", {"model", "--year", "2"}), 2), 0U);
}

}  // namespace
}  // namespace holdfast::tools
