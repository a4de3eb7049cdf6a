#include "node/runtime/shared_memory.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "protocol/storage/board.h"

namespace holdfast::core {
namespace {

TEST(LifeMark, OutlastsAPauseButNotAKill) {
  const auto memory = SharedMemory::create(Board::kLeastBytes);
  ASSERT_TRUE(memory);
  const auto seen = SharedMemory::map_to_read(memory->file());
  ASSERT_TRUE(seen);
  Board owner(memory->bytes());
  owner.post(Term{});
  const auto is_alive = [&] { return Board(seen->bytes()).confirms({}, {}); };
  {
    const LifeMark mark(owner.life());
    EXPECT_TRUE(is_alive());
  }
  EXPECT_FALSE(is_alive());

  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    const LifeMark mark(owner.life());
    _exit(raise(SIGSTOP));
  }
  waitpid(child, nullptr, WUNTRACED);
  EXPECT_TRUE(is_alive());
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  EXPECT_FALSE(is_alive());
}

TEST(SharedMemory, ALimitOnFileSizesRefusesItWithoutASignal) {
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit low{1024, usual.rlim_max};
  setrlimit(RLIMIT_FSIZE, &low);
  const auto memory = SharedMemory::create(Board::kLeastBytes);
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_FALSE(memory);
}

}  // namespace
}  // namespace holdfast::core
