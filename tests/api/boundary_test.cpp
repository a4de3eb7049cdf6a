// What passes between a program and the library: its bytes, and the state of its threads.
#include <atomic>
#include <cfenv>
#include <map>
#include <set>

#include "client/api/erase_prefix.h"
#include "client/api/session.h"
#include "node/directory/directory.h"
#include "tests/support/test_job.h"
#include "wire/codec.h"

namespace holdfast {
namespace {

using namespace std::chrono_literals;

class Boundary : public testing::Test {
 protected:
  core::TestJob job{1};
  Store store = std::move(job.open_stores().front());
};

// NOLINTBEGIN(modernize-avoid-c-arrays)
TEST(Bytes, AreAllOfAContainerAndAllOfAStringButItsEnd) {
  char changing[8] = "ab";
  static constexpr char kUnended[] = {1, 0, 2};
  const char* pointer = "abc";
  EXPECT_EQ(Bytes(changing).size, 8);
  EXPECT_EQ(Bytes(std::span(std::as_const(changing))).size, 8);
  EXPECT_EQ(Bytes(kUnended).size, 3);
  EXPECT_EQ(Bytes("abc").size, 3);
  EXPECT_EQ(Bytes("").size, 0);
  char16_t wide[8] = u"ab";
  EXPECT_EQ(Bytes(wide).size, 16);
  EXPECT_EQ(Bytes(u8"abc").size, 3);
  EXPECT_EQ(Bytes(u"abc").size, 6);
  EXPECT_EQ(Bytes(U"abc").size, 12);
  EXPECT_EQ(Bytes(L"abc").size, 3 * sizeof(wchar_t));
  EXPECT_EQ(Bytes(pointer).size, 3);
  EXPECT_EQ(Bytes(&changing[0]).size, 2);
  EXPECT_EQ(Bytes(std::cref(pointer)).size, 3);
  EXPECT_EQ(Bytes(std::atomic(pointer)).size, 3);
}
// NOLINTEND(modernize-avoid-c-arrays)

TEST_F(Boundary, PutManyTakesPairsAndLiteralsInBraces) {
  const std::map<std::string, std::string> more{{"d", "4"}, {"e", "5"}};
  const std::string_view one = "1";
  EXPECT_EQ(store.put_many({std::pair{"a", one}, {"b", "2"}, std::make_pair("c", "3")}).size(), 3);
  EXPECT_EQ(store.put_many({more.begin(), more.end()}).size(), 2);
  std::string values;
  for (const Result& got : store.get_many({"a", "b", "c", "d", "e"})) values += got.value();
  EXPECT_EQ(values, "12345");
}

TEST_F(Boundary, AnEmptyVectorHoldsOnlyAnEmptyArray) {
  std::vector<double> none;
  std::vector<double> some(3);
  store.put_array("none", ArrayView(none)).check();
  store.put_array("some", ArrayView(some)).check();
  EXPECT_EQ(store.get_array("none", ArrayView(none)).status(), Status::kOk);
  EXPECT_EQ(store.get_array("some", ArrayView(none)).status(), Status::kInvalidArgument);
}

TEST_F(Boundary, LoopsAndPagesOfOneCursorListEachKeyOnce) {
  constexpr size_t kKeys = 500;
  for (size_t key = 0; key < kKeys; ++key) store.put(std::to_string(key), "").check();
  Cursor cursor = store.scan().value();
  std::multiset<std::string> keys;
  for (int loop = 0; loop < 10; ++loop) {
    for (const std::string_view key : cursor) {
      keys.emplace(key);
      if (keys.size() % 7 == 0) break;
    }
  }
  for (auto page = cursor.next(); page; page = cursor.next()) {
    for (const holdfast_entry& entry : *page) keys.emplace(entry.key, entry.key_size);
  }
  EXPECT_EQ(keys.size(), kKeys);
  EXPECT_EQ(std::set(keys.begin(), keys.end()).size(), kKeys);
}

TEST_F(Boundary, AKeyThatAScanWouldLeaveOutCannotBeWritten) {
  const std::string key("a\0holdfast1/b", 13);
  EXPECT_EQ(store.put(key, "").status(), Status::kInvalidArgument);
  EXPECT_EQ(store.put_if(key, "", 0).status(), Status::kInvalidArgument);
  EXPECT_EQ(store.add(key).status(), Status::kInvalidArgument);
  EXPECT_EQ(store.put_many({{key, ""}}).at(0).status(), Status::kInvalidArgument);
  EXPECT_EQ(store.get(key).status(), Status::kNotFound);
}

TEST_F(Boundary, CallsNeitherTrapNorChangeTheThreadsArithmetic) {
  std::fenv_t before;
  std::fegetenv(&before);
  std::feclearexcept(FE_ALL_EXCEPT);
  std::fesetround(FE_UPWARD);
  feenableexcept(FE_ALL_EXCEPT);
  const int traps = fegetexcept();
  const holdfast_status waited = holdfast_wait(store.raw(), "k", 1, 0, 0.0123).status;
  const holdfast_status refused = holdfast_wait(store.raw(), "k", 1, 0, NAN).status;
  const std::array state{fegetexcept(), std::fegetround(), std::fetestexcept(FE_ALL_EXCEPT)};
  std::fesetenv(&before);
  EXPECT_EQ(waited, HOLDFAST_TIMEOUT);
  EXPECT_EQ(refused, HOLDFAST_INVALID_ARGUMENT);
  EXPECT_EQ(state, (std::array{traps, FE_UPWARD, 0}));
}

}  // namespace
}  // namespace holdfast

