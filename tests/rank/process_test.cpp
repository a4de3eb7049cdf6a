#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "tests/support/test_job.h"

// How a rank behaves inside someone else's process.
namespace holdfast::core {
namespace {

Call wait_call(std::string key) {
  return {.op = Op::kWait, .key = std::move(key), .timeout = kLong};
}

// The rank's own descriptors: the test holds no other socket, epoll set or timer.
std::vector<int> rank_descriptors() {
  std::vector<int> numbers;
  for (int number = STDERR_FILENO + 1; number < 256; ++number) {
    std::error_code error;
    const std::string target =
        std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(number), error);
    if (target.starts_with("socket:") || target.starts_with("anon_inode:"))
      numbers.push_back(number);
  }
  return numbers;
}

TEST(Process, ManyThreadsCallAtOnce) {
  constexpr int kThreads = 8;
  constexpr int kCalls = 300;
  const Ranks ranks = TestJob(4).open();
  const Call add{.op = Op::kAdd, .key = "count", .argument = 1};
  std::atomic<int> added = 0;
  const auto count = [&](const Outcome& outcome) { added += outcome.status == Status::kOk; };
  {
    std::vector<std::jthread> threads;
    for (int thread = 0; thread < kThreads; ++thread) {
      threads.emplace_back([&, &rank = *ranks[thread % 2]] {
        for (int call = 0; call < kCalls; call += 2) {
          count(rank.run(add));
          bool done = false;
          rank.start(add, [&](Outcome&& outcome) {
            count(outcome);
            done = true;
          });
          ASSERT_TRUE(rank.drive([&] { return done; }, kLong));
        }
      });
    }
  }
  EXPECT_EQ(added, kThreads * kCalls);
  EXPECT_EQ(ranks[3]->run(add).number, kThreads * kCalls + 1);
}

TEST(Process, TheBackgroundThreadTakesOverAfterEveryBurstOfCalls) {
  const Ranks ranks = TestJob(3).open();
  for (int burst = 0; burst < 200; ++burst) {
    LocalRank& rank = *ranks[burst % 3];
    for (int call = 0; call < burst % 7; ++call) {
      ASSERT_EQ(put(rank, "key", "value").status, Status::kOk);
    }
    std::promise<Status> ended;
    rank.start({.op = Op::kPut, .key = "other"},
               [&](Outcome&& got) { ended.set_value(got.status); });
    ASSERT_EQ(ended.get_future().get(), Status::kOk);
  }
}

TEST(Process, ShutdownEndsEveryCallThatWaits) {
  const Ranks ranks = TestJob(3).open();
  std::vector<std::future<Outcome>> waits;
  for (int thread = 0; thread < 4; ++thread) {
    waits.push_back(
        std::async(std::launch::async, [&] { return ranks[0]->run(wait_call("never")); }));
  }
  Status started = Status::kOk;
  ranks[0]->start(wait_call("never"), [&](Outcome&& outcome) { started = outcome.status; });
  std::this_thread::sleep_for(50ms);
  ranks[0]->shutdown();
  for (auto& wait : waits) EXPECT_EQ(wait.get().status, Status::kClosed);
  EXPECT_EQ(started, Status::kClosed);
  EXPECT_EQ(put(*ranks[0], "key", "value").status, Status::kClosed);
}

TEST(Process, AForkedChildGetsAnErrorAndKeepsNoSocket) {
  const std::vector<int> inherited = rank_descriptors();
  Ranks ranks = TestJob(3).open();
  ASSERT_TRUE(stores(*ranks[0], "key", "value"));
  tools::Process child([&] {
    if (rank_descriptors() != inherited) _exit(1);
    if (thrown<ForkedError>([&] { put(*ranks[0], "key", "from the child"); }) == kNoError) _exit(2);
    ranks.clear();
  });
  EXPECT_EQ(child.wait(), 0);
  EXPECT_EQ(fetch(*ranks[1], "key"), "value");
}

TEST(Process, DescriptorsCloseOnExecAndAtShutdown) {
  const std::vector<int> inherited = rank_descriptors();
  Ranks ranks = TestJob(3).open();
  ASSERT_TRUE(stores(*ranks[0], "key", "value"));
  for (const int number : rank_descriptors()) {
    if (std::ranges::count(inherited, number) == 0) {
      EXPECT_NE(fcntl(number, F_GETFD) & FD_CLOEXEC, 0);
    }
  }
  ranks.clear();
  EXPECT_EQ(rank_descriptors(), inherited);
}

TEST(Process, SignalsNeitherReachOurThreadNorDisturbACall) {
  static std::atomic<pid_t> handled_by;
  struct sigaction action {};
  action.sa_handler = [](int) { handled_by = gettid(); };
  sigaction(SIGUSR1, &action, nullptr);
  const auto rank = open_rank(TestJob(1).config(0));

  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  kill(getpid(), SIGUSR1);
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(handled_by, 0);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);

  const std::jthread pest([&, victim = pthread_self()] {
    for (int count = 0; count < 100; ++count) {
      pthread_kill(victim, SIGUSR1);
      std::this_thread::sleep_for(1ms);
    }
    put(*rank, "key", "value");
  });
  EXPECT_EQ(rank->run(wait_call("key")).value.bytes(), "value");
}

TEST(Process, ALogThatBlocksDoesNotStopTheRank) {
  std::promise<void> release;
  auto logged = std::make_shared<std::atomic<bool>>();
  const auto sink = [logged, released = release.get_future().share()](std::string_view) {
    *logged = true;
    released.wait();
  };
  const TestJob job(5);
  Ranks ranks = job.open([&](RankConfig& config) { config.log = sink; });
  ranks.pop_back();
  ASSERT_TRUE(eventually([&] { return logged->load(); }));
  for (const auto& rank : ranks) EXPECT_TRUE(stores(*rank, "key", "value"));
  release.set_value();
}

}  // namespace
}  // namespace holdfast::core
