#include "protocol/replication/copy.h"

#include <map>

#include "protocol/replication/follower.h"
#include "tests/replication/one_rank.h"
#include "tests/storage/colliding_keys.h"

namespace holdfast::core {
namespace {

class Copying : public OneRank {
 protected:
  // Makes `learned` equal to `replica`, and returns the pages that it took. `meanwhile` runs while
  // each page of the table is on its way.
  std::vector<CopyPage> copy_to(Replica& learned,
                                const std::function<void(Copy&)>& meanwhile = {}) {
    Pipeline pipeline(services, replica, kTerm);
    for (const Member holder : {kOther, Member{{2}}}) pipeline.remove_learner(holder);
    Copy copy(services, replica, pipeline, kTerm, kOther, 1, /*is_urgent=*/false);
    Follower follower(services, learned, kOther, CopyStart{kTerm, 1});
    std::vector<CopyPage> pages;
    sent.clear();
    for (int step = 0; step < 10'000 && !copy.done(); ++step) {
      context.now += milliseconds(100);
      follower.tick();
      copy.tick();
      for (Message& message : std::exchange(sent, {})) {
        if (auto* start = std::get_if<CopyStart>(&message)) follower.on(*start);
        if (auto* append = std::get_if<Append>(&message)) follower.on(std::move(*append));
        if (auto* appended = std::get_if<Appended>(&message)) pipeline.on(kOther, *appended);
        if (auto* ask = std::get_if<CopyAsk>(&message)) copy.on(std::move(*ask));
        if (auto* page = std::get_if<CopyPage>(&message)) {
          if (meanwhile && page->step == CopyStep::kRows) meanwhile(copy);
          follower.learner()->on(CopyPage(pages.emplace_back(*page)));
        }
      }
    }
    EXPECT_TRUE(copy.is_complete());
    return pages;
  }

  static std::map<std::string, Version> versions_in(const Replica& replica) {
    std::map<std::string, Version> versions;
    replica.table.walk(0, [&](uint64_t /*position*/, const Row& row) {
      return versions.emplace(row.key(), row.version()).second;
    });
    return versions;
  }