namespace holdfast::core {
namespace {

// One range with no match, whose scan is slow and fails now and then.
class SlowScan final : public Endpoint {
 public:
  void run(std::span<Call> /*calls*/, std::span<Outcome> /*outcomes*/) override { FAIL(); }
  void start(const CallSource& /*source*/, std::function<void(size_t, Outcome&&)> done) override {
    std::this_thread::sleep_for(5ms);
    if (++calls_ % 10 == 0) return done(0, {Status::kUnavailable});
    done(0, {.value = encode_value(Page{.last = calls_ > 30})});
  }
  void cancel_waits(const void* /*owner*/) override {}
  bool drive(const std::function<bool()>& ready, Duration /*timeout*/) override { return ready(); }
  void shutdown() override {}

 private:
  int calls_ = 0;
};

TEST(ErasePrefix, OutlastsFailuresForAsLongAsItsScanAdvances) {
  SlowScan endpoint;
  ArrayRemains remains;
  EXPECT_EQ(erase_prefix(endpoint, 1, "p", {}, /*patience=*/30ms, remains), 0);
}

// The record's reads and writes queue behind the log's, as they would on a frozen file system.
TEST(Close, KeepsToItsTimeoutWhileTheDirectoryHangs) {
  const TestJob job(5);
  std::promise<void> thaw;
  const auto hangs = std::make_shared<std::atomic<bool>>(false);
  Ranks ranks = job.open([hangs, thawed = thaw.get_future().share()](RankConfig& config) {
    config.log = [hangs, thawed](std::string_view /*line*/) {
      *hangs = true;
      thawed.wait();
    };
  });
  ranks.pop_back();  // Something to log.
  EXPECT_TRUE(eventually([&] { return hangs->load(); }));
  const auto began = Clock::now();
  std::vector<std::future<void>> closing;
  for (auto& rank : ranks) {
    closing.push_back(std::async(
        std::launch::async, [&rank] { Session(std::move(rank), nullptr, nullptr).close(8s); }));
  }
  for (auto& closed : closing) EXPECT_NO_THROW(closed.get());
  EXPECT_LT(Clock::now() - began, 16s);
  thaw.set_value();
  EXPECT_TRUE(eventually([&] { return Directory(job.dir()).read_job()->finished; }));
}

}  // namespace
}  // namespace holdfast::core
