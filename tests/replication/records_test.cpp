#include "protocol/replication/records.h"

#include <gtest/gtest.h>

#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr Member kOrigin{{3}, {0}};
constexpr Member kRestarted{{3}, {1}};

Entry write(Member origin, uint64_t number, uint64_t released) {
  return {.id = {origin, number}, .released = released, .result = {Status::kOk, 100 + number}};
}

TEST(Records, KeepsAResultUntilItIsReleased) {
  Records records;
  records.add(write(kOrigin, 7, 5));
  records.add(write(kOrigin, 5, 5));
  ASSERT_NE(records.find({kOrigin, 5}), nullptr);
  EXPECT_EQ(records.find({kOrigin, 5})->version, 105);
  EXPECT_EQ(records.find({kOrigin, 6}), nullptr);
  EXPECT_FALSE(records.is_stale({kOrigin, 6}));

  records.add(write(kOrigin, 9, 7));
  EXPECT_EQ(records.find({kOrigin, 5}), nullptr);
  EXPECT_TRUE(records.is_stale({kOrigin, 5}));
  EXPECT_NE(records.find({kOrigin, 7}), nullptr);
}

TEST(Records, ALateWriteDoesNotTakeBackARelease) {
  Records records;
  records.add(write(kOrigin, 9, 7));
  records.add(write(kOrigin, 7, 2));
  EXPECT_TRUE(records.is_stale({kOrigin, 6}));
}

TEST(Records, ARestartMakesEveryEarlierWriteStale) {
  Records records;
  records.add(write(kOrigin, 50, 50));
  EXPECT_FALSE(records.is_stale({kRestarted, 1}));
  EXPECT_EQ(records.find({kRestarted, 50}), nullptr);
  records.add(write(kRestarted, 1, 1));
  records.add(write(kOrigin, 51, 51));
  EXPECT_TRUE(records.is_stale({kOrigin, 52}));
  EXPECT_NE(records.find({kRestarted, 1}), nullptr);
}

TEST(Records, DoNotGrowWithHistory) {
  Records records;
  for (uint64_t number = 4; number < 10'000; ++number) {
    records.add(write(kOrigin, number, number - 3));
  }
  EXPECT_EQ(records.size(), 4);
}

TEST(Records, TravelWithACopy) {
  Records records;
  records.add(write(kRestarted, 9, 7));
  Records copy;
  for (const OriginImage& image : records.image()) copy.add_earlier(image);
  ASSERT_NE(copy.find({kRestarted, 9}), nullptr);
  EXPECT_EQ(copy.find({kRestarted, 9})->version, 109);
  EXPECT_TRUE(copy.is_stale({kRestarted, 6}));
}

// The log runs on while the records are paged, so a page may arrive after any later entry.
TEST(Records, APageAndTheLaterLogGiveTheSameInEitherOrder) {
  const std::vector<Entry> log{write(kOrigin, 5, 4),    write(kOrigin, 4, 4),
                               write(kOrigin, 8, 5),    write(kOrigin, 6, 4),
                               write(kOrigin, 9, 8),    write(kRestarted, 2, 1),
                               write(kRestarted, 1, 1), write(kRestarted, 3, 2)};
  for (size_t paged = 0; paged <= log.size(); ++paged) {
    for (size_t arrives = paged; arrives <= log.size(); ++arrives) {
      Records primary;
      Records learner;
      for (size_t index = 0; index < paged; ++index) primary.add(log[index]);
      const std::vector<OriginImage> page = primary.image();
      for (size_t index = paged; index < arrives; ++index) {
        primary.add(log[index]);
        learner.add(log[index]);
      }
      for (const OriginImage& image : page) learner.add_earlier(image);
      EXPECT_EQ(encode(learner.image()), encode(primary.image())) << paged << ", " << arrives;
    }
  }
}

}  // namespace
}  // namespace holdfast::core
