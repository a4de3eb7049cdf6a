// The C++ forms of the log, and of a ledger's results in bulk.
#include <gmock/gmock.h>

#include "tests/support/test_job.h"

namespace holdfast {
namespace {

class LogHandles : public testing::Test {
 protected:
  void TearDown() override {
    std::vector<std::jthread> closing;
    for (Store& store : stores_) closing.emplace_back([&] { EXPECT_TRUE(store.close()); });
  }

  core::TestJob job_{3};
  core::Stores stores_ =
      job_.open_stores([](Options& options) { options.retry_for = Seconds(60); });
};

TEST_F(LogHandles, AFollowerSeesEachThreadsRecordsInOrderAndGoesOnAfterATimeout) {
  Log log = stores_[0].log("out").value();
  std::vector<std::jthread> writers;
  for (const char name : {'a', 'b', 'c', 'd'}) {
    writers.emplace_back([&, name] {
      for (int count = 0; count < 50; ++count)
        EXPECT_TRUE(log.append(name + std::to_string(count)));
    });
  }
  Log other = stores_[1].log("out").value();
  std::map<char, int> seen;
  int64_t next = 0;
  for (const auto [position, record] : other.follow()) {
    ASSERT_EQ(position, next++);
    ASSERT_EQ(record.substr(1), std::to_string(seen[record[0]]++));
    if (next == 200) break;
  }
  RecordStream rest = other.follow(200, Seconds(0));
  EXPECT_THROW(rest.begin(), Error);
  ASSERT_EQ(log.append("last").number(), 200);
  EXPECT_EQ((*rest.begin()).value, "last");
  ASSERT_TRUE(log.trim(7));
  EXPECT_EQ(other.read(6).status(), Status::kTrimmed);
  EXPECT_EQ(other.read(7, {}, 3)->next(), 10);
}

TEST_F(LogHandles, ResultsAreFoundBeyondBatchesThatHaveNone) {
  Ledger ledger = stores_[2].ledger("tasks", 100'000).value();
  Claim claim = ledger.claim().value();
  ASSERT_GT(claim.index(), 65'536);
  ASSERT_TRUE(claim.finish("done"));
  std::map<int64_t, std::string> results;
  for (const auto [task, result] : ledger.results()) results[task] = result;
  EXPECT_THAT(results, testing::ElementsAre(testing::Pair(claim.index(), "done")));
}

}  // namespace
}  // namespace holdfast
