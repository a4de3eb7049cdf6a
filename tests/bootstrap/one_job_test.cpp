#include <absl/strings/escaping.h>
#include <sys/fsuid.h>
#include <sys/inotify.h>
#include <barrier>
#include <cstring>
#include <fstream>
#include <list>
#include <map>
#include <set>

#include "client/config/options.h"
#include "node/bootstrap/look_schedule.h"
#include "node/directory/directory.h"
#include "node/directory/file_claim.h"
#include "node/guest/attach.h"
#include "node/runtime/address.h"
#include "node/runtime/socket.h"
#include "tests/support/test_job.h"
#include "wire/codec.h"

// A directory serves one job at a time, and that job takes only its own ranks.
namespace holdfast::core {
namespace {

using testing::AllOf;
using testing::HasSubstr;

Adjust in_batch_job(const BatchJob& batch_job) {
  return [batch_job](RankConfig& config) { config.batch_job = batch_job; };
}

JobRecord record_in(const TestJob& job) {
  return Directory(job.dir()).read_job().value_or(JobRecord{});
}

TEST(OneJob, OfProcessesThatOpenAsTheOnlyRankOneGetsAStore) {
  constexpr int kRivals = 6;
  enum class Way : uint8_t { kDirectory, kAllGather, kRendezvous };
  for (const Way way : {Way::kDirectory, Way::kAllGather, Way::kRendezvous}) {
    for (int round = 0; round < 4; ++round) {
      const TestJob job(1);
      std::barrier together(kRivals);
      std::vector<Opened> opening;
      for (int rival = 0; rival < kRivals; ++rival) {
        RankConfig config = job.config(0);
        if (way == Way::kAllGather) {
          config.all_gather = [](const void* mine, void* all, size_t bytes) {
            std::memcpy(all, mine, bytes);
          };
        } else if (way == Way::kRendezvous) {
          // Each as if on a host of its own, where the port is free.
          config.address = "127.0.0." + std::to_string(2 + rival);
          config.rendezvous = free_address(config.address);
          config.secret = "a secret of this test";
        }
        opening.push_back(std::async(std::launch::async, [&together, config] {
          together.arrive_and_wait();
          return open_rank(config);
        }));
      }
      Ranks stores;
      for (Opened& opened : opening) {
        const std::string error = error_of([&] { stores.push_back(opened.get()); });
        EXPECT_THAT(error, testing::ContainsRegex("no error|already running|still runs"));
      }
      ASSERT_EQ(stores.size(), 1) << static_cast<int>(way);
    }
  }
}

TEST(OneJob, NoRevisionOfTheRecordIsLost) {
  const TestJob job(1);
  {
    std::vector<std::jthread> writers(4);
    for (std::jthread& writer : writers) {
      writer = std::jthread([&] {
        for (int count = 0; count < 10; ++count) {
          Directory(job.dir()).revise_job([](const std::optional<JobRecord>& old) {
            return JobRecord{.host = old.value_or(JobRecord{}).host + "x"};
          });
        }
      });
    }
  }
  EXPECT_EQ(record_in(job).host.size(), 40);
}

TEST(OneJob, AStalledClaimIsEvictedAndCannotCommit) {
  const TestJob job(1);
  FileClaim stalled(Directory(job.dir()).job_path());
  std::ofstream(stalled.draft()) << "stale";
  stalled.acquire();
  const Ranks ranks = job.open();
  EXPECT_FALSE(stalled.commit());
  EXPECT_TRUE(stores(*attach(job.dir()), "key", "value"));
}

TEST(OneJob, AMeetingThatWasReplacedNeitherReturnsNorLaunches) {
  const TestJob job(1);
  const Directory directory(job.dir());
  const Meeting first{.secret = random_secret()};
  directory.publish(first);
  const auto replace_meanwhile = [&](const std::optional<JobRecord>&) {
    FileClaim stalled(directory.job_path());
    std::ofstream(stalled.draft()) << "stale";
    stalled.acquire();
    directory.publish({.secret = random_secret()});
    EXPECT_FALSE(stalled.commit());
    return JobRecord{};
  };
  EXPECT_FALSE(directory.revise_job(replace_meanwhile, first.secret));
  EXPECT_FALSE(directory.read_job());
  directory.update(first);
  EXPECT_FALSE(directory.has_meeting(first.secret));
  directory.remove_meeting();
  directory.update(first);
  EXPECT_FALSE(directory.read_meeting());
}

TEST(OneJob, OpensWhereNewFilesGetAnotherOwnerButTrustsNoThirdOne) {
  if (geteuid() != 0) GTEST_SKIP() << "it needs root";
  const tools::ScratchDirectory scratch;
  permissions(scratch.path(), std::filesystem::perms::all);
  const Directory directory(scratch.path());
  const auto as_file_owner = [](uid_t owner, const std::function<void()>& action) {
    std::thread([&] {
      setfsuid(owner);
      action();
    }).join();
  };
  as_file_owner(65534, [&] { directory.write(JobRecord{.host = "mapped"}); });
  EXPECT_THAT(error_of([&] { static_cast<void>(directory.read_job()); }), HasSubstr("belongs to"));
  as_file_owner(65534, [&] { EXPECT_EQ(directory.read_job().value().host, "mapped"); });
}

TEST(LookSchedule, AHostOfEightRanksLooksEveryFewSecondsAndHearsOfARegistration) {
  const TestJob job(1);
  for (uint32_t first = 0; first < 16'000; first += 8) {
    Duration soonest = Duration::max();
    for (uint32_t rank = first; rank < first + 8; ++rank) {
      const LookSchedule looks(job.dir(), rank, 16'000);
      const Duration wait = looks.time_to_turn(Time());
      ASSERT_GT(looks.time_to_turn(Time() + wait), 16'000 * 4 * std::chrono::seconds(1) / 5000);
      soonest = std::min(soonest, wait);
    }
    ASSERT_LT(soonest, std::chrono::milliseconds(2100));
  }
  LookSchedule one(job.dir(), 1, 8);
  LookSchedule other(job.dir(), 2, 8);
  other.note_look();
  EXPECT_FALSE(other.has_news());
  one.tell_host();
  EXPECT_TRUE(other.has_news());
  other.note_look();
  EXPECT_FALSE(other.has_news()) << "news that came to nothing must not make a rank spin";
}

// It looks on arrival and at its timeout, and may have one turn in between.
TEST(OneJob, ARankOfALargeJobSeldomLooksForRankZero) {
  for (const bool has_dead_job : {false, true}) {
    const TestJob job(1);
    if (has_dead_job) {
      static_cast<void>(job.open());
      JobRecord record = record_in(job);
      record.finished = false;
      Directory(job.dir()).write(record);
    }
    std::filesystem::create_directories(job.dir());
    const tools::Descriptor watch(inotify_init1(IN_NONBLOCK));
    // Without the closes in between, the kernel would merge the opens into one event.
    ASSERT_GE(inotify_add_watch(watch.get(), job.dir().c_str(), IN_OPEN | IN_CLOSE), 0);
    RankConfig config = job.config(0);
    config.rank = 5;
    config.size = 16'000;
    config.open_timeout = std::chrono::seconds(1);
    EXPECT_THAT(error_of([&] { open_rank(config); }), HasSubstr("rank 0 never arrived"));
    alignas(inotify_event) std::array<char, 1 << 16> events{};
    const ssize_t bytes = read(watch.get(), events.data(), events.size());
    int looks = 0;
    for (ssize_t at = 0; at < bytes;) {
      const auto* event = reinterpret_cast<const inotify_event*>(&events[at]);
      if (event->len == 0 && (event->mask & IN_OPEN) != 0) ++looks;
      at += static_cast<ssize_t>(sizeof *event + event->len);
    }
    // Learning that the old job is dead is worth one more.
    EXPECT_THAT(looks, AllOf(testing::Ge(1), testing::Le(has_dead_job ? 4 : 3)));
  }
}

TEST(OneJob, ARankOfAnotherBatchJobIsRefusedAtLaunchAndHarmsNobody) {
  const TestJob job(3);
  Opened zero = job.start(0, in_batch_job({"7", 1}));
  EXPECT_THAT(error_of(job.start(1, in_batch_job({"8", 1}))),
              AllOf(HasSubstr(R"(belongs to batch job "7")"), HasSubstr("HOLDFAST_JOB")));
  RankConfig stranger = job.config(1, in_batch_job({"8", 1}));
  stranger.size = 9;
  EXPECT_THAT(error_of([&] { open_rank(stranger); }), HasSubstr("HOLDFAST_JOB"));
  Opened by_hand = job.start(1);
  Ranks ranks = job.open(in_batch_job({"7", 1}), 2);
  ranks[0] = zero.get();
  ranks[1] = by_hand.get();
  EXPECT_TRUE(stores(*ranks[2], "key", "value"));
}

TEST(OneJob, OnlyItsOwnRanksAndThoseStartedOnPurposeRejoin) {
  const TestJob job(5);
  Ranks ranks = job.open(in_batch_job({"7", 2}));
  ASSERT_TRUE(stores(*ranks[1], "key", "value"));
  // Rank 0 keeps the record, which must go on naming the batch job whoever takes its place.
  for (const BatchJob& own : {BatchJob{}, BatchJob{"7"}, BatchJob{"7", 2}}) {
    ranks[0].reset();
    EXPECT_THAT(error_of(job.start(0, in_batch_job({"8", 2}))),
                HasSubstr(R"(belongs to batch job "7", and this rank to batch job "8")"));
    EXPECT_THAT(error_of(job.start(0, in_batch_job({"7", 1}))), HasSubstr("to run 1"));
    ranks[0] = open_rank(job.config(0, in_batch_job(own)));
    EXPECT_EQ(fetch(*ranks[0], "key"), "value");
  }
}

class Requeue : public testing::TestWithParam<bool> {
 protected:
  RankConfig config(uint32_t rank, uint32_t run) {
    RankConfig config = job.config(rank, in_batch_job({"7", run}));
    if (GetParam()) {
      config.rendezvous = address_text(meeting_points_[std::max(run, 1U) % 2]);
      config.secret = "the same in every run";
    }
    return config;
  }
  Ranks open(uint32_t run) {
    return job.open([&](RankConfig& each) { each = config(each.rank, run); });
  }

  TestJob job{4};

 private:
  static std::array<Address, 2> free_addresses() {
    const Address ip = parse_ip("127.0.0.1").value_or(Address{});
    const std::array sockets{listen_socket(ip, {}, 0), listen_socket(ip, {}, 0)};
    return {local_address(sockets[0]), local_address(sockets[1])};
  }
  std::array<Address, 2> meeting_points_ = free_addresses();
};
INSTANTIATE_TEST_SUITE_P(AtARendezvous, Requeue, testing::Bool());

TEST_P(Requeue, StartsBesideASilentRunWhoseSurvivorsLeaveTheRecordAlone) {
  std::list<Child> old;
  for (uint32_t rank = 0; rank < 4; ++rank) old.emplace_back(config(rank, 1));
  ASSERT_TRUE(eventually([&] { return Directory(job.dir()).read_job().has_value(); }));
  const auto old_guest = attach(job.dir());
  ASSERT_TRUE(stores(*old_guest, "key", "old"));
  for (const Child& child : old) child.pause();

  const Ranks ranks = open(2);
  EXPECT_FALSE(ranks[0]->rejoined());
  const Secret secret = record_in(job).secret;
  // The survivors lose a rank, which they would note in the record.
  old.pop_back();
  for (const Child& child : old) child.resume();
  ASSERT_TRUE(eventually([&] {
    const auto view = decode_value<ViewImage>(old_guest->run({.op = Op::kView}).value);
    return view && view->ranks[3].standing != Standing::kUp;
  }));
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(record_in(job).secret, secret);
  EXPECT_EQ(fetch(*attach(job.dir()), "key"), "(no value)");
}

TEST_P(Requeue, StartsBesideARunThatStillGathers) {
  Opened old = job.start(0, [&](RankConfig& zero) { zero = config(0, 1); });
  ASSERT_TRUE(eventually([&] { return Directory(job.dir()).read_meeting().has_value(); }));
  const Ranks ranks = open(2);
  EXPECT_TRUE(stores(*ranks[1], "key", "value"));
  EXPECT_NE(error_of(std::move(old)), kNoError);
}

TEST(OneJob, ARankStartedByHandFindsALaterRunAtItsRendezvous) {
  const TestJob job(4);
  const std::string rendezvous = free_address();
  int host = 0;
  BatchJob batch_job{"7", 3};
  const auto on_a_new_host = [&](RankConfig& config) {
    config.dir += std::to_string(++host);
    config.rendezvous = rendezvous;
    config.secret = "the same in every run";
    config.batch_job = batch_job;
  };
  Ranks ranks = job.open(on_a_new_host);
  ranks.pop_back();
  batch_job = {};
  EXPECT_TRUE(job.open(on_a_new_host, 3).back()->rejoined());
}

TEST(OneJob, TheBatchJobComesFromTheOutermostSystem) {
  std::map<std::string, std::string> variables{
      {"HOLDFAST_DIR", "d"}, {"HOLDFAST_RANK", "0"}, {"HOLDFAST_SIZE", "1"}};
  const auto with = [&](const char* name, const char* value) {
    variables[name] = value;
    return rank_options(holdfast_default_options(), [&](const char* key) { return variables[key]; })
        .config.batch_job;
  };
  EXPECT_EQ(with("FLUX_JOB_ID", ""), BatchJob{});
  EXPECT_EQ(with("FLUX_JOB_ID", "f2"), BatchJob{"f2"});
  EXPECT_EQ(with("FLUX_ENCLOSING_ID", "f1"), BatchJob{"f1"});
  EXPECT_EQ(with("PBS_JOBID", "5.server"), BatchJob{"5.server"});
  EXPECT_EQ(with("LSB_JOBID", "6"), BatchJob{"6"});
  EXPECT_EQ(with("LSB_JOBINDEX", "3"), BatchJob{"6[3]"});
  EXPECT_EQ(with("SLURM_JOB_ID", "7"), (BatchJob{"7", 1}));
  EXPECT_EQ(with("SLURM_RESTART_COUNT", "2"), (BatchJob{"7", 3}));
  EXPECT_EQ(with("HOLDFAST_JOB", "4"), BatchJob{"4"});
  EXPECT_EQ(with("HOLDFAST_JOB", "none"), BatchJob{});
}

// Each rank has a directory of its own, as on hosts that share none.
Adjust at_rendezvous(const std::string& address, const std::string& secret) {
  return [=](RankConfig& config) {
    config.dir += config.site.node;
    config.rendezvous = address;
    config.secret = secret;
  };
}

TEST(OneJob, EachLaunchAtOneRendezvousIsAJobOfItsOwn) {
  const TestJob job(3);
  const Adjust meet = at_rendezvous(free_address(), "the same in each launch");
  const Directory last_host(job.config(2, meet).dir);
  Ranks ranks = job.open(meet);
  const LaunchId first = ranks[0]->launch();
  close_all(ranks);
  const Secret old = last_host.read_job().value_or(JobRecord{}).secret;

  ranks = job.open(meet);
  EXPECT_NE(ranks[0]->launch(), first);
  EXPECT_EQ(ranks[2]->launch(), ranks[0]->launch());
  ASSERT_TRUE(eventually([&] { return !last_host.read_job().value_or(JobRecord{}).finished; }));
  EXPECT_TRUE(last_host.read_job().value_or(JobRecord{}).has_finished(old));
  EXPECT_TRUE(stores(*attach(last_host.path()), "key", "value"));
}

TEST(OneJob, ARankNeverJoinsAJobOfAnotherSecret) {
  const TestJob job(5);
  const Adjust first = at_rendezvous(free_address(), "the secret of one job");
  Ranks old = job.open(first);
  ASSERT_TRUE(stores(*old[0], "key", "value"));
  ASSERT_TRUE(
      eventually([&] { return Directory(job.config(3, first).dir).read_job().has_value(); }));
  const Adjust second = at_rendezvous(free_address(), "the secret of another");
  EXPECT_THAT(error_of(job.start(3, second)), HasSubstr("a job still runs"));

  old[3].reset();
  const auto mostly_elsewhere = [&](RankConfig& config) {
    if (config.rank != 3) config.site.node += "b";
    second(config);
  };
  const Ranks ranks = job.open(mostly_elsewhere);
  EXPECT_FALSE(ranks[3]->rejoined());
  EXPECT_EQ(fetch(*ranks[3], "key"), "(no value)");
}

TEST(OneJob, ARecordThatIsDeletedOrDamagedIsWrittenAgain) {
  const TestJob job(3);
  const Ranks ranks = job.open(in_batch_job({"7", 1}));
  ASSERT_TRUE(stores(*ranks[1], "key", "value"));
  const JobRecord before = record_in(job);
  std::filesystem::remove_all(job.dir());
  ASSERT_TRUE(eventually([&] { return record_in(job).contacts == before.contacts; }));
  std::ofstream(Directory(job.dir()).job_path()) << "damaged";
  ASSERT_TRUE(eventually([&] { return record_in(job).contacts == before.contacts; }));
  EXPECT_EQ(fetch(*attach(job.dir()), "key"), "value");
}

TEST(OneJob, TheRecordListsEveryDomainHoweverSmall) {
  std::vector<Site> sites;
  for (int rank = 0; rank < 1000; ++rank) {
    const int domain = std::max(0, (rank - 988) / 2);
    sites.push_back({"n" + std::to_string(rank / 2), "c" + std::to_string(domain)});
  }
  const ViewPtr view = View::launch(std::make_shared<Layout>(sites, 0), std::vector<Address>(1000));
  std::set<std::string> listed;
  for (const Contact& contact : record_of({}, *view).contacts) {
    listed.insert(sites[contact.rank.value].domain);
  }
  EXPECT_THAT(listed, testing::SizeIs(6));
}

TEST(OneJob, TheRecordListsSuspendedHoldersUntilTheyAreGone) {
  for (const uint32_t size : {7, 200}) {
    std::vector<Site> sites;
    for (uint32_t rank = 0; rank < size; ++rank) {
      sites.push_back({"n" + std::to_string(rank), rank == 1 ? "far" : "near"});
    }
    const auto lists_far_after = [&](const Change& change) {
      const ViewPtr first =
          View::launch(std::make_shared<Layout>(sites, 0), std::vector<Address>(size));
      const ViewPtr view = View::advance(first, change);
      return std::ranges::count(record_of({}, *view).contacts, Rank{1}, &Contact::rank) == 1;
    };
    const Member far{Rank{1}};
    EXPECT_TRUE(lists_far_after({.silent = {far}})) << size;
    EXPECT_TRUE(lists_far_after({.dead = {far}})) << size;
    EXPECT_FALSE(lists_far_after({.exited = {far}})) << size;
  }
}

TEST(OneJob, AJobStartsOverTheFinishedRecordOfTheLastRelease) {
  const TestJob job(1);
  std::filesystem::create_directory(job.dir());
  std::ofstream(Directory(job.dir()).job_path()) << absl::HexStringToBytes(
      "686f6c646661737420320a652a44919741b8390ee9f7be2cf11a0373762cf3abead330f1b08c2c5c4f003ca03dda"
      "09af02766d010000000000000000000000ffff7f0000019bb802010001010000002430353661656135322d636330"
      "342d346334382d623039312d31643661303266386131623200");
  EXPECT_TRUE(Directory(job.dir()).read_job().value().finished);
  EXPECT_NO_THROW(job.start(0).get());
}

TEST(OneJob, ARunningJobOfAnotherReleaseIsRefusedByName) {
  const TestJob job(1);
  const auto first = job.start(0).get();
  const Directory directory(job.dir());
  JobRecord record = directory.read_job().value();
  std::string bytes = encode(record);  // Commit 3d83c52e wrote all but the wire's version.
  bytes.resize(bytes.size() - encode(kWireVersion).size());
  const TestJob other(1);
  std::filesystem::create_directory(other.dir());
  std::ofstream(Directory(other.dir()).job_path()) << "holdfast 2\n"
                                                   << encode(Value::copy_of(bytes));
  EXPECT_TRUE(Directory(other.dir()).read_job().value().is_of_other_release());
  EXPECT_THAT([&] { attach(other.dir()); },
              testing::ThrowsMessage<StartError>(HasSubstr("another version")));
  EXPECT_TRUE(job_answers(other.dir()));
  EXPECT_THAT(error_of(other.start(0)), HasSubstr("another version"));
}

TEST(OneJob, AMeetingOfAnotherReleaseReadsAsAFailedStart) {
  const TestJob job(1);
  const Directory directory(job.dir());
  directory.create();
  directory.write(Meeting{.wire_version = kWireVersion + 1});
  EXPECT_THAT(directory.read_meeting().value().failure, HasSubstr("another version"));
  EXPECT_NO_THROW(job.start(0).get());
}

TEST(OneJob, NoJobStartsOverAWholeRecordOfAnotherVersion) {
  const TestJob job(1);
  std::filesystem::create_directory(job.dir());
  const std::string other_fields = "a secret, a host and contacts, laid out otherwise";
  std::ofstream(Directory(job.dir()).job_path()) << "holdfast 2\n"
                                                 << encode(encode_value(other_fields));
  EXPECT_THAT(error_of(job.start(0)), HasSubstr("another version"));
}

}  // namespace
}  // namespace holdfast::core
