#include "replication/writes.h"

#include <gtest/gtest.h>

#include "replication/follower.h"
#include "tests/replication/one_rank.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

TEST_F(OneRank, ARepeatedParcelInTheTailDoesNotHideItsFirstKey) {
  const Item item{"key", 7, Value::copy_of("restored")};
  replica.table.store(item.key, item.version, item.value);
  replica.append({.generation = kTerm.generation,
                  .id = {kOther, 1},
                  .effect = Effect::kStoreAll,
                  .key = item.key,
                  .value = encode_value(std::vector{item})});
  Pipeline pipeline(services, replica, kTerm);
  Writes writes(services, replica, pipeline, kTerm.generation);

  Request claim{.path = {kOther, 2}, .op = Op::kPutIf, .key = item.key};
  ASSERT_TRUE(writes.order(claim, /*room_is_fresh=*/true));
  EXPECT_EQ(replica.tail().back().result.status, Status::kConflict);
  EXPECT_EQ(replica.tail().back().result.version, item.version);
}

// The last primary acknowledged the parcel, and died before it said so to its followers.
TEST_F(OneRank, AnInheritedParcelCountsBeforeItCommitsAndOnlyThen) {
  const std::vector<Item> parcel{{"a", 7, Value::copy_of("saved")},
                                 {"b", 8, Value::copy_of(std::string("\5\0\0\0\0\0\0\0", 8))}};
  replica.append({.generation = kTerm.generation,
                  .id = {kOther, 1},
                  .effect = Effect::kStoreAll,
                  .key = "a",
                  .value = encode_value(parcel)});
  Pipeline pipeline(services, replica, kTerm);
  Writes writes(services, replica, pipeline, kTerm.generation);
  uint64_t number = 1;
  const auto result_of = [&](Op op, const char* key, uint64_t argument = 0) {
    Request request{.path = {kOther, ++number}, .op = op, .key = key, .argument = argument};
    EXPECT_TRUE(writes.order(request, /*room_is_fresh=*/true));
    return replica.tail().back().result;
  };

  EXPECT_EQ(result_of(Op::kPutIf, "a").status, Status::kConflict);
  EXPECT_EQ(result_of(Op::kAdd, "b", 1).number, 6);
  EXPECT_EQ(result_of(Op::kErase, "a").status, Status::kOk);
  while (!replica.tail().empty()) writes.commit_next();
  EXPECT_EQ(result_of(Op::kErase, "a").status, Status::kNotFound);
  EXPECT_EQ(result_of(Op::kAdd, "b", 1).number, 7);
}

// The learner was the last primary, and has committed a parcel that the new one had yet to.
TEST_F(OneRank, APageThatIsOlderThanAParcelDropsNoneOfItsKeys) {
  const std::vector<Item> parcel{{"a", 7, Value::copy_of("one")}, {"b", 8, Value::copy_of("two")}};
  CopyPage page{kTerm, 1};
  for (const Item& item : parcel) {
    replica.table.store(item.key, item.version, item.value);
    page.drop.push_back({item.key, item.version});
  }
  Learner learner(services, replica, kOther, CopyStart{kTerm, 1});
  learner.on_commit({.effect = Effect::kStoreAll, .key = "a", .value = encode_value(parcel)});
  learner.on(std::move(page));
  EXPECT_EQ(replica.table.size(), 2);
}

TEST_F(OneRank, AGuestsWriteIsSettledThroughAnyRankUntilItsNameIsUsedAgain) {
  Pipeline pipeline(services, replica, kTerm);
  Writes writes(services, replica, pipeline, kTerm.generation);
  const auto answer_to = [&](Member gateway, Op op, uint64_t number) {
    Request request{.path = {gateway, 1}, .op = op, .key = "key", .released = number};
    request.guest = {{Rank{kMaxRanks}}, number};
    if (writes.admit(request) && writes.order(request, /*room_is_fresh=*/true))
      writes.commit_next();
    return (gateway == kSelf ? replier.own.back() : std::get<Reply>(sent.back())).outcome.status;
  };
  EXPECT_EQ(answer_to(kOther, Op::kErase, 5), Status::kNotFound);
  EXPECT_EQ(answer_to(kSelf, Op::kSettle, 5), Status::kNotFound);
  EXPECT_EQ(answer_to(kSelf, Op::kSettle, 6), Status::kCancelled);
  EXPECT_EQ(answer_to(kOther, Op::kErase, 6), Status::kCancelled);
  EXPECT_EQ(answer_to(kSelf, Op::kSettle, 5), Status::kInvalid);
}

TEST_F(OneRank, ABlockThatArrivesAfterItsWriteWasSettledIsNotKept) {
  Follower follower(services, replica, kTerm, kOther);
  const Value block = Value::copy_of(std::string(kLargeValueBytes, 'b'));
  const Entry settle{kTerm.generation, {kOther, 1}, 1, {Status::kCancelled}};
  follower.on(Append{.term = kTerm, .round = 1, .committed = 1, .first = 1, .entries = {settle}});

  // A kept value shows as a timer for its expiry.
  follower.on(Stage{kTerm, settle.id, block});
  EXPECT_TRUE(std::holds_alternative<Staged>(sent.back()));
  EXPECT_EQ(follower.tick(), kNever);
  follower.on(Stage{kTerm, {kOther, 2}, block});
  EXPECT_NE(follower.tick(), kNever);
}

}  // namespace
}  // namespace holdfast::core
