#include "testing/harness/history/history_file.h"

#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "command/system/files.h"
#include "tests/harness/story.h"

namespace holdfast::harness {
namespace {

namespace fs = std::filesystem;
using core::Op::kAdd, core::Op::kErase, core::Op::kGet, core::Op::kPutIf, core::Op::kWait;
using enum core::Status;
using testing::HasSubstr;
using testing::ThrowsMessage;

History sample() {
  History history = Story{
      {kPutIf, 5, 9, kOk, 20, 'b', 10, 3},
      {kAdd, 2, 3, kUnknown, 0, 0, ~uint64_t{0}},
      {kGet, 7, 8, kOk, 20, 'b', 0, 1, true},
      {kErase, 6}}.history;
  const std::string odd_key("\0\xff\"\n\xc3", 5);
  history.begin(odd_key, {.op = kWait, .timeout = Duration(7)});
  history.scans = {{{{4}, {1}}, "k", {"key", odd_key}, Story::at(1), Story::at(2)}};
  history.incidents = {{"kill", {{1}, {2}}, true, Story::at(4)}};
  return history;
}

std::string json_lines(const History& history) {
  std::ostringstream out;
  write_json_lines(history, out);
  return out.str();
}

History loaded(const fs::path& path) {
  History history;
  load(path, history);
  return history;
}

TEST(HistoryFile, BothFormatsKeepEverything) {
  const tools::ScratchDirectory scratch;
  save(sample(), scratch.path() / "a.history");
  std::ofstream(scratch.path() / "b.jsonl") << json_lines(sample());
  for (const char* name : {"a.history", "b.jsonl"}) {
    const History history = loaded(scratch.path() / name);
    EXPECT_EQ(json_lines(history), json_lines(sample()));
    EXPECT_EQ(history.keys(), sample().keys());
  }
  EXPECT_EQ(loaded(scratch.path()).records.size(), 2 * sample().records.size());
}

TEST(HistoryFile, OverlappingCallsGetTheirOwnAnswers) {
  const tools::ScratchDirectory scratch;
  HistoryWriter writer(scratch.path() / "a.history");
  const uint64_t first = writer.begin("first", {.begin = Story::at(1)});
  writer.begin("second", {.begin = Story::at(2)});
  writer.end(first, {.status = kNotFound, .end = Story::at(3)});
  const History history = loaded(scratch.path());  // While the writer is still open.
  ASSERT_EQ(history.records.size(), 2);
  EXPECT_EQ(history.records[0].response.end, Story::at(3));
  EXPECT_FALSE(history.records[1].returned());
}

TEST(HistoryFile, AFileCutAnywhereYieldsWhatCameBefore) {
  const tools::ScratchDirectory scratch;
  const fs::path file = scratch.path() / "a.history";
  save(sample(), file);
  size_t records = sample().records.size();
  for (auto size = fs::file_size(file); size-- > 0;) {
    fs::resize_file(file, size);
    const size_t left = loaded(file).records.size();
    ASSERT_THAT(records - left, testing::AnyOf(0, 1));
    records = left;
  }
  EXPECT_EQ(records, 0);
}

TEST(HistoryFile, OtherFilesAreRefusedByName) {
  const tools::ScratchDirectory scratch;
  std::ofstream(scratch.path() / "a.history") << "something else";
  std::ofstream(scratch.path() / "b.jsonl") << json_lines(sample()) << "{\"op\": 3}\n";
  const auto refusal = [](const char* text) {
    return ThrowsMessage<std::exception>(HasSubstr(text));
  };
  EXPECT_THAT([&] { loaded(scratch.path() / "a.history"); }, refusal("not a record"));
  EXPECT_THAT([&] { loaded(scratch.path() / "b.jsonl"); }, refusal("b.jsonl\": line 8"));
  EXPECT_THAT([&] { loaded(scratch.path() / "c"); }, refusal("No such file"));
}

}  // namespace
}  // namespace holdfast::harness
