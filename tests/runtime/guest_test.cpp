#include <atomic>
#include <set>
#include <thread>

#include "directory/directory.h"
#include "guest/guest_write_ids.h"
#include "replication/decide.h"
#include "tests/support/test_job.h"

namespace holdfast::core {
namespace {

using testing::HasSubstr;

Outcome settle(Endpoint& guest, uint64_t ticket) {
  Outcome outcome;
  eventually([&] {
    outcome = guest.run({.op = Op::kSettle, .argument = ticket});
    return outcome.status != Status::kUnknown;
  });
  return outcome;
}

TEST(Guest, CarriesSmallAndLargeValues) {
  const TestJob job(3);
  const Ranks ranks = job.open();
  const auto guest = attach(job.dir());
  for (const size_t size : {size_t{0}, size_t{100}, size_t{9} << 20}) {
    const std::string value(size, 'x');
    ASSERT_TRUE(stores(*guest, "key", value));
    EXPECT_TRUE(fetch(*ranks[1], "key") == value);
    EXPECT_TRUE(fetch(*guest, "key") == value);
  }
  EXPECT_EQ(put(*guest, std::string(kMaxKeyBytes + 1, 'k'), "").status, Status::kInvalid);
}

TEST(Guest, SaysWhyItCannotAttach) {
  const TestJob job(2);
  const auto error = [&] { return error_of([&] { attach(job.dir()); }); };
  EXPECT_THAT(error(), HasSubstr("no job has started"));
  Ranks ranks = job.open();
  EXPECT_THAT(error_of([&] { attach({job.dir(), Rank{2}}); }), HasSubstr("no rank 2"));
  close_all(ranks);
  EXPECT_THAT(error(), HasSubstr("has finished"));
  ranks = job.open();
  ranks.clear();
  EXPECT_THAT(error(), HasSubstr("all of its ranks have ended"));
}

// Rank 0 is a process of its own, and the guest has attached through it.
class GuestOfRankZero : public testing::Test {
 protected:
  GuestOfRankZero() {
    const Directory directory(job.dir());
    const JobRecord record = *directory.read_job();
    directory.write(JobRecord{record.secret, record.host, {record.contacts.front()}});
    guest = attach(job.dir());
    directory.write(record);
  }

  TestJob job{5};
  Child zero{job.config(0)};
  Ranks ranks = job.open(nullptr, 1);
  std::unique_ptr<Endpoint> guest;
};

TEST_F(GuestOfRankZero, AWaitOutlivesItsGateway) {
  auto waiting = std::async(std::launch::async, [&] {
    return guest->run({.op = Op::kWait, .key = "key", .timeout = kLong});
  });
  std::this_thread::sleep_for(50ms);
  zero.kill();
  ASSERT_TRUE(stores(*ranks[1], "key", "value"));
  EXPECT_EQ(waiting.get().value.bytes(), "value");
}

TEST_F(GuestOfRankZero, AWriteHeldByAPausedGatewayIsCancelledForGood) {
  ASSERT_TRUE(stores(*guest, "key", "first"));
  zero.pause();
  const Outcome outcome = put(*guest, "key", "late");
  ASSERT_EQ(outcome.status, Status::kUnknown);
  EXPECT_TRUE(stores(*guest, "key", "through another rank"));
  EXPECT_EQ(settle(*guest, outcome.ticket).status, Status::kCancelled);

  zero.resume();  // It finds the write in its socket, and passes it on.
  EXPECT_EQ(fetch(*attach({job.dir(), Rank{0}}), "key"), "through another rank");
  std::this_thread::sleep_for(500ms);
  EXPECT_EQ(fetch(*guest, "key"), "through another rank");
  EXPECT_EQ(settle(*attach(job.dir()), outcome.ticket).status, Status::kInvalid);
}

TEST_F(GuestOfRankZero, EveryAddIsAccountedForAfterItsGatewayHasDiedAndRestarted) {
  const Call add{.op = Op::kAdd, .key = "count", .argument = 1};
  std::vector<Outcome> outcomes;
  const auto start_adds = [&] {
    std::vector<Call> adds(1000, add);
    guest->start(adds, [&](size_t, Outcome&& outcome) { outcomes.push_back(std::move(outcome)); },
                 {});
  };
  start_adds();
  ASSERT_TRUE(guest->drive([&] { return !outcomes.empty(); }, kLong));
  zero.pause();  // Some of those have happened, unheard. None of the next have.
  start_adds();
  ASSERT_TRUE(guest->drive([&] { return outcomes.size() == 2000; }, kLong));
  zero.kill();
  const auto again = job.start(0).get();
  ASSERT_TRUE(stores(*attach({job.dir(), Rank{0}}), "other", "another guest's"));

  std::vector<int64_t> sums;
  size_t settled = 0;
  for (Outcome& outcome : outcomes) {
    if (outcome.status == Status::kUnknown) {
      outcome = settle(*guest, outcome.ticket);
      ASSERT_THAT(outcome.status, testing::AnyOf(Status::kOk, Status::kCancelled));
      ++settled;
    }
    if (outcome.status == Status::kOk) sums.push_back(outcome.number);
  }
  EXPECT_GT(settled, 0);
  std::ranges::sort(sums);
  EXPECT_EQ(std::ranges::adjacent_find(sums), sums.end());
  EXPECT_EQ(read_counter(Value::copy_of(fetch(*guest, "count"))), sums.size());
}

TEST(GuestWriteIds, NoNameIsGivenTwiceAndTheRangesKeepFew) {
  GuestWriteIds ids;
  const WriteIdGrant kept = ids.issue({Rank{7}});
  std::set<WriteId> firsts{kept.first};
  std::set<Rank> slots;
  for (uint32_t turn = 0; turn < 3 * GuestWriteIds::kSlots; ++turn) {
    const WriteIdGrant grant = ids.issue({Rank{7}});
    EXPECT_TRUE(firsts.insert(grant.first).second);
    slots.insert(grant.first.origin.rank);
    ids.give_back(grant);
  }
  EXPECT_EQ(slots.size(), GuestWriteIds::kSlots - 1);
  EXPECT_FALSE(slots.contains(kept.first.origin.rank));
  EXPECT_GE(slots.begin()->value, kMaxRanks);
  EXPECT_FALSE(slots.contains(GuestWriteIds().issue({Rank{7}, Incarnation{1}}).first.origin.rank));
  EXPECT_FALSE(slots.contains(GuestWriteIds().issue({Rank{8}}).first.origin.rank));
}

TEST_F(GuestOfRankZero, ASteadyStreamOfCallsDoesNotHideASilentGateway) {
  zero.pause();
  std::atomic<bool> answered = false;
  EXPECT_TRUE(eventually([&] {
    guest->start({.op = Op::kView}, [&](Outcome&& outcome) {
      if (outcome.status == Status::kOk) answered = true;
    });
    return answered.load();
  }));
  guest->shutdown();
}

TEST_F(GuestOfRankZero, AWriteThatFindsNoGatewayDidNotHappen) {
  zero.kill();
  ranks.clear();
  ASSERT_EQ(guest->run({.op = Op::kGet, .key = "key"}).status, Status::kUnavailable);
  EXPECT_EQ(put(*guest, "key", "value").status, Status::kUnavailable);
}

}  // namespace
}  // namespace holdfast::core
