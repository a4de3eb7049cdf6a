#include "protocol/replication/writes.h"

#include <gtest/gtest.h>

#include "base/guard.h"
#include "protocol/replication/follower.h"
#include "tests/replication/one_rank.h"
#include "wire/codec.h"
#include "wire/guarded_put.h"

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

TEST_F(OneRank, ARangeRefusesWritesBeforeItsVersionsReachTheNextGenerations) {
  for (const int quarters : {2, 3}) {
    Replica worn;
    worn.restart_after(static_cast<Sequence>(quarters) << (kSequenceBits - 2));
    worn.table.store("key", 7, Value::copy_of("old"));
    Pipeline pipeline(services, worn, kTerm);
    Writes writes(services, worn, pipeline, kTerm.generation);
    Request put{.path = {kOther, 2}, .op = Op::kPut, .key = "key"};
    ASSERT_TRUE(writes.order(put, /*room_is_fresh=*/true));
    const WriteResult& result = worn.tail().back().result;
    EXPECT_EQ(result.status, quarters == 2 ? Status::kOk : Status::kFull);
    EXPECT_EQ(result.number, quarters == 2 ? 0 : kOutOfVersions);
  }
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

Entry erasing(const std::vector<std::string>& keys) {
  return {.generation = kTerm.generation,
          .id = {kOther, 1},
          .effect = Effect::kEraseAll,
          .value = encode_value(keys)};
}

void report_room(Pipeline& pipeline) {
  for (const Pipeline::Link& link : pipeline.links()) {
    pipeline.on(link.member, {.term = kTerm, .room_kib = 1024});
  }
}

TEST_F(OneRank, AListErasesOnlyTheVersionsThatItNames) {
  for (const char* key : {"newer", "in tail", "same", "unlisted"}) replica.table.store(key, 7, {});
  Pipeline pipeline(services, replica, kTerm);
  report_room(pipeline);
  Writes writes(services, replica, pipeline, kTerm.generation);
  uint64_t number = 0;
  const auto result_of = [&](Op op, const char* key, const Value& value = {}) {
    Request request{.path = {kOther, ++number}, .op = op, .key = key, .value = value};
    EXPECT_TRUE(writes.order(request, /*room_is_fresh=*/true));
    return replica.tail().back().result;
  };
  const Value list = encode_value(
      std::vector<Fingerprint>{{"newer", 6}, {"in tail", 7}, {"same", 7}, {"absent", 0}});

  result_of(Op::kPut, "in tail");
  EXPECT_EQ(result_of(Op::kEraseIf, "newer", list).number, 1);
  EXPECT_EQ(result_of(Op::kEraseIf, "newer", list).status, Status::kConflict);
  EXPECT_EQ(result_of(Op::kEraseIf, "newer", Value::refused(100)).status, Status::kFull);
  EXPECT_EQ(result_of(Op::kErase, "same").status, Status::kNotFound);
  while (!replica.tail().empty()) writes.commit_next();
  EXPECT_EQ(replica.table.size(), 3);
  EXPECT_EQ(result_of(Op::kPutIf, "same").status, Status::kOk);
}

TEST_F(OneRank, AGuardedPutDependsOnlyOnItsGuardAsTheTailLeavesIt) {
  replica.table.store("a", 6, {});
  replica.table.store(guard_of("a"), 7, {});
  Pipeline pipeline(services, replica, kTerm);
  report_room(pipeline);
  Writes writes(services, replica, pipeline, kTerm.generation);
  uint64_t number = 0;
  const auto result_of = [&](Op op, const std::string& key, Version expected = 0,
                             Value value = {}) {
    Request request{.path = {kOther, ++number}, .op = op, .key = key, .argument = expected};
    request.value = std::move(value);
    EXPECT_TRUE(writes.order(request, /*room_is_fresh=*/true));
    return replica.tail().back().result;
  };

  EXPECT_EQ(result_of(Op::kPutGuarded, "a", 6).status, Status::kConflict);
  EXPECT_EQ(result_of(Op::kPutGuarded, "a", 7).status, Status::kOk);
  const Version newer = result_of(Op::kPut, guard_of("a")).version;
  EXPECT_EQ(result_of(Op::kPutGuarded, "a", 7).status, Status::kConflict);
  EXPECT_EQ(result_of(Op::kPutGuarded, "a", newer).status, Status::kOk);
  result_of(Op::kErase, guard_of("a"));
  EXPECT_EQ(result_of(Op::kPutGuarded, "a", newer).status, Status::kConflict);

  const auto put_if = [&](Version guard, Version own) {
    const Call call = guarded_put("b", Value::copy_of("head"), guard, own);
    return result_of(call.op, call.key, call.argument, call.value);
  };
  EXPECT_EQ(put_if(1, 0).status, Status::kConflict);
  const Version first = put_if(0, 0).version;
  EXPECT_EQ(replica.tail().back().value.bytes(), "head");
  EXPECT_EQ(put_if(0, 0).status, Status::kConflict);
  EXPECT_EQ(put_if(0, first).status, Status::kOk);
}

TEST_F(OneRank, AnInheritedListOfErasesCountsUntilItsKeyIsWrittenAgain) {
  for (const char* key : {"a", "b"}) replica.table.store(key, 7, {});
  replica.append(erasing({"a", "b"}));
  Pipeline pipeline(services, replica, kTerm);
  report_room(pipeline);
  Writes writes(services, replica, pipeline, kTerm.generation);
  uint64_t number = 1;
  const auto claim = [&] {
    Request request{.path = {kOther, ++number}, .op = Op::kPutIf, .key = "b"};
    EXPECT_TRUE(writes.order(request, /*room_is_fresh=*/true));
    return replica.tail().back().result.status;
  };

  EXPECT_EQ(claim(), Status::kOk);
  writes.commit_next();
  EXPECT_EQ(replica.table.size(), 0);
  EXPECT_EQ(claim(), Status::kConflict);
}

TEST_F(OneRank, APageThatIsOlderThanAListOfErasesBringsNoneOfItsKeysBack) {
  CopyPage page{kTerm, 1};
  page.items = {{"a", 7}, {"b", 8}, {"c", 9}};
  Learner learner(services, replica, kOther, CopyStart{kTerm, 1});
  learner.on_commit(erasing({"b", "c"}));
  learner.on(std::move(page));
  EXPECT_EQ(replica.table.size(), 1);
}

TEST_F(OneRank, ACutKeepsTheRowsThatAListErases) {
  for (const char* key : {"a", "b", "c"}) replica.table.store(key, 7, {});
  const Request ask{.key = "cut", .argument = 1};
  replica.cuts.take(ask, 7, context.now);
  ASSERT_EQ(replica.cuts.check(ask).status, Status::kOk);
  replica.append(erasing({"b", "c"}));
  replica.cuts.before_commit(replica.tail().front(), replica.table);
  replica.commit_next();

  size_t rows = 0;
  replica.cuts.walk("cut", replica.table, {}, [&](uint64_t, const Row&) { return ++rows > 0; });
  EXPECT_EQ(rows, 3);
}

TEST_F(OneRank, AGuestsWriteIsSettledThroughAnyRankUntilItsNameIsUsedAgain) {
  Pipeline pipeline(services, replica, kTerm);
  Writes writes(services, replica, pipeline, kTerm.generation);
  const auto answer_to = [&](Member gateway, Op op, uint64_t number) {
    Request request{.path = {gateway, 1}, .op = op, .key = "key", .released = number};
    request.generation = kTerm.generation;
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