  bool accepts(Learner& learner) {
    learner.tick();
    return std::get<CopyAsk>(sent.back()).step == CopyStep::kRows;
  }
};

// Restored keys may share a version as well.
TEST_F(Copying, KeysOfOnePositionAndVersionAreToldApartAndPaged) {
  const Value value = Value::copy_of(std::string(1000, 'v'));
  Replica learned;
  size_t differing = 0;
  for (uint64_t number = 0; number < 12'000; ++number) {
    const std::string key = number % 10 == 0 ? std::to_string(number) : colliding_key(number);
    if (number % 7 != 0) replica.table.store(key, 5, value);
    if (number % 3 != 0) learned.table.store(key, number % 11 == 0 ? 4 : 5, value);
    if (number % 7 != 0 && (number % 3 == 0 || number % 11 == 0)) ++differing;
  }
  size_t items = 0;
  for (const CopyPage& page : copy_to(learned)) {
    EXPECT_LE(repair_bytes(page), 512 << 10);
    items += page.items.size();
  }
  EXPECT_EQ(items, differing);
  EXPECT_TRUE(versions_in(learned) == versions_in(replica));
}

// To list them all at once would silence the primary.
TEST_F(Copying, RecentKeysAreLookedAtAPageAtATime) {
  RecentKeys& recent = replica.recent.emplace();
  for (uint64_t number = 0; number < 50'000; ++number) {
    recent.note(std::to_string(number), number % 100 == 0 ? 9 : 3);
  }
  replica.restart_after(9);
  CopySource source(replica, 9);
  source.follow_log(0, /*needs_records=*/true);
  CopyAsk ask{.step = CopyStep::kChanges};
  size_t pages = 0;
  size_t keys = 0;
  do {
    const CopyPage page = source.page_for(ask, SIZE_MAX);
    ++pages;
    keys += page.drop.size();
    ask.from = page.to;
  } while (!ask.from.empty());
  EXPECT_EQ(keys, 500);
  EXPECT_GE(pages, 10);
}

TEST_F(Copying, KeysThatChangeBehindAndAheadOfTheWalkArriveWithoutTheLog) {
  constexpr uint64_t kKeys = 2000;
  const Value value = Value::copy_of(std::string(1000, 'v'));
  for (uint64_t number = 0; number < kKeys; ++number) {
    replica.table.store(std::to_string(number), 5, value);
  }
  Replica learned;
  copy_to(learned, [&](Copy& copy) {
    for (int write = 0; write < 20; ++write) {
      const Sequence sequence = replica.last() + 1;
      replica.append({.generation = kTerm.generation,
                      .id = {kOther, sequence},
                      .released = sequence,
                      .result = {Status::kOk, make_version(kTerm.generation, sequence)},
                      .effect = sequence % 3 == 0 ? Effect::kErase : Effect::kStore,
                      .key = std::to_string(context.random() % (2 * kKeys)),
                      .value = value});
      copy.on_commit(replica.at(sequence));
      replica.commit_next();
    }
  });
  EXPECT_GT(replica.committed(), 100);
  EXPECT_EQ(learned.committed(), replica.committed());
  EXPECT_TRUE(versions_in(learned) == versions_in(replica));
}

TEST_F(Copying, TheRecordsOfManyOriginsArePaged) {
  for (uint32_t rank = 0; rank < 100'000; ++rank) {
    replica.records.add({.id = {{Rank{rank}}, 9}, .released = 7, .result = {Status::kOk, rank}});
  }
  Replica learned;
  for (const CopyPage& page : copy_to(learned)) EXPECT_LE(encoded_size(page), 64 << 10);
  EXPECT_TRUE(encode(learned.records.image()) == encode(replica.records.image()));
}

// The learner would clear the records again when the CopyStart, on the other lane, caught up.
TEST_F(Copying, NoChangesAreSentUntilTheLearnerFollowsTheLog) {
  Pipeline pipeline(services, replica, kTerm);
  pipeline.remove_learner(kOther);
  Copy copy(services, replica, pipeline, kTerm, kOther, 1, /*is_urgent=*/false);
  const auto has_sent_page = [&] {
    copy.tick();
    return std::holds_alternative<CopyPage>(sent.back());
  };
  copy.on({kTerm, 1, CopyStep::kChanges});
  EXPECT_FALSE(has_sent_page());
  pipeline.on(kOther, {.term = kTerm, .copy = 1, .round = pipeline.round()});
  EXPECT_TRUE(has_sent_page());
}

TEST_F(Copying, CopiesThatStartTogetherShareTheRoom) {
  const CopyStart start{
      .term = kTerm, .copy = 1, .memory_bytes = context.settings.memory_budget / 5 * 2};
  std::array<Replica, 4> replicas;
  std::optional<Learner> first(std::in_place, services, replicas[0], kOther, start);
  Learner second(services, replicas[1], kOther, start);
  Learner third(services, replicas[2], kOther, start);
  EXPECT_TRUE(accepts(*first));
  EXPECT_TRUE(accepts(second));
  EXPECT_FALSE(accepts(third));

  first.reset();
  Learner fourth(services, replicas[3], kOther, start);
  EXPECT_TRUE(accepts(fourth));
}

TEST_F(Copying, ALearnerTakesNoMoreThanTheSystemWouldGive) {
  spare.bytes = 1 << 20;
  Learner too_large(services, replica, kOther, {.term = kTerm, .copy = 1, .memory_bytes = 1 << 20});
  EXPECT_FALSE(accepts(too_large));

  Learner learner(services, replica, kOther, {.term = kTerm, .copy = 2, .memory_bytes = 1 << 19});
  ASSERT_TRUE(accepts(learner));
  learner.on(CopyPage{.term = kTerm, .copy = 2, .items = {{"key", 1, Value::refused(1 << 19)}}});
  EXPECT_FALSE(accepts(learner));
  EXPECT_EQ(replica.table.size(), 0);
}

// The council may be about to list it, so it is too late to give up.
TEST_F(Copying, ALearnerThatIsDoneRefusesWritesLikeAHolder) {
  Follower follower(services, replica, kOther, {.term = kTerm, .copy = 1, .follow_after = 0});
  follower.learner()->on(CopyPage{kTerm, 1, CopyStep::kRows});
  follower.learner()->on(CopyPage{kTerm, 1, CopyStep::kChanges});
  spare.bytes = 0;
  follower.on(Append{.term = kTerm, .round = 1, .first = 1});
  EXPECT_EQ(std::get<Appended>(sent.back()).room_kib, 0);
  follower.on(Stage{kTerm, {kOther, 1}, Value::refused(kLargeValueBytes)});
  EXPECT_EQ(std::get<Staged>(sent.back()).result, StageResult::kNoMemory);
}

TEST_F(Copying, ACopyThatAddsNothingIsNotRefusedHoweverFullTheRankIs) {
  replica.table.store("key", 1, Value::copy_of(std::string(1 << 20, 'x')));
  services.memory_bytes = [&] { return 2 * context.settings.memory_budget; };
  Learner learner(services, replica, kOther,
                  {.term = kTerm, .copy = 1, .memory_bytes = replica.memory_bytes() + 100});
  EXPECT_TRUE(accepts(learner));
}

TEST_F(Copying, ARestartedRankTakesBackItsPartOfAStoreThatHasOvershotItsLimit) {
  const uint64_t full = context.settings.memory_budget / 100 * 83;
  Learner learner(services, replica, kOther, {.term = kTerm, .copy = 1, .memory_bytes = full});
  EXPECT_TRUE(accepts(learner));
}

TEST_F(OneRank, AFollowerKeepsNoValueOfAWriteThatHasLostARace) {
  Follower follower(services, replica, kTerm, kOther);
  const Stage stage{kTerm, {kOther, 1}};
  Append append{.term = kTerm, .round = 1, .first = 1};
  append.entries.push_back(
      {.generation = kTerm.generation, .id = stage.id, .result = {Status::kConflict}});
  EXPECT_TRUE(follower.wants(stage));
  follower.on(std::move(append));
  EXPECT_FALSE(follower.wants(stage));
  // The next primary may lack that entry, and decide the write anew.
  EXPECT_TRUE(Follower(services, replica, {kTerm.range, {2}}, kOther).wants(stage));
}

}  // namespace
}  // namespace holdfast::core
