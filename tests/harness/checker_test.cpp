#include "testing/harness/checker/checker.h"

#include <gtest/gtest.h>

#include "tests/harness/story.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;

using core::Op::kAdd, core::Op::kErase, core::Op::kEraseIf, core::Op::kGet, core::Op::kPut,
    core::Op::kPutIf, core::Op::kSettle, core::Op::kWait;
using enum core::Status;
using Step = Story::Step;

// Steps read: call, begin, end, status, version, value, argument, rank, audit.
constexpr Step kFirstPut{kPut, 0, 1, kOk, 10, 'a'};
constexpr Step kSecondPut{kPut, 2, 3, kOk, 20, 'b'};
constexpr Step kUnknownPut{kPut, 2, 3, kUnknown, 0, 'b'};
constexpr uint64_t kTicket = Story::kTicket;

struct Case {
  const char* name;
  const char* flaws;
  Story story;
};

std::vector<Case> cases() {
  return {
      {"a get during a put sees either",
       "",
       {kFirstPut,
        {kPut, 2, 9, kOk, 20, 'b'},
        {kGet, 3, 4, kOk, 10, 'a'},
        {kGet, 5, 6, kOk, 20, 'b'}}},
      {"an old value", "stale", {kFirstPut, kSecondPut, {kGet, 4, 5, kOk, 10, 'a'}}},
      {"new then old during one put",
       "stale",
       {kFirstPut,
        {kPut, 2, 9, kOk, 20, 'b'},
        {kGet, 3, 4, kOk, 20, 'b'},
        {kGet, 5, 6, kOk, 10, 'a'}}},
      {"not found after a put", "stale", {kFirstPut, {kGet, 2, 3, kNotFound}}},
      {"not found after an erase",
       "",
       {kFirstPut, {kErase, 2, 3, kOk, 20}, {kGet, 4, 5, kNotFound}}},
      {"an erased value returns",
       "stale",
       {kFirstPut, {kErase, 2, 3, kOk, 20}, {kGet, 4, 5, kOk, 10, 'a'}}},
      {"erasing nothing succeeds", "wrong", {{kErase, 2, 3, kOk, 20}}},
      {"the audit finds an old value",
       "lost",
       {kFirstPut, kSecondPut, {kGet, 4, 5, kOk, 10, 'a', 0, 0, true}}},
      {"the audit finds nothing", "lost", {kFirstPut, {kGet, 4, 5, kNotFound, 0, 0, 0, 0, true}}},
      {"the audit gets no answer",
       "unusable",
       {kFirstPut, {kGet, 4, 5, kUnavailable, 0, 0, 0, 0, true}}},
      {"another value at a version", "wrong", {kFirstPut, {kGet, 2, 3, kOk, 10, 'z'}}},
      {"a value from nowhere", "wrong", {{kGet, 2, 3, kOk, 10, 'z'}}},
      {"a value from the future", "wrong", {{kGet, 0, 1, kOk, 20, 'b'}, kSecondPut}},
      {"a version repeats", "wrong", {kFirstPut, {kPut, 2, 3, kOk, 10, 'b'}}},
      {"a version goes back", "wrong", {kFirstPut, {kPut, 2, 3, kOk, 5, 'b'}}},
      {"one of two racers wins",
       "",
       {kFirstPut, {kPutIf, 2, 5, kOk, 20, 'b', 10}, {kPutIf, 2, 5, kConflict, 20, 'c', 10}}},
      {"both racers win",
       "twice_won",
       {kFirstPut, {kPutIf, 2, 5, kOk, 20, 'b', 10}, {kPutIf, 2, 5, kOk, 30, 'c', 10}}},
      {"both create the key",
       "twice_won",
       {{kPutIf, 2, 5, kOk, 20, 'b'}, {kPutIf, 2, 5, kOk, 30, 'c'}}},
      {"a put and an erase both win",
       "twice_won",
       {kFirstPut, {kPutIf, 2, 5, kOk, 20, 'b', 10}, {kEraseIf, 2, 5, kOk, 30, 0, 10}}},
      {"neither racer wins",
       "wrong",
       {kFirstPut, {kPutIf, 2, 5, kConflict, 20, 'b', 10}, {kPutIf, 2, 5, kConflict, 20, 'c', 10}}},
      {"a conflict with the right version",
       "wrong",
       {kFirstPut, {kPutIf, 2, 3, kConflict, 10, 'b', 10}}},
      {"a conflict with an old version",
       "stale",
       {kFirstPut, kSecondPut, {kPutIf, 4, 5, kConflict, 10, 'c', 20}}},
      {"an unknown write lands late",
       "",
       {kFirstPut, kUnknownPut, {kGet, 4, 5, kOk, 10, 'a'}, {kGet, 6, 7, kOk, 20, 'b'}}},
      {"an unknown write lands twice",
       "wrong",
       {kUnknownPut, {kGet, 4, 5, kOk, 20, 'b'}, {kGet, 6, 7, kOk, 30, 'b'}}},
      {"a settled write is missed",
       "stale",
       {kFirstPut, kUnknownPut, {kSettle, 4, 5, kOk, 20, 0, kTicket}, {kGet, 6, 7, kOk, 10, 'a'}}},
      {"a cancelled write lands",
       "refused_but_applied",
       {kUnknownPut, {kSettle, 4, 5, kCancelled, 0, 0, kTicket}, {kGet, 6, 7, kOk, 20, 'b'}}},
      {"a forgotten ticket's write lands",
       "",
       {kUnknownPut, {kSettle, 4, 5, kInvalid, 0, 0, kTicket}, {kGet, 6, 7, kOk, 20, 'b'}}},
      {"settles disagree",
       "wrong",
       {kUnknownPut,
        {kSettle, 4, 5, kCancelled, 0, 0, kTicket},
        {kSettle, 6, 7, kOk, 20, 0, kTicket}}},
      {"an unavailable write lands",
       "refused_but_applied",
       {{kPut, 2, 3, kUnavailable, 0, 'b'}, {kGet, 6, 7, kOk, 20, 'b'}}},
      {"a full write lands",
       "refused_but_applied",
       {{kPut, 2, 3, kFull, 0, 'b'}, {kGet, 6, 7, kOk, 20, 'b'}}},
      {"an erase that never returned", "", {kFirstPut, {kErase, 2}, {kGet, 4, 5, kNotFound}}},
      {"a value outlives such an erase",
       "stale",
       {kFirstPut, {kErase, 2}, {kGet, 4, 5, kNotFound}, {kGet, 6, 7, kOk, 10, 'a'}}},
      {"one such erase lets the key be created again only once",
       "twice_won",
       {kFirstPut, {kErase, 2}, {kPutIf, 4, 5, kOk, 20, 'b'}, {kPutIf, 6, 7, kOk, 30, 'c'}}},
      {"adds sum up", "", {{kAdd, 0, 5, kOk, 10, 3, 3}, {kAdd, 0, 5, kOk, 20, 7, 4}}},
      {"an add counts twice",
       "twice_won",
       {{kAdd, 0, 1, kOk, 10, 3, 3}, {kAdd, 2, 3, kOk, 30, 11, 4}}},
      {"an add is dropped", "wrong", {{kAdd, 0, 1, kOk, 10, 3, 3}, {kAdd, 2, 3, kOk, 30, 4, 4}}},
      {"an unknown add counts once",
       "",
       {{kAdd, 0, 1, kUnknown, 0, 0, 3}, {kAdd, 2, 3, kOk, 30, 7, 4}}},
      {"an unknown add counts twice",
       "twice_won",
       {{kAdd, 0, 1, kUnknown, 0, 0, 3},
        {kAdd, 2, 3, kOk, 30, 7, 4},
        {kAdd, 4, 5, kOk, 50, 11, 1}}},
      {"a wait times out as a put lands",
       "",
       {kFirstPut, kSecondPut, {kWait, 2, 9, kTimeout, 0, 0, 10}}},
      {"a wait misses a put", "stale", {kFirstPut, kSecondPut, {kWait, 4, 9, kTimeout, 0, 0, 10}}},
      {"a wait ends early", "wrong", {kFirstPut, {kWait, 4, 9, kOk, 10, 'a', 10}}},
      {"a slow call", "overdue", {{kGet, 0, 2001, kNotFound}}},
      {"a call that hangs", "overdue", {{kGet, 0}, {kGet, 2500, 2501, kNotFound}}},
      {"a call whose process died", "", {{kGet, 0}, {kGet, 2500, 2501, kNotFound, 0, 0, 0, 1}}},
  };
}

