#include "base/block_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <random>
#include <set>
#include <thread>

#include "base/value.h"
#include "command/system/process.h"

namespace holdfast::core {
namespace {

constexpr size_t kMiB = size_t{1} << 20;

using Blocks = std::vector<std::span<char>>;

std::span<char> filled(BlockPool& pool, size_t size, char byte) {
  const std::span block(pool.allocate(size), size);
  std::ranges::fill(block, byte);
  return block;
}

// Asks the kernel which of the blocks' pages have memory behind them.
size_t resident_bytes(const Blocks& blocks) {
  const size_t page = BlockPool::page_bytes();
  std::set<char*> resident;
  for (const std::span<char> block : blocks) {
    char* next = block.data() - reinterpret_cast<uintptr_t>(block.data()) % page;
    for (unsigned char flags = 0; next < block.data() + block.size(); next += page) {
      if (mincore(next, page, &flags) == 0 && (flags & 1U) != 0) resident.insert(next);
    }
  }
  return resident.size() * page;
}

TEST(BlockPool, BlocksKeepTheirBytesWhileOthersComeAndGo) {
  for (const auto use : {BlockPool::Use::kDense, BlockPool::Use::kSparse}) {
    BlockPool pool(use);
    std::minstd_rand random(1);
    Blocks blocks(64);
    const auto check_and_free = [&](size_t index) {
      const std::string_view block(blocks[index].data(), blocks[index].size());
      if (block.empty()) return;
      EXPECT_EQ(block.find_first_not_of(static_cast<char>(index + 1)), std::string_view::npos);
      pool.free(blocks[index].data(), block.size());
    };
    for (int step = 0; step < 2'000; ++step) {
      const size_t index = random() % blocks.size();
      check_and_free(index);
      const size_t most = 4 * kMiB >> random() % 12;
      blocks[index] =
          filled(pool, kLargeValueBytes + random() % most, static_cast<char>(index + 1));
      if (step % 7 == 0) pool.release_idle();
    }
    for (size_t index = 0; index < blocks.size(); ++index) check_and_free(index);
  }
}

TEST(BlockPool, KeepsABoundedSpareWhileBusyAndNoneWhenIdle) {
  BlockPool pool(BlockPool::Use::kDense);
  Blocks blocks;
  for (int index = 0; index < 150; ++index) blocks.push_back(filled(pool, kMiB + 77, 'x'));
  EXPECT_LE(resident_bytes(blocks), 150 * kMiB * 101 / 100);
  for (const std::span<char> block : blocks) pool.free(block.data(), block.size());
  EXPECT_LE(pool.spare_bytes(), BlockPool::kSpareBytes);
  EXPECT_GE(pool.spare_bytes(), BlockPool::kSpareBytes - 4 * kMiB);
  pool.release_idle();
  pool.release_idle();
  EXPECT_EQ(pool.spare_bytes(), 0);
  EXPECT_EQ(resident_bytes(blocks), 0);
}

TEST(BlockPool, ADrainGivesMemoryBackInSmallSteps) {
  BlockPool pool(BlockPool::Use::kDense);
  BlockPool::Drain drain(pool);
  const auto run_dry = [&] {
    while (drain.has_work()) {
      const size_t before = pool.spare_bytes();
      drain.step();
      ASSERT_LT(pool.spare_bytes(), before);
      ASSERT_LE(before - pool.spare_bytes(), kMiB / 2);
    }
  };
  Blocks blocks;
  for (int index = 0; index < 12; ++index) blocks.push_back(filled(pool, 8 * kMiB + 77, 'x'));
  for (const std::span<char> block : blocks) pool.free(block.data(), block.size());
  EXPECT_GE(resident_bytes(blocks), 96 * kMiB);
  run_dry();
  EXPECT_LE(pool.spare_bytes(), BlockPool::kSpareBytes);
  pool.release_idle();
  pool.release_idle();
  EXPECT_GT(resident_bytes(blocks), 0);
  run_dry();
  EXPECT_EQ(resident_bytes(blocks), 0);
}

TEST(BlockPool, GivesBackTheHolesBetweenLiveBlocks) {
  BlockPool pool(BlockPool::Use::kDense);
  std::array<Blocks, 2> halves;
  for (int index = 0; index < 200; ++index)
    halves[index % 2].push_back(filled(pool, 64 << 10, 'x'));
  for (const Blocks& half : halves) {
    EXPECT_EQ(resident_bytes(half), 100 * (64 << 10));
    for (const std::span<char> block : half) pool.free(block.data(), block.size());
    pool.release_idle();
    pool.release_idle();
    EXPECT_EQ(resident_bytes(half), 0);
  }
}

TEST(BlockPool, KeepsTheSpareThatIsInUse) {
  BlockPool pool(BlockPool::Use::kDense);
  for (int second = 0; second < 4; ++second) {
    pool.free(filled(pool, 8 * kMiB, 'x').data(), 8 * kMiB);
    pool.release_idle();
    EXPECT_EQ(pool.spare_bytes(), 8 * kMiB);
  }
}

TEST(BlockPool, KeepsRoomForItsLargestBlock) {
  BlockPool pool(BlockPool::Use::kDense);
  pool.free(pool.allocate(64 * kMiB), 64 * kMiB);
  EXPECT_EQ(pool.spare_bytes(), 64 * kMiB);
}

TEST(BlockPool, GivesBackValuesOfAFewKilobytes) {
  std::vector<Value> values;
  Blocks blocks;
  for (size_t index = 0; index < 2'000; ++index) {
    blocks.push_back(
        values.emplace_back(Value::copy_of(std::string(2'100 + 7 * index, 'v'))).writable());
  }
  const Value last = values.back();  // It would keep a heap from shrinking.
  values.clear();
  release_idle_memory();
  release_idle_memory();
  EXPECT_LE(resident_bytes(blocks), last.size() + 2 * BlockPool::page_bytes());
}

TEST(BlockPool, AForkedChildCanFreeValuesWhateverOtherThreadsWereDoing) {
  Value inherited = Value::copy_of(std::string(kLargeValueBytes, 'v'));
  const std::jthread busy([](const std::stop_token& stop) {
    while (!stop.stop_requested()) release_idle_memory();
  });
  for (int round = 0; round < 30; ++round) {
    tools::Process child([&] {
      alarm(20);
      inherited = Value();
    });
    ASSERT_EQ(child.wait(), 0);
  }
}

}  // namespace
}  // namespace holdfast::core
