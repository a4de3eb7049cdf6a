#include <atomic>
#include <filesystem>
#include <set>
#include <thread>

#include "client/api/session.h"
#include "node/directory/directory.h"
#include "node/guest/guest_write_ids.h"
#include "protocol/flow/deadlines.h"
#include "protocol/replication/decide.h"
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

// Appends each outcome as it comes. Read them only from `drive`, or once all have come.
void start(Endpoint& guest, std::vector<Call> calls, std::vector<Outcome>& outcomes) {
  with_source_of(calls, [&](const CallSource& source) {
    guest.start(source, [&](size_t, Outcome&& outcome) { outcomes.push_back(std::move(outcome)); });
  });
}

size_t count(const std::vector<Outcome>& outcomes, Status status) {
  return std::ranges::count(outcomes, status, &Outcome::status);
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

TEST(Guest, IsShutOutOnceALaterLifeOfItsMemberHasMadeACall) {
  const TestJob job(3);
  const Ranks ranks = job.open();
  const auto guest_of = [&](GuestLife life) {
    return attach({.dir = job.dir(), .through = Rank{1}, .life = life});
  };
  const Call add{.op = Op::kAdd, .key = "count", .argument = 1, .retry_for = kLong};
  const auto first = guest_of({2, 0});
  ASSERT_EQ(first->run(Call(add)).number, 1);
  ASSERT_EQ(guest_of({2, 7})->run({.key = "count", .retry_for = kLong}).status, Status::kOk);
  EXPECT_EQ(first->run(Call(add)).status, Status::kClosed);
  EXPECT_EQ(guest_of({2, 6})->run(Call(add)).status, Status::kClosed);
  EXPECT_EQ(guest_of({2, 7})->run(Call(add)).number, 2);
  EXPECT_EQ(guest_of({1, 0})->run(Call(add)).number, 3);
}

// The gateway has room for one of these answers at a time, and no way to foresee their size.
TEST(Guest, GetsLargeAnswersThatItsGatewayAtFirstHadNoRoomFor) {
  const TestJob job(3);
  const Ranks ranks = job.open([](RankConfig& config) { config.settings.memory_budget = 8 << 20; });
  const auto guest = attach({job.dir(), Rank{0}});
  const std::string value(size_t{1} << 20, 'x');
  ASSERT_TRUE(stores(*guest, "key1", "small"));
  ASSERT_EQ(fetch(*guest, "key1"), "small");
  std::vector<Outcome> outcomes;
  start(*guest, std::vector(8, Call{.op = Op::kWait, .key = "key2", .timeout = kLong}), outcomes);
  ASSERT_TRUE(stores(*guest, "key2", value));
  start(*guest, std::vector(8, Call{.op = Op::kGet, .key = "key2"}), outcomes);
  ASSERT_TRUE(guest->drive([&] { return outcomes.size() == 16; }, kLong));
  for (const Outcome& outcome : outcomes) EXPECT_TRUE(outcome.value.bytes() == value);
}

// Together they are more than a rank takes at once.
TEST(Guest, ItsWaitsEndWhenItCancelsThemOrGoes) {
  const TestJob job(3);
  const Ranks ranks = job.open();
  const std::vector waits(16'000, Call{.op = Op::kWait, .key = "never", .timeout = 1h});
  for (const bool goes : {false, true}) {
    std::vector<Outcome> outcomes;
    std::unique_ptr<Endpoint> guest;
    for (int round = 0; round < 9; ++round) {
      if (goes || !guest) guest = attach({job.dir(), Rank{0}});
      start(*guest, waits, outcomes);
      ASSERT_TRUE(stores(*guest, "key", "sent after the waits"));
      ASSERT_EQ(guest->run({.op = Op::kWait, .key = "key", .timeout = kLong}).status, Status::kOk);
      goes ? guest->shutdown() : guest->cancel_waits(nullptr);
    }
    EXPECT_EQ(count(outcomes, goes ? Status::kClosed : Status::kCancelled), outcomes.size());
    EXPECT_TRUE(stores(*ranks[0], "key", "value"));
  }
}

// With one of three ranks stopped, no range has the copies to serve.
TEST(Guest, CallsForARangeThatDoesNotServeWaitAsideAndNeverHappenLate) {
  TestJob job(3);
  Child zero(job.config(0));
  const Ranks ranks = job.open(nullptr, 1);
  const auto guest = attach({job.dir(), Rank{1}});
  ASSERT_TRUE(stores(*guest, "key", "first"));
  zero.pause();
  ASSERT_TRUE(eventually(
      [&] { return guest->run({.op = Op::kGet, .key = "key"}).status == Status::kUnavailable; }));

  std::vector<Outcome> refused;
  std::vector<Outcome> patient;
  for (const size_t size : {size_t{100}, kMostLoggedBytes, size_t{1} << 20}) {
    const Value value = Value::copy_of(std::string(size, 'x'));
    start(*guest, std::vector(6, Call{.op = Op::kPut, .key = "key", .value = value}), refused);
    Call put{.op = Op::kPut, .key = std::to_string(size), .value = value};
    put.retry_for = kLong;
    start(*guest, {put}, patient);
  }
  ASSERT_TRUE(guest->drive([&] { return refused.size() == 18; }, kLong));
  EXPECT_EQ(count(refused, Status::kUnavailable), 18);

  zero.resume();
  ASSERT_TRUE(guest->drive([&] { return patient.size() == 3; }, kLong));
  EXPECT_EQ(count(patient, Status::kOk), 3);
  EXPECT_EQ(fetch(*guest, "key"), "first");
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

TEST_F(GuestOfRankZero, ASessionStartsThroughAStallOfItsGateway) {
  guest = attach({job.dir(), Rank{0}});
  zero.pause();
  auto size = std::async(std::launch::async,
                         [&] { return Session(std::move(guest), nullptr, nullptr, kLong).size(); });
  size.wait_for(2500ms);
  zero.resume();
  EXPECT_EQ(size.get(), 5);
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
  const auto start_adds = [&] { start(*guest, std::vector(1000, add), outcomes); };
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

TEST_F(GuestOfRankZero, WritesWaitAtTheGuestSoThatFewEndUnknown) {
  guest = attach({job.dir(), Rank{0}});
  ASSERT_TRUE(stores(*guest, "key", "first"));
  std::this_thread::sleep_for(200ms);
  zero.pause();
  std::vector<Outcome> outcomes;
  const auto put_of = [](size_t size) {
    return Call{.op = Op::kPut, .key = "key", .value = Value::copy_of(std::string(size, 'x'))};
  };
  start(*guest, std::vector(10'000, put_of(1000)), outcomes);
  start(*guest, std::vector(10'000, put_of(1 << 20)), outcomes);
  ASSERT_TRUE(guest->drive([&] { return outcomes.size() == 20'000; }, kLong));
  EXPECT_LE(count(outcomes, Status::kUnknown), 50);
  EXPECT_EQ(count(outcomes, Status::kUnknown) + count(outcomes, Status::kUnavailable), 20'000);
}

TEST(GuestWriteIds, NoNameIsGivenTwiceAndTheRangesKeepFew) {
  GuestWriteIds ids;
  const WriteIdGrant kept = ids.issue({Rank{7}}, 9);
  std::set<WriteId> firsts{kept.first};
  std::set<Rank> slots;
  for (uint32_t turn = 0; turn < 3 * GuestWriteIds::kMostGrants; ++turn) {
    const WriteIdGrant grant = ids.issue({Rank{7}}, 9);
    EXPECT_TRUE(firsts.insert(grant.first).second);
    slots.insert(grant.first.origin.rank);
    ids.give_back(grant);
  }
  EXPECT_EQ(slots.size(), GuestWriteIds::kMostGrants);
  EXPECT_FALSE(slots.contains(kept.first.origin.rank));
  EXPECT_GE(slots.begin()->value, kMaxRanks);
  EXPECT_FALSE(
      slots.contains(GuestWriteIds().issue({Rank{7}, Incarnation{1}}, 9).first.origin.rank));
  EXPECT_FALSE(slots.contains(GuestWriteIds().issue({Rank{8}}, 9).first.origin.rank));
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
  std::filesystem::remove(job.dir() +
                          "/holdfast.job");  // So the guest cannot tell that it is over.
  ASSERT_EQ(guest->run({.op = Op::kGet, .key = "key"}).status, Status::kUnavailable);
  EXPECT_EQ(put(*guest, "key", "value").status, Status::kUnavailable);
}

// With no gateway, the guest alone decides when a call ends.
TEST_F(GuestOfRankZero, GivesUpSoonerWhenItHasLatelyWaitedForAProcessor) {
  zero.kill();
  ranks.clear();
  std::filesystem::remove(job.dir() + "/holdfast.job");
  const auto hold_up = [] {
    std::this_thread::sleep_for(1s);
    return true;
  };
  EXPECT_TRUE(eventually([&] {
    std::vector<Outcome> outcomes;
    const Time began = read_clock();
    start(*guest, {{.op = Op::kGet, .key = "key"}}, outcomes);
    guest->drive(hold_up, kLong);
    guest->drive([&] { return !outcomes.empty(); }, kLong);
    return read_clock() - began < kGuestDeadline;
  }));
}

}  // namespace
}  // namespace holdfast::core
