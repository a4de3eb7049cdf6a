// What each rank runs in the jobs of ending_test.cpp, which picks one by its name.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <csignal>
#include <thread>

#include "holdfast/store.h"

namespace holdfast {
namespace {

using namespace std::chrono_literals;

constexpr int kKeysPerRank = 20;

void put_share_and_meet(Store& store) {
  for (int index = store.rank(); index < store.size() * kKeysPerRank; index += store.size()) {
    store.put(fmt::format("key/{}", index), std::to_string(index)).check();
  }
  if (store.add("arrived").check().number() == store.size()) store.put("go", "").check();
  store.wait("go", 0, 50s).check();
}

void expect_every_key(Store& store) {
  for (int index = 0; index < store.size() * kKeysPerRank; ++index) {
    EXPECT_EQ(store.get(fmt::format("key/{}", index)).check().value(), std::to_string(index));
  }
}

TEST(Rank, AllButTheLastFinishEarly) {
  Store store = Store::open().value();
  put_share_and_meet(store);
  if (store.rank() == store.size() - 1) {
    std::this_thread::sleep_for(2s);  // Longer than it takes to suspend a rank that has left.
    expect_every_key(store);
  }
  store.close().check();
}

TEST(Rank, OneDies) {
  Store store = Store::open().value();
  put_share_and_meet(store);
  if (store.rank() == 3) {
    ASSERT_EQ(raise(SIGKILL), 0);
  }
  while (store.down_ranks().value().empty()) std::this_thread::sleep_for(10ms);
  expect_every_key(store);
  store.close().check();
}

}  // namespace
}  // namespace holdfast
