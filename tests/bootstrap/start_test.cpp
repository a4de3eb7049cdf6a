#include <barrier>
#include <cstring>

#include "node/directory/directory.h"
#include "node/directory/restart_notes.h"
#include "node/runtime/socket.h"
#include "protocol/peer/peer.h"
#include "test_hosts.h"

namespace holdfast::core {
namespace {

using testing::AllOf;
using testing::Each;
using testing::HasSubstr;

void expect_working(const Ranks& ranks) {
  ASSERT_TRUE(stores(*ranks.front(), "key", "value"));
  for (const auto& rank : ranks) {
    EXPECT_FALSE(rank->rejoined());
    EXPECT_EQ(fetch(*rank, "key"), "value");
  }
}

Address address_of(LocalRank& rank) {
  Address address;
  rank.inspect([&](const Peer& peer) { address = peer.view().state(rank.self().rank).address; });
  return address;
}

TEST(Start, OneRank) { expect_working(TestJob(1).open()); }

TEST(Start, ManyRanksShareOnePrivateFile) {
  const TestJob job(20);  // Two levels of the launch tree.
  Ranks ranks = job.open();
  expect_working(ranks);
  close_all(ranks);
  std::vector<std::filesystem::directory_entry> files(
      std::filesystem::recursive_directory_iterator(job.dir()), {});
  std::ranges::sort(files);
  ASSERT_EQ(files.size(), 3);  // The record, and a folder with the first note.
  EXPECT_EQ(files[2].file_size(), 0);
  EXPECT_EQ(files[0].status().permissions(), std::filesystem::perms{0600});
}

TEST(Start, RanksThatComeBeforeRankZeroWaitForIt) {
  const TestJob job(3);
  auto early = std::async(std::launch::async, [&] { return job.open(nullptr, 1); });
  std::this_thread::sleep_for(200ms);
  auto zero = open_rank(job.config(0));
  Ranks ranks = early.get();
  ranks[0] = std::move(zero);
  expect_working(ranks);
}

TEST(Start, IgnoresHalfWrittenFiles) {
  const TestJob job(3);
  const Directory directory(job.dir());
  directory.write(Meeting{.addresses = {Address{}}});
  directory.write(JobRecord{.contacts = {Contact{}}});
  for (const auto& file : std::filesystem::directory_iterator(job.dir())) {
    std::filesystem::resize_file(file, file.file_size() - 3);
  }
  expect_working(job.open());
}

TEST(Start, ReusesTheDirectoryOfAFinishedOrDeadJob) {
  const TestJob job(4);
  for (const bool finish : {true, false, true}) {
    Ranks ranks = job.open();
    EXPECT_EQ(fetch(*ranks[1], "key"), "(no value)");
    expect_working(ranks);
    if (finish) close_all(ranks);
  }
}

TEST(Start, EachRankMayReopenAsSoonAsItHasClosed) {
  const TestJob job(5);
  std::vector<std::jthread> threads;
  for (uint32_t index = 0; index < 5; ++index) {
    threads.emplace_back([&job, index] {
      for (int round = 0; round < 5; ++round) {
        const auto rank = open_rank(job.config(index));
        EXPECT_FALSE(rank->rejoined());
        EXPECT_EQ(rank->run({.op = Op::kClose, .timeout = kLong}).status, Status::kOk);
      }
    });
  }
}

TEST(Start, SurvivesRankZeroBeingRestartedWhileItGathers) {
  const TestJob job(3);
  Child first(job.config(0));
  Opened one = job.start(1);
  ASSERT_TRUE(eventually([&] { return Directory(job.dir()).read_meeting().has_value(); }));
  std::this_thread::sleep_for(200ms);
  first.kill();
  Opened zero = job.start(0);
  Ranks ranks = job.open(nullptr, 2);
  ranks[0] = zero.get();
  ranks[1] = one.get();
  expect_working(ranks);
}

TEST(Start, ARankThatDiesWhileWaitingCanBeStartedAgain) {
  const TestJob job(3);
  Child first(job.config(1));
  Opened zero = job.start(0);
  std::this_thread::sleep_for(400ms);
  first.kill();
  Opened one = job.start(1);
  std::this_thread::sleep_for(1s);
  Ranks ranks = job.open(nullptr, 2);
  ranks[0] = zero.get();
  ranks[1] = one.get();
  expect_working(ranks);
}

// Returns once that rank has registered with rank 0, and died.
Opened start_zero_and_lose(const TestJob& job, uint32_t rank) {
  Child doomed(job.config(rank));
  Opened zero = job.start(0);
  std::this_thread::sleep_for(4s);
  doomed.kill();
  return zero;
}

TEST(Start, GoesOnWithoutAParentThatHasDiedWhileWaiting) {
  const TestJob job(20);
  Opened zero = start_zero_and_lose(job, 1);
  Ranks ranks = job.open(nullptr, 2);
  ranks[0] = zero.get();
  ranks.erase(ranks.begin() + 1);
  expect_working(ranks);
  const auto restart = job.start(1).get();
  EXPECT_TRUE(restart->rejoined());
  EXPECT_EQ(fetch(*restart, "key"), "value");
}

// Returns once rank 1 has taken over from it.
Opened start_one_and_lose_zero(const TestJob& job) {
  Child doomed(job.config(0));
  Opened one = job.start(1);
  std::this_thread::sleep_for(1s);
  doomed.kill();
  EXPECT_TRUE(eventually(
      [&] { return Directory(job.dir()).read_meeting().value_or(Meeting{}).root == Rank{1}; }));
  return one;
}

TEST(Start, GoesOnWithoutRankZeroOnceItHasAnHeir) {
  const TestJob job(70);  // Rank 1 has children in the tree, and rank 64 is a collector.
  Opened one = start_one_and_lose_zero(job);
  Ranks ranks = job.open(nullptr, 2);
  ranks[1] = one.get();
  ranks.erase(ranks.begin());
  expect_working(ranks);
  const auto restart = job.start(0).get();
  EXPECT_TRUE(restart->rejoined());
  EXPECT_EQ(fetch(*restart, "key"), "value");
}

TEST(Start, AnHeirThatHasTooFewRanksGivesWayToARestartedRankZero) {
  const TestJob job(3);
  Opened one = start_one_and_lose_zero(job);
  Opened two = job.start(2);
  std::this_thread::sleep_for(1s);
  Ranks ranks;
  ranks.push_back(job.start(0).get());
  ranks.push_back(one.get());
  ranks.push_back(two.get());
  expect_working(ranks);
}

TEST(Start, FailsIfTooFewAreLeftToStoreAnything) {
  const TestJob job(3);
  Opened zero = start_zero_and_lose(job, 1);
  Opened last = job.start(2);
  EXPECT_THAT(error_of(std::move(zero)), HasSubstr("too few ranks are left"));
  EXPECT_THAT(error_of(std::move(last)), HasSubstr("too few ranks are left"));
}

TEST(Start, EveryRankNamesThoseThatNeverArrived) {
  const TestJob job(7);
  std::vector<Opened> opening;
  for (const uint32_t rank : {1, 5, 0})
    opening.push_back(job.start(rank, within(rank == 0 ? 2s : kLong)));
  EXPECT_THAT(errors_of(std::move(opening)),
              Each(HasSubstr("ranks 2-4, 6 never arrived (4 of 7)")));
  expect_working(job.open());  // The failure on file does not carry over.
}

TEST(Start, NamesRankZeroIfItNeverArrives) {
  const TestJob job(2);
  EXPECT_THAT(error_of(job.start(1, within(50ms))),
              AllOf(HasSubstr("rank 0 never"), HasSubstr(job.dir())));
}

TEST(Start, RefusesOneOfTwoProcessesWithTheSameRank) {
  for (const uint32_t doubled : {0, 1}) {
    const TestJob job(3);
    std::array twins{job.start(doubled), job.start(doubled)};
    Opened other = job.start(1 - doubled);
    const auto ended = [](Opened& opened) {
      return opened.wait_for(0s) == std::future_status::ready;
    };
    ASSERT_TRUE(eventually([&] { return ended(twins[0]) || ended(twins[1]); }));
    if (ended(twins[1])) std::swap(twins[0], twins[1]);
    EXPECT_THAT(error_of(std::move(twins[0])), HasSubstr("is already running"));
    Ranks ranks = job.open(nullptr, 2);
    ranks[0] = other.get();
    ranks[1] = twins[1].get();
    expect_working(ranks);
  }
}

TEST(Start, BothSidesHearOfSettingsThatDiffer) {
  const std::vector<std::pair<Adjust, std::string>> cases{
      {[](RankConfig& config) { config.size = 9; }, "rank 1 has HOLDFAST_SIZE 9, but rank 0 has 2"},
      {[](RankConfig& config) { config.copies = 3; }, "HOLDFAST_COPIES 3, but rank 0 has unset"},
      {[](RankConfig& config) { config.settings.limits = {{"a/"}}; }, "differ in HOLDFAST_LIMITS"},
      {[](RankConfig& config) { config.first_generation = {7}; }, "HOLDFAST_RESTORE"}};
  for (const auto& [spoil, text] : cases) {
    const TestJob job(2);
    Opened zero = job.start(0);
    EXPECT_THAT(error_of(job.start(1, spoil)), HasSubstr(text));
    EXPECT_THAT(error_of(std::move(zero)), HasSubstr(text));
  }
}

TEST(Start, RefusesBadSettingsByName) {
  const TestJob job(1);
  const auto error_with = [&](const Adjust& spoil) { return error_of(job.start(0, spoil)); };
  EXPECT_THAT(error_with([](auto& config) { config.rank = 1; }), HasSubstr("HOLDFAST_RANK"));
  EXPECT_THAT(error_with([](auto& config) { config.dir = ""; }), HasSubstr("HOLDFAST_DIR"));
  EXPECT_THAT(error_with([](auto& config) { config.dir = "/dev/null/job"; }),
              HasSubstr("Not a directory"));
  EXPECT_THAT(error_with([](auto& config) { config.address = "192.0.2.1"; }),
              HasSubstr("not an address of"));
  EXPECT_THAT(error_with([](auto& config) { config.address = "no such\ninterface"; }),
              AllOf(HasSubstr(R"("no such\ninterface")"), HasSubstr("lo (127.0.0.1)")));
  EXPECT_THAT(error_with([](auto& config) { config.rendezvous = "127.0.0.1:1"; }),
              HasSubstr("HOLDFAST_SECRET"));
  EXPECT_THAT(error_with([](auto& config) {
                config.secret = std::string(16, 'x');
                config.rendezvous = "127.0.0.1:99999";
              }),
              HasSubstr("HOLDFAST_RENDEZVOUS is"));
}

TEST(Start, ListensWithinThePortRangeOrSaysThatItIsFull) {
  const Descriptor taken = listen_socket(*parse_ip("127.0.0.1"), {20000, 29000}, getpid());
  const uint16_t port = local_address(taken).port;
  const auto last = static_cast<uint16_t>(port + 40);
  for (const auto& rank : TestJob(3).open([&](auto& config) { config.ports = {port, last}; })) {
    EXPECT_THAT(address_of(*rank).port, AllOf(testing::Gt(port), testing::Le(last)));
  }
  const auto only_taken = [&](RankConfig& config) { config.ports = {port, port}; };
  EXPECT_THAT(error_of(TestJob(1).start(0, only_taken)), HasSubstr("HOLDFAST_PORTS"));
}

TEST(Start, CanBeInterrupted) {
  const TestJob job(2);
  RankConfig config = job.config(0);
  config.interrupted = [polls = 0]() mutable { return ++polls > 2; };
  EXPECT_THAT(error_of([&] { open_rank(config); }), HasSubstr("interrupted"));
}

TEST(Start, AtARendezvousWithNoSharedDirectory) {
  const TestJob job(5);
  const std::string rendezvous = free_address();
  int host = 0;
  const auto on_a_new_host = [&](RankConfig& config) {
    config.dir += std::to_string(++host);
    config.rendezvous = rendezvous;
    config.secret = "a secret of this test";
  };
  Ranks ranks = job.open(on_a_new_host);
  expect_working(ranks);
  ranks.pop_back();
  EXPECT_EQ(fetch(*job.open(on_a_new_host, 4).back(), "key"), "value");
}

class ThreadGather {
 public:
  explicit ThreadGather(uint32_t size) : parts_(size), barrier_(size) {}

