#include "holdfast/store.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "tests/support/test_job.h"

namespace holdfast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

std::map<std::string, std::string> numbered(const std::string& prefix, int count) {
  std::map<std::string, std::string> pairs;
  for (int i = 0; i < count; ++i) pairs[prefix + std::to_string(i)] = std::to_string(i);
  return pairs;
}

bool all_ok(const std::vector<Result>& results) {
  return std::ranges::all_of(results, &Result::ok);
}

// Like a std::views::transform of 0, 1 and 2, which Clang 14 cannot compile.
template <class Make>
struct MadeOnTheFly {
  [[nodiscard]] MadeOnTheFly begin() const { return *this; }
  [[nodiscard]] int end() const { return 3; }
  bool operator==(int end) const { return number == end; }
  void operator++() { ++number; }
  auto operator*() const { return make(number); }

  Make make;
  int number = 0;
};
template <class Make>
MadeOnTheFly(Make) -> MadeOnTheFly<Make>;

class Job : public testing::Test {
 protected:
  static constexpr int kRanks = 5;

  void close_all() {
    std::vector<std::jthread> closing;
    for (Store& store : ranks) {
      closing.emplace_back([&store] { EXPECT_EQ(store.close().message(), ""); });
    }
  }

  Store& store() { return ranks[0]; }
  Store& other() { return ranks[1]; }

  core::TestJob job{kRanks};
  core::Stores ranks = job.open_stores();
};

