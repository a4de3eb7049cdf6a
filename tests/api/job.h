#pragma once

#include <gmock/gmock.h>

#include <future>
#include <vector>

#include "api/boundary.h"
#include "holdfast/store.h"
#include "tools/system/files.h"

namespace holdfast {

// Ends a rank as a kill would.
inline void crash(Store& store) { core::endpoint_of(store.raw()).shutdown(); }

// A job whose ranks all live in this process, and talk over loopback.
class Job : public testing::Test {
 protected:
  static constexpr int kRanks = 5;

  void SetUp() override {
    std::vector<std::future<Store>> opening;
    for (int rank = 0; rank < kRanks; ++rank) {
      opening.push_back(std::async(std::launch::async, [this, rank] {
        return Store::open({.dir = scratch.path(),
                            .rank = rank,
                            .size = kRanks,
                            .address = "127.0.0.1",
                            .memory = "1GiB",
                            .log = "off"})
            .value();
      }));
    }
    for (auto& store : opening) ranks.push_back(store.get());
  }

  void TearDown() override {
    for (Store& store : ranks) store.leave();
  }

  void close_all() {
    std::vector<std::future<Result>> closing;
    for (Store& store : ranks) {
      closing.push_back(std::async(std::launch::async, [&store] { return store.close(); }));
    }
    for (auto& closed : closing) EXPECT_EQ(closed.get().message(), "");
  }

  Store& store() { return ranks[0]; }
  Store& other() { return ranks[1]; }

  tools::ScratchDirectory scratch;
  std::vector<Store> ranks;
};

}  // namespace holdfast
