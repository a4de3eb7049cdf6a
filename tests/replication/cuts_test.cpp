#include "protocol/replication/cuts.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "protocol/flow/timing.h"
#include "wire/codec.h"
#include "wire/cut_terms.h"

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

class CutsTest : public testing::Test {
 protected:
  using Rows = std::map<std::string, Version>;

  void commit(const std::string& key, Effect effect = Effect::kStore) {
    cuts.before_commit({.effect = effect, .key = key}, table);
    ++last;
    if (effect == Effect::kStore) {
      table.store(key, rows[key] = last, Value::copy_of(std::to_string(last)));
    } else if (effect == Effect::kErase) {
      table.erase(key);
      rows.erase(key);
    }
  }
  static Request ask(uint64_t attempt, const char* name = "cut") {
    return {.key = name, .argument = attempt};
  }

  Cuts cuts;
  Table table;
  Rows rows;
  Version last = 0;
  Time now;
};

TEST_F(CutsTest, SavesThatHaveAllTheirCutsLeaveSomeToEachMoreUrgentKind) {
  int names = 0;
  for (const SaveKind kind : {SaveKind::kOther, SaveKind::kOfSeries, SaveKind::kHasty}) {
    const auto takes = [&] {
      Request request = ask(1, std::to_string(++names).c_str());
      request.value = encode_value(CutTerms{.hold = kCutHold, .kind = kind});
      return cuts.take(request, last, now).status == Status::kOk;
    };
    EXPECT_TRUE(takes());
    while (takes()) ASSERT_LT(names, 100);
  }
}

TEST_F(CutsTest, PagesShowTheInstantOfTheCutWhateverIsWrittenBetweenThem) {
  std::minstd_rand random;
  const auto churn = [&](size_t writes) {
    while (writes-- > 0) {
      commit(std::to_string(random() % 300), random() % 3 == 0 ? Effect::kErase : Effect::kStore);
    }
  };
  for (uint64_t attempt = 1; attempt < 200; ++attempt) {
    churn(random() % 400);
    const Rows expected = rows;
    const Version version = cuts.take(ask(attempt), last, now).version;
    ASSERT_EQ(cuts.check(ask(attempt)).status, Status::kOk);
    Rows found;
    for (std::optional<std::string> next = ""; next;) {
      churn(random() % 2 == 0 ? random() % 20 : random() % 1000);
      const std::string from = *std::exchange(next, std::nullopt);
      size_t room = 1 + random() % 60;
      ASSERT_EQ(version, cuts.walk("cut", table, Cursor::at(from), [&](uint64_t, const Row& row) {
        EXPECT_FALSE(next) << "a row came after the page was full";
        if (room-- == 0) next = row.key();
        if (next) return false;
        EXPECT_EQ(row.value().bytes(), std::to_string(row.version()));
        EXPECT_TRUE(found.emplace(row.key(), row.version()).second);
        return true;
      }));
    }
    ASSERT_EQ(found, expected);
  }
}

TEST_F(CutsTest, ACopyThatErasesAndRestoresRowsLeavesTheCutAsItWas) {
  const auto copy = [&](const std::string& key, std::optional<Version> version) {
    cuts.before_copy(key, version, table);
    if (version) table.store(key, *version, Value::copy_of("value"));
    if (!version) table.erase(key);
  };
  using Rows = std::multimap<std::string, Version>;
  const auto rows = [&]() -> std::optional<Rows> {
    Rows found;
    const auto add = [&](uint64_t, const Row& row) {
      found.emplace(row.key(), row.version());
      return true;
    };
    return cuts.walk("cut", table, {}, add) ? std::optional(found) : std::nullopt;
  };
  const Rows before{{"erased", 2}, {"overwritten", 3}, {"restored", 4}, {"rewritten", 5}};
  for (const auto& [key, version] : before) copy(key, version);
  cuts.take(ask(1), 5, now);
  cuts.check(ask(1));
  cuts.step_down();
  copy("erased", std::nullopt);
  copy("overwritten", 6);
  copy("restored", std::nullopt);
  copy("restored", 4);
  copy("rewritten", 5);
  copy("new", 7);
  EXPECT_EQ(rows(), before);
  copy("erased before the cut", 1);
  EXPECT_EQ(rows(), std::nullopt);
}