  void serve(RankConfig& config) {
    config.dir.clear();
    config.all_gather = [this, rank = config.rank](const void* mine, void* all, size_t bytes) {
      parts_[rank] = mine;
      barrier_.arrive_and_wait();
      for (size_t index = 0; index < parts_.size(); ++index) {
        std::memcpy(static_cast<char*>(all) + index * bytes, parts_[index], bytes);
      }
      barrier_.arrive_and_wait();
    };
  }

 private:
  std::vector<const void*> parts_;
  std::barrier<> barrier_;
};

// Host 0 has ranks 0 to 63, host 1 their successor, and host 2 the ranks that it collects for.
class Collectors : public TestHosts {
 protected:
  static constexpr uint32_t kSize = 68;

  // Returns once host 2's ranks have been started. Rank 1 is left for the test to start.
  std::vector<Opened> start_most(const Adjust& adjust, bool with_collector = true) {
    std::vector<Opened> opening;
    for (uint32_t rank = 0; rank < kSize; ++rank) {
      if (rank == 1 || (rank == 64 && !with_collector)) continue;
      opening.push_back(start_rank(rank, adjust));
    }
    return opening;
  }
  Opened start_rank(uint32_t rank, const Adjust& adjust) {
    return start(job, rank,
                 rank < 64    ? 0
                 : rank == 64 ? 1
                              : 2,
                 [adjust](RankConfig& config) {
                   config.settings.link_budget = 8;
                   if (adjust) adjust(config);
                 });
  }
  // A wrong link address loses all that host 2 sends to host 0.
  void keep_host_2_from_rank_zero() {
    on_host(2, "neighbour replace 10.9.0.1 lladdr 02:00:00:00:00:99 dev eth0");
  }

