// Jobs whose ranks are this very program, running one of the disabled tests below.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <csignal>
#include <thread>

#include "harness/files.h"
#include "harness/job.h"
#include "holdfast/store.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;

constexpr int kRanks = 8;
constexpr int kKeysPerRank = 20;

// Runs the job, and returns all that its ranks printed.
std::string run_ranks(const std::string& body, size_t survivors) {
  Job job({.shape = {.nodes = kRanks},
           .command = {"sh", "-c", "exec \"$0\" \"$@\" >>\"$HOLDFAST_DIR/output\" 2>&1",
                       std::filesystem::read_symlink("/proc/self/exe"),
                       "--gtest_also_run_disabled_tests", "--gtest_filter=DISABLED_Rank." + body}});
  size_t finished = 0;
  for (int waits = 0; job.running() > 0 && waits < 60; ++waits) {
    for (const Exit& exit : job.reap(1s)) finished += exit.code == 0 && exit.signal == 0 ? 1 : 0;
  }
  std::string output = read_file(job.directory() / "output");
  EXPECT_EQ(finished, survivors) << output;
  return output;
}

void put_share_and_meet(Store& store) {
  for (int index = store.rank(); index < kRanks * kKeysPerRank; index += kRanks) {
    store.put(fmt::format("key/{}", index), std::to_string(index)).check();
  }
  if (store.add("arrived").check().number() == kRanks) store.put("go", "").check();
  store.wait("go", 0, 50s).check();
}

void expect_every_key(Store& store) {
  for (int index = 0; index < kRanks * kKeysPerRank; ++index) {
    EXPECT_EQ(store.get(fmt::format("key/{}", index)).check().value(), std::to_string(index));
  }
}

TEST(DISABLED_Rank, AllButTheLastFinishEarly) {
  Store store = Store::open().value();
  put_share_and_meet(store);
  if (store.rank() == kRanks - 1) {
    std::this_thread::sleep_for(2s);  // Longer than it takes to suspend a rank that has left.
    expect_every_key(store);
  }
  store.close().check();
}

TEST(DISABLED_Rank, OneDies) {
  Store store = Store::open().value();
  put_share_and_meet(store);
  if (store.rank() == 3) {
    ASSERT_EQ(raise(SIGKILL), 0);
  }
  while (store.down_ranks().value().empty()) std::this_thread::sleep_for(10ms);
  expect_every_key(store);
  store.close().check();
}

TEST(End, RanksThatFinishEarlyDoNotTakeTheDataAlong) {
  run_ranks("AllButTheLastFinishEarly", kRanks);
}

TEST(Repair, OneRankLogsADeath) {
  const std::string output = run_ranks("OneDies", kRanks - 1);
  const size_t first = output.find("node3");
  ASSERT_NE(first, std::string::npos) << output;
  EXPECT_EQ(output.find("node3", output.find('\n', first)), std::string::npos) << output;
}

}  // namespace
}  // namespace holdfast::harness