TEST_F(CutsTest, ALearnerKeepsARowWhoseOverwriteItHasMissedWhenThatIsRewritten) {
  commit("block");
  cuts.take(ask(1), last, now);
  cuts.check(ask(1));
  cuts.step_down();
  Entry rewrite{.effect = Effect::kStore, .key = "block", .value = Value::copy_of("later")};
  rewrite.id.origin.rank = kRewriter;
  rewrite.result.version = last + 1;
  cuts.before_commit(rewrite, table);
  table.store(rewrite.key, rewrite.result.version, rewrite.value);
  Rows found;
  cuts.walk("cut", table, Cursor(), [&](uint64_t, const Row& row) {
    return found.emplace(row.key(), row.version()).second;
  });
  EXPECT_EQ(found, rows);
}

TEST_F(CutsTest, AnOwnerThatHasSteppedDownNoLongerVouchesForTheRange) {
  cuts.take(ask(1), last, now);
  cuts.step_down();
  EXPECT_EQ(cuts.check(ask(1), last).status, Status::kOk);
  EXPECT_TRUE(cuts.has("cut"));
  EXPECT_EQ(cuts.check(ask(1)).status, Status::kConflict);
}

TEST_F(CutsTest, OneThatIsAwayNeedsEveryOlderStripeUntilMemoryIsShort) {
  EXPECT_TRUE(cuts.await("cut", 5, now));
  EXPECT_TRUE(cuts.needs({}));
  EXPECT_TRUE(cuts.needs({}, 5));
  EXPECT_FALSE(cuts.needs({}, 6));
  cuts.give_way(now, {});
  EXPECT_FALSE(cuts.needs({}));
  EXPECT_FALSE(cuts.await("cut", 5, now));
}

TEST_F(CutsTest, ASecondReaderSeesTheSameInstantUntilMemoryIsShort) {
  const auto overwrite_all = [&] {
    for (int key = 0; key < 100; ++key) commit(std::to_string(key));
  };
  const auto read_from = [&](Cursor from) -> std::optional<Rows> {
    Rows found;
    const auto add = [&](uint64_t, const Row& row) {
      return found.emplace(row.key(), row.version()).second;
    };
    return cuts.walk("cut", table, from, add) ? std::optional(found) : std::nullopt;
  };
  overwrite_all();
  const Rows expected = rows;
  cuts.take(ask(1), last, now);
  cuts.check(ask(1));
  const std::optional<Rows> rest = read_from(Cursor::at("50"));
  overwrite_all();
  EXPECT_EQ(read_from(Cursor()), expected);
  cuts.tick(now, /*is_short_of_memory=*/true);
  overwrite_all();
  EXPECT_EQ(read_from(Cursor()), std::nullopt);
  EXPECT_EQ(read_from(Cursor::at("50")), rest) << "the first reader goes on";
  cuts.tick(now, /*is_short_of_memory=*/true);
  EXPECT_EQ(read_from(Cursor::at("50")), std::nullopt);
}

TEST_F(CutsTest, ACommitBeforeTheCheckSpoilsTheCutAndOneAfterItDoesNot) {
  cuts.take(ask(1), last, now);
  commit("a");
  EXPECT_EQ(cuts.check(ask(1)).status, Status::kConflict);
  cuts.take(ask(2), last, now);
  EXPECT_EQ(cuts.check(ask(1)).status, Status::kConflict) << "a late repeat checks nothing";
  EXPECT_FALSE(cuts.allow_commits(now));
  EXPECT_EQ(cuts.check(ask(2)).status, Status::kOk);
  EXPECT_TRUE(cuts.allow_commits(now));
  commit("a");
  EXPECT_EQ(cuts.take(ask(2), last, now).version, 1) << "a repeat is the same cut";
  EXPECT_EQ(cuts.check(ask(2)).version, 1);
  EXPECT_TRUE(cuts.allow_commits(now));
}

TEST_F(CutsTest, AskersThatVanishHoldCommitsForOneShortHoldAndThenCostNothing) {
  cuts.take(ask(1), last, now);
  cuts.take(ask(1, "other"), last, now + 150ms);
  EXPECT_FALSE(cuts.allow_commits(now + 150ms));
  const Time end = cuts.tick(now + 150ms, false);
  EXPECT_LT(end, now + 250ms);
  EXPECT_TRUE(cuts.allow_commits(end));
  EXPECT_EQ(cuts.tick(now + 1min, false), now + 1min);
  EXPECT_TRUE(cuts.is_idle());
}

}  // namespace
}  // namespace holdfast::core