TEST(Checker, JudgesEachKindOfHistory) {
  for (const Case& each : cases()) EXPECT_EQ(each.story.flaws(), each.flaws) << each.name;
}

TEST(Checker, UncertainClocksExcuseOnlyCloseCalls) {
  Story story{kFirstPut, kSecondPut, {kGet, 10, 11, kOk, 10, 'a'}};
  story.history.clock_uncertainty = 7ms;
  EXPECT_EQ(story.flaws(), "");
  story.history.clock_uncertainty = 6ms;
  EXPECT_EQ(story.flaws(), "stale");
}

TEST(Checker, APauseExcusesOnlyTheTimeThatItTook) {
  Story story{{kGet, 0, 22'000, kUnavailable}};
  story.history.incidents = {{"pause", {{0}}, true, Story::at(1000), Story::at(21'000)}};
  EXPECT_EQ(story.flaws(), "");
  EXPECT_EQ(check(story.history).healthy_errors, 0);
  story.history.incidents[0].end = Story::at(20'000);
  EXPECT_EQ(story.flaws(), "overdue");
}

TEST(Checker, TheStallRunsFromTheFirstFailureToTheNextSuccess) {
  Story story{{kGet, 0, 1, kNotFound}};
  for (int64_t second = 1; second <= 31; ++second) {
    EXPECT_EQ(story.flaws(), "");
    story.add({kGet, second * 1000, second * 1000 + 900, kUnavailable});
  }
  story.add({kGet, 32'000, 32'005, kNotFound});
  const Verdict verdict = check(story.history);
  EXPECT_EQ(verdict.stall, 31'005ms);
  EXPECT_EQ(verdict.healthy_errors, 31);
  EXPECT_FALSE(verdict.kept(5));
  EXPECT_TRUE(verdict.kept(4));
}

TEST(Checker, AScanListsOnceWhatExistedThroughout) {
  const auto flaws = [](int64_t begin, int64_t end, std::vector<std::string> keys) {
    Story story{kSecondPut, {kErase, 10, 11, kOk, 30}};
    story.history.scans = {{{}, "k", std::move(keys), Story::at(begin), Story::at(end)}};
    return story.flaws();
  };
  EXPECT_EQ(flaws(4, 5, {"key"}), "");
  EXPECT_EQ(flaws(2, 5, {}), "");
  EXPECT_EQ(flaws(4, 10, {}), "");
  EXPECT_EQ(flaws(4, 5, {}), "bad_scan");
  EXPECT_EQ(flaws(4, 5, {"key", "key"}), "bad_scan");
  EXPECT_EQ(flaws(4, 5, {"key", "kin"}), "bad_scan");
  EXPECT_EQ(flaws(0, 1, {"key"}), "bad_scan");
}

}  // namespace
}  // namespace holdfast::harness