TEST_F(Job, OneRankReadsWhatAnotherWrote) {
  const std::vector<double> block(100'000, 1.5);
  const Result put = store().put("block", block);
  std::vector<double> copy(block.size());
  EXPECT_EQ(other().get_into("block", copy).version(), put.version());
  EXPECT_EQ(copy, block);
  const Result item = other().get("block");
  close_all();
  EXPECT_EQ(item.value(), std::string_view(reinterpret_cast<const char*>(block.data()), 800'000));
}

TEST_F(Job, ConditionalWritesAndCounters) {
  const uint64_t version = store().put_if("task", "mine", 0).check().version();
  const Result lost = other().put_if("task", "yours", 0);
  EXPECT_EQ(lost.status(), Status::kConflict);
  EXPECT_EQ(lost.version(), version);
  EXPECT_THROW(lost.check(), Error);
  EXPECT_EQ(store().add("task").status(), Status::kInvalidArgument);
  EXPECT_EQ(other().erase_if("task", version + 1).status(), Status::kConflict);
  EXPECT_TRUE(other().erase_if("task", version));
  EXPECT_EQ(store().erase("task").status(), Status::kNotFound);
  EXPECT_EQ(store().add("task", -3).number(), -3);
}

TEST_F(Job, TheCFunctionsPassTheirArguments) {
  holdfast_store* c = store().raw();
  const uint64_t version = holdfast_put(c, "k", 1, "one", 3).version;
  EXPECT_EQ(holdfast_put_if(c, "k", 1, "two", 3, version).status, HOLDFAST_OK);
  EXPECT_EQ(Result(holdfast_get(c, "k", 1)).value(), "two");
  EXPECT_EQ(Result(holdfast_wait(c, "k", 1, version, 5)).value(), "two");
  std::string buffer = "..";
  const holdfast_result too_small = holdfast_get_into(c, "k", 1, buffer.data(), buffer.size());
  EXPECT_EQ(too_small.status, HOLDFAST_INVALID_ARGUMENT);
  EXPECT_EQ(too_small.size, 3);
  EXPECT_EQ(buffer, "..");
  EXPECT_EQ(holdfast_erase_if(c, "k", 1, version).status, HOLDFAST_CONFLICT);
  EXPECT_EQ(holdfast_erase(c, "k", 1).status, HOLDFAST_OK);
  EXPECT_EQ(holdfast_add(c, "k", 1, 7).number, 7);

  const std::array<holdfast_bytes, 2> keys{{{"a", 1}, {"", 0}}};
  std::array<holdfast_result, 2> results{};
  EXPECT_EQ(holdfast_put_many(c, keys.data(), keys.data(), 2, results.data()),
            HOLDFAST_INVALID_ARGUMENT);
  EXPECT_EQ(results[0].status, HOLDFAST_OK);
  EXPECT_EQ(holdfast_get_many(c, keys.data(), 1, results.data()), HOLDFAST_OK);
  EXPECT_EQ(Result(results[0]).value(), "a");
}

TEST_F(Job, NullPointersAreErrors) {
  holdfast_store* c = store().raw();
  EXPECT_EQ(holdfast_get(nullptr, "k", 1).status, HOLDFAST_CLOSED);
  for (const holdfast_result& result :
       {holdfast_get(c, nullptr, 1), holdfast_put(c, "k", 1, nullptr, 1),
        holdfast_get_into(c, "k", 1, nullptr, 1), holdfast_run(c, nullptr),
        holdfast_open(nullptr, nullptr), holdfast_scan(c, "", 0, nullptr),
        holdfast_task_wait(nullptr, 0), holdfast_submit(nullptr, nullptr, 0),
        holdfast_down_ranks(c, nullptr, 1)}) {
    EXPECT_EQ(result.status, HOLDFAST_INVALID_ARGUMENT);
  }
  holdfast_free(nullptr);
}

TEST_F(Job, AQueueHandsOverEachCallOnce) {
  Queue queue = store().queue().value();
  const auto pairs = numbered("queued/", 500);
  std::vector<Call> calls{Call::get("").tagged(0)};
  for (const auto& [key, value] : pairs)
    calls.push_back(Call::put(key, value).tagged(calls.size()));
  queue.submit(calls).check();
  std::multiset<uint64_t> tags;
  for (std::vector<Result> results; queue.collect(results) && !results.empty();) {
    for (const Result& result : results) {
      tags.insert(result.tag());
      EXPECT_EQ(result.ok(), result.tag() != 0) << result.message();
    }
  }
  EXPECT_EQ(tags.size(), calls.size());
  EXPECT_EQ(std::set(tags.begin(), tags.end()).size(), calls.size());

  std::vector<Result> results;
  queue.submit(Call::wait("go", 0, kForever)).check();
  EXPECT_EQ(queue.collect(results, 10ms).status(), Status::kTimeout);
  other().put("go", "now").check();
  queue.collect(results).check();
  EXPECT_EQ(results.at(0).value(), "now");
}

TEST_F(Job, AStartedBatchKeepsItsOrder) {
  ASSERT_TRUE(all_ok(store().put_many({{"a", "1"}, {"b", "2"}})));
  const std::array calls{Call::wait("c", 0, kForever), Call::get("b"), Call::get("a").tagged(9)};
  Task task = store().start(calls).value();
  EXPECT_FALSE(task.done());
  other().put("c", "3").check();
  const std::vector<Result> results = task.results().value();
  EXPECT_EQ(std::string(results[0].value()).append(results[1].value()).append(results[2].value()),
            "321");
  EXPECT_EQ(results[2].tag(), 9);
  EXPECT_TRUE(task.done());
  EXPECT_THAT(task.results().message(), HasSubstr("already"));
}

TEST_F(Job, KeysAndValuesMayBeMadeOnTheFly) {
  const auto text = [](int number) { return std::string(40, 'k') + std::to_string(number); };
  const auto pair = [&](int number) { return std::pair(text(number), text(-number)); };
  ASSERT_TRUE(all_ok(store().put_many(MadeOnTheFly{pair})));
  for (int number = 0; number < 3; ++number) {
    EXPECT_EQ(other().get(text(number)).value(), text(-number));
  }
  const std::vector<Result> items = other().get_many(MadeOnTheFly{text});
  for (int number = 0; number < 3; ++number) EXPECT_EQ(items.at(number).value(), text(-number));
}

TEST_F(Job, ScansAndErasesAPrefix) {
  const auto pairs = numbered("old/", 2000);
  ASSERT_TRUE(all_ok(store().put_many(pairs)));
  store().put("new", "").check();
  std::multiset<std::string> keys;
  for (const std::string_view key : other().scan("old/").value()) keys.emplace(key);
  EXPECT_TRUE(std::ranges::equal(keys, pairs, {}, {}, [](const auto& pair) { return pair.first; }));

  EXPECT_EQ(other().erase_prefix("old/")->wait().number(), 2000);
  keys.clear();
  for (const std::string_view key : other().scan().value()) keys.emplace(key);
  EXPECT_THAT(keys, ElementsAre("new"));
}

TEST_F(Job, ListsOneLevel) {
  ASSERT_TRUE(all_ok(store().put_many(numbered("top/deep/", 2000))));
  for (const char* key : {"top/", "top/deep", "top/empty/", "top//a", "topmost"}) {
    store().put(key, "").check();
  }
  const auto level = [&](std::string_view prefix) {
    std::multiset<std::string> names;
    for (const std::string_view name : other().scan_level(prefix).value()) names.emplace(name);
    return names;
  };
  EXPECT_THAT(level("top/"), ElementsAre("top/", "top//", "top/deep", "top/deep/", "top/empty/"));
  EXPECT_THAT(level("top"), ElementsAre("top/", "topmost"));
  EXPECT_EQ(level("top/deep/").size(), 2000);
}

TEST_F(Job, FetchesAllFieldsOfAPart) {
  Checkpoints saved = store().checkpoints("model", 1).value();
  const std::vector<int> cells{1, 2, 3};
  Fields fields;
  saved.put_fields(1, 0, fields.add_bytes("note", "odd").add("cells", ArrayView(cells))).check();
  EXPECT_EQ(saved.get_fields(2, 0, fields).status(), Status::kNotFound);
  saved.get_fields(1, 0, fields).check();
  EXPECT_THAT(fields.names().value(), ElementsAre("note", "cells"));
  EXPECT_EQ(fields.get_bytes("note").value(), "odd");
  std::vector<int> got(3);
  fields.get("cells", ArrayView(got)).check();
  EXPECT_EQ(got, cells);
  EXPECT_EQ(fields.get<float>("cells").status(), Status::kInvalidArgument);
  saved.put_fields(2, 0, fields.add_bytes("more", "!")).check();
  EXPECT_EQ(saved.get_bytes(2, 0, "note").value(), "odd");
}

TEST_F(Job, CloseFinishesWorkWhoseHandleWasDropped) {
  store().put("kept", "1").check();
  ASSERT_TRUE(store().snapshot(job.dir() + "/saved"));
  close_all();
  EXPECT_TRUE(std::filesystem::exists(job.dir() + "/saved"));
}

TEST_F(Job, CloseRacesWithCallsOnOtherThreads) {
  std::atomic<int64_t> added = 0;
  std::vector<std::jthread> threads;
  for (int i = 0; i < 3; ++i) {
    threads.emplace_back([&] {
      Result result;
      while ((result = store().add("count"))) ++added;
      EXPECT_EQ(result.status(), Status::kClosed);
    });
  }
  threads.emplace_back(
      [&] { EXPECT_EQ(store().wait("never", 0, kForever).status(), Status::kClosed); });
  while (added < 100) std::this_thread::sleep_for(1ms);
  auto closing = std::async(std::launch::async, [&] { return store().close(); });
  threads.clear();
  // Rank 0 still serves, and every add that it did not acknowledge did not happen.
  EXPECT_EQ(other().add("count", 0).number(), added);
  close_all();
  EXPECT_TRUE(closing.get());
}

TEST_F(Job, HandlesOutliveTheirStore) {
  Queue queue = store().queue().value();
  Cursor cursor = store().scan().value();
  Task task = store().start(Call::wait("never", 0, kForever)).value();
  ranks.leave();
  ranks.clear();
  EXPECT_EQ(queue.submit(Call::get("k")).status(), Status::kClosed);
  EXPECT_EQ(cursor.next().status(), Status::kClosed);
  EXPECT_EQ(task.results()->at(0).status(), Status::kClosed);
}

TEST_F(Job, CloseTimesOutIfTheOthersCarryOn) {
  EXPECT_EQ(store().close(50ms).status(), Status::kTimeout);
  EXPECT_EQ(store().get("k").status(), Status::kClosed);
  while (other().down_ranks()->empty()) std::this_thread::sleep_for(10ms);
  EXPECT_THAT(other().down_ranks().value(), ElementsAre(0));
}

TEST_F(Job, AGuestMakesCallsButIsNoRank) {
  Store guest = Store::attach({.dir = job.dir()}).value();
  EXPECT_EQ(guest.rank(), -1);
  EXPECT_EQ(guest.size(), kRanks);
  EXPECT_TRUE(guest.down_ranks()->empty());
  guest.put("from", "guest").check();
  EXPECT_TRUE(guest.close());
  EXPECT_EQ(store().get("from").value(), "guest");
}

// More than a rank takes at once, so that they would crowd out every other call.
TEST_F(Job, WaitsEndWithTheirQueueOrTask) {
  const std::vector waits(70'000, Call::wait("never", 0, kForever));
  for (int round = 0; round < 2; ++round) {
    store().queue().value().submit(waits).check();
    store().start(waits).value();
  }
  EXPECT_EQ(store().wait("never", 0, Seconds(0.01)).status(), Status::kTimeout);
  EXPECT_EQ(store().put("key", "value").message(), "");
}

// "Unavailable" would say that the write never happened, and the caller would repeat it.
TEST_F(Job, ASettleThatIsNeverSentLeavesTheWriteUnknown) {
  Store guest = Store::attach({.dir = job.dir()}).value();
  for (Store& rank : ranks) core::crash(rank);
  std::filesystem::remove(job.dir() +
                          "/holdfast.job");  // So the guest cannot tell that it is over.
  ASSERT_EQ(guest.get("key").status(), Status::kUnavailable);

  const Result settled = guest.settle(7);
  EXPECT_EQ(settled.status(), Status::kUnknown);
  EXPECT_EQ(settled.ticket(), 7);
  guest.leave();
}

// With retry_for, no get ends early and so makes room for the rest of the batch.
TEST(LateBatch, ASettleThatABatchHasNoTimeForLeavesTheWriteUnknown) {
  core::TestJob job{5};
  core::Stores ranks = job.open_stores([](Options& options) { options.retry_for = Seconds(2); });
  for (size_t rank = 1; rank < ranks.size(); ++rank) core::crash(ranks[rank]);
  std::vector calls(5'000, Call::get("stuck"));
  calls.push_back(Call::settle(7).tagged(8));
  const std::vector<Result> results = ranks[0].batch(calls);
  ranks.leave();
  EXPECT_THAT(results.rbegin()[1].message(), HasSubstr("before this call started"));
  EXPECT_EQ(results.back().status(), Status::kUnknown);
  EXPECT_EQ(results.back().ticket(), 7);
  EXPECT_EQ(results.back().tag(), 8);
}

}  // namespace
}  // namespace holdfast
