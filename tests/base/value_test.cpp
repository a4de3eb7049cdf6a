#include "base/value.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <xxhash.h>

#include <thread>

#include "base/block_pool.h"
#include "base/checksum.h"
#include "tests/wire/random_item.h"

namespace holdfast::core {
namespace {

TEST(Value, AForkedChildDropsWhatWasStoredUnlessTheUserWasLentIt) {
  const std::string bytes(4 * kLargeValueBytes, 'x');
  const Value plain = Value::copy_of(bytes);
  const Value stored = Value::copy_of(bytes);
  const Value lent = Value::copy_of(bytes);
  Value::copy_of(bytes).note_stored();  // It is gone by the fork.
  stored.note_stored();
  lent.note_stored();
  lent.slice(1, 2).note_lent();
  EXPECT_EXIT(_exit(plain.intact() && lent.intact() && !stored.intact() ? 0 : 1),
              testing::ExitedWithCode(0), "");
  EXPECT_TRUE(stored.intact());
}

TEST(Checksum, IsPlainXxh3WholeOrInPieces) {
  const std::string bytes = RandomItems(1).bytes(5'000);
  for (size_t size = 0; size <= bytes.size(); size += 1 + size / 16) {
    const std::string_view whole(bytes.data(), size);
    RunningHash pieces;
    pieces.add(whole.substr(0, size / 3));
    pieces.add(whole.substr(size / 3));
    EXPECT_EQ(hash_of(whole), XXH3_64bits(whole.data(), size));
    EXPECT_EQ(pieces.result(), hash_of(whole));
  }
}

TEST(Value, KeepsItsBytesAndNoticesDamage) {
  for (const size_t size :
       {size_t{1}, kLargeValueBytes - 1, kLargeValueBytes, 2 * kCacheStepBytes + 1}) {
    const std::string bytes = RandomItems(size).bytes(size);
    Value value = Value::copy_of(bytes);
    EXPECT_TRUE(value.bytes() == bytes);
    EXPECT_TRUE(value.intact());
    value.writable().back() ^= 1;
    EXPECT_FALSE(value.intact());
  }
  EXPECT_TRUE(Value().intact());
  EXPECT_FALSE(Value::uninitialized(0, 1).intact());
}

TEST(Value, LivesAsLongAsAnyThreadHoldsACopy) {
  Value value = Value::copy_of(std::string(kLargeValueBytes, 'v'));
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 4; ++thread) {
    threads.emplace_back([value] {
      for (int round = 0; round < 1'000; ++round) {
        const Value other = Value::copy_of(std::string(kLargeValueBytes, 'o'));
        ASSERT_TRUE(Value(value).intact() && other.intact());
      }
    });
  }
  value = Value();
}

TEST(Value, HasTheChecksumOfItsCopyEvenIfTheSourceChanges) {
  std::vector<char> source(16 * kCacheStepBytes);
  const int memory = memfd_create("source", MFD_CLOEXEC);
  ASSERT_EQ(ftruncate(memory, static_cast<off_t>(source.size())), 0);
  void* mapped = mmap(nullptr, source.size(), PROT_READ, MAP_SHARED, memory, 0);
  // The kernel changes the bytes, as a race between two threads would stop a sanitized run.
  std::jthread changer([&](const std::stop_token& stop) {
    for (char byte = 0; !stop.stop_requested(); ++byte) {
      std::ranges::fill(source, byte);
      EXPECT_GT(pwrite(memory, source.data(), source.size(), 0), 0);
    }
  });
  for (int copy = 0; copy < 200; ++copy) {
    EXPECT_TRUE(Value::copy_of({static_cast<char*>(mapped), source.size()}).intact());
  }
  changer = {};
  munmap(mapped, source.size());
  close(memory);
}

// A pipe stands for the socket that has been lent the pages.
TEST(Value, LockedPagesThatWereLentAreNotWrittenAgain) {
  const size_t page = BlockPool::page_bytes();
  std::optional<Value> value = Value::copy_of(std::string(kLargeValueBytes + page, 'a'));
  const char* bytes = value->bytes().data();
  const auto address = reinterpret_cast<uintptr_t>(bytes);
  const iovec lent{const_cast<char*>(bytes) + (round_up(address, page) - address), page};
  ASSERT_EQ(syscall(SYS_mlock, lent.iov_base, page), 0);  // Sanitizers make mlock do nothing.
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  ASSERT_EQ(vmsplice(ends[1], &lent, 1, 0), page);
  value->never_reuse_pages();
  value.reset();

  std::vector<Value> later(64);
  for (Value& each : later) each = Value::copy_of(std::string(kLargeValueBytes + page, 'b'));
  std::string arrived(page, 0);
  ASSERT_EQ(read(ends[0], arrived.data(), page), page);
  EXPECT_EQ(arrived.find_first_not_of('a'), std::string::npos);
  for (const int end : ends) close(end);
}

}  // namespace
}  // namespace holdfast::core