  TestJob job{kSize};
};

TEST_F(Collectors, SpeakForRanksThatNeverDialRankZero) {
  keep_host_2_from_rank_zero();
  const auto errors = errors_of(start_most(within(3s)));
  EXPECT_THAT(errors.front(), HasSubstr("rank 1 never arrived (1 of 68)"));
}

TEST_F(Collectors, AreFoundThroughAnAllGather) {
  keep_host_2_from_rank_zero();
  ThreadGather gather(kSize);
  const auto spoil_the_last = [&](RankConfig& config) {
    gather.serve(config);
    config.copies = config.rank == kSize - 1 ? 5 : 4;
  };
  std::vector<Opened> opening = start_most(spoil_the_last);
  opening.push_back(start_rank(1, spoil_the_last));
  EXPECT_THAT(error_of(std::move(opening.front())), HasSubstr("rank 67 has HOLDFAST_COPIES 5"));
}

TEST_F(Collectors, ThatAreMissingAreTheOnlyOnesNamed) {
  const auto errors = errors_of(start_most(within(3s), /*with_collector=*/false));
  EXPECT_THAT(errors, Each(HasSubstr("ranks 1, 64 never arrived (2 of 68)")));
}

TEST_F(Collectors, LaunchAJobAndLeaveNoFile) {
  std::vector<Opened> opening = start_most(nullptr);
  opening.push_back(start_rank(1, nullptr));
  const Ranks ranks = opened(std::move(opening));
  EXPECT_TRUE(stores(*ranks[65], "key", "value"));
  EXPECT_FALSE(Directory(job.dir()).read_collector({64}).has_value());
}

TEST(Start, FromAnAllGatherWithNoDirectory) {
  ThreadGather gather(4);
  expect_working(TestJob(4).open([&](RankConfig& config) { gather.serve(config); }));
}

// A note in another rank's directory would be hidden from `recover`.
TEST(Start, LeavesTheFirstNoteOnlyIfAllRanksShareTheDirectory) {
  const TestJob job(3);
  std::optional<Secret> earlier;
  for (const std::string& last_dir : {job.dir(), job.dir() + "/local", std::string(), job.dir()}) {
    ThreadGather gather(3);
    Ranks ranks = job.open([&](RankConfig& config) {
      gather.serve(config);
      config.dir = config.rank == 2 ? last_dir : job.dir();
    });
    const Secret secret = Directory(job.dir()).read_job()->secret;
    EXPECT_EQ(has_first_note(job.dir(), secret), last_dir == job.dir()) << last_dir;
    EXPECT_FALSE(earlier && has_first_note(job.dir(), *earlier));
    earlier = secret;
    close_all(ranks);
  }
}

TEST(Start, AnAllGatherGivesOneRanksErrorToAll) {
  const TestJob job(3);
  ThreadGather gather(3);
  const auto spoil_rank_2 = [&](RankConfig& config) {
    gather.serve(config);
    if (config.rank == 2) config.address = "192.0.2.1";
  };
  EXPECT_THAT(errors_of(job.start_all(spoil_rank_2)), Each(HasSubstr("rank 2: HOLDFAST_ADDRESS")));
}

}  // namespace
}  // namespace holdfast::core
