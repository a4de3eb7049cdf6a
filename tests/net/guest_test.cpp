#include <atomic>
#include <thread>

#include "net/directory.h"
#include "test_job.h"

namespace holdfast::core {
namespace {

using testing::HasSubstr;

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

TEST_F(GuestOfRankZero, AWriteWhoseGatewayFallsSilentCannotBeSettled) {
  zero.pause();
  const Outcome outcome = put(*guest, "key", "lost");
  ASSERT_EQ(outcome.status, Status::kUnknown);
  EXPECT_TRUE(stores(*guest, "key", "through another rank"));
  // The next gateway numbers its own writes, and must not be asked about this one.
  EXPECT_EQ(guest->run({.op = Op::kSettle, .argument = outcome.ticket}).status, Status::kInvalid);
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
