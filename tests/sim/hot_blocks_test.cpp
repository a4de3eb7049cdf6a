// Ranks that keep getting the same blocks, and so pull them from each other.
#include <gtest/gtest.h>

#include <random>

#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

// 16 nodes of two ranks. All messages to one rank take 5 ms longer.
class HotBlockJob : public Script {
 public:
  explicit HotBlockJob(uint32_t keys) : Script(shape()), keys_(keys) {
    const Value block = Value::copy_of(std::string(160 << 10, 'x'));
    for (uint32_t key = 0; key < keys; ++key) {
      const Call put{.op = Op::kPut, .key = std::to_string(key), .value = block};
      EXPECT_EQ(finish(start(client(), put)).status, Status::kOk);
    }
    faults.obstruct(faults.all_but({client()}), {client()}, 5ms, kForGood);
  }

  // Each rank keeps `in_flight` gets under way. Returns the time of the slowest.
  Span keep_getting(size_t in_flight, Span span) {
    std::vector<std::pair<Pending, Instant>> gets(cluster.layout().size() * in_flight);
    const Instant end = cluster.now() + span;
    Span slowest{};
    for (bool is_busy = true; std::exchange(is_busy, false); pass(100us)) {
      for (uint32_t index = 0; auto& [get, began] : gets) {
        const Rank rank{static_cast<uint32_t>(index++ / in_flight)};
        if (get && *get) {
          EXPECT_EQ((*std::exchange(get, {}))->status, Status::kOk) << rank.value;
          slowest = std::max(slowest, cluster.now() - began);
        }
        if (!get && cluster.now() < end) {
          began = cluster.now();
          get = start(rank, {.op = Op::kGet, .key = std::to_string(random_() % keys_)});
        }
        is_busy = is_busy || get;
      }
    }
    return slowest;
  }

 private:
  static Job shape() {
    Job shape = job(16, 3);
    shape.sites = uniform_sites(16, 2, 1);
    shape.model.node_bytes_per_second = 1e9 / 8;
    shape.model.wake_delay = 1ms;
    shape.model.jitter = 1ms;
    return shape;
  }

  uint32_t keys_;
  std::minstd_rand random_;
};

// Two readers on different nodes that waited for each other were parted only after 0.25 s, and not
// always then. Two on one node never were.
TEST(HotBlocks, ReadersNeverWaitForEachOther) {
  for (const uint32_t keys : {4, 32}) {
    HotBlockJob job(keys);
    EXPECT_LT(job.keep_getting(/*in_flight=*/4, 4s), 250ms) << keys;
    EXPECT_EQ(job.count("slow_reader_passed"), 0) << keys;
  }
}

// By the time that it asks the reader that it was referred to, that one is often done.
TEST(HotBlocks, ADistantReaderIsNotReferredAgainAndAgain) {
  HotBlockJob job(/*keys=*/1);
  EXPECT_LT(job.keep_getting(/*in_flight=*/4, 2s), 170ms);
}

}  // namespace
}  // namespace holdfast::sim
