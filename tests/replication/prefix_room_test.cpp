#include "protocol/replication/writes.h"
#include "tests/replication/one_rank.h"

namespace holdfast::core {
namespace {

// A row of a key of 6 bytes and a value of 62 takes 100 bytes, in each of three copies.
class LimitedPrefix : public OneRank {
 protected:
  LimitedPrefix() {
    context.settings.limits = {{"a/", 1500}, {"a/b/", 600}};
    for (const Member follower : {kOther, Member{{2}}}) {
      pipeline_.on(follower, {.term = kTerm, .room_kib = 1 << 20});
    }
    lead();
  }

  void lead() {
    writes_.reset();
    writes_.emplace(services, replica, pipeline_, kTerm.generation);
  }
  // The number of the limit that refuses it, from 1, or 0.
  int64_t order(const std::string& key, size_t size = 62, Op op = Op::kPut) {
    Request request{.path = {kOther, ++number_},
                    .op = op,
                    .key = key,
                    .value = Value::copy_of(std::string(size, 'v'))};
    EXPECT_TRUE(writes_->order(request, /*room_is_fresh=*/true));
    const WriteResult result = replica.tail().back().result;
    EXPECT_EQ(result.status, result.number == 0 ? Status::kOk : Status::kFull);
    return result.number;
  }
  void commit_all() {
    while (!replica.tail().empty()) writes_->commit_next();
  }

 private:
  Pipeline pipeline_{services, replica, kTerm};
  std::optional<Writes> writes_;
  uint64_t number_ = 0;
};

TEST_F(LimitedPrefix, WritesUnderWayCountOnceAlsoForTheNextPrimary) {
  for (int time = 0; time < 10; ++time) EXPECT_EQ(order("a/b/01"), 0);
  EXPECT_EQ(order("a/b/02"), 0);
  EXPECT_EQ(order("a/b/03"), 2);
  lead();
  EXPECT_EQ(order("a/b/03"), 2);
  commit_all();
  for (const char* key : {"a/c/01", "a/c/02", "a/c/03"}) EXPECT_EQ(order(key), 0);
  EXPECT_EQ(order("a/c/04"), 1);
  EXPECT_EQ(order("other", 10'000), 0);
}

TEST_F(LimitedPrefix, ARangeTakesOneValueThatIsDearerThanItsShare) {
  EXPECT_EQ(order("a/c/01"), 0);
  EXPECT_EQ(order("a/c/02", 1500), 1);  // More than the shares of all three ranges.
  EXPECT_EQ(order("a/c/02", 600), 0);
  EXPECT_EQ(order("a/c/03", 600), 1);
  commit_all();
  EXPECT_EQ(order("a/c/02", 700), 0);
  EXPECT_EQ(order("a/c/03"), 1);
}

TEST_F(LimitedPrefix, DearValuesCannotFillTheStore) {
  context.settings.memory_budget = 10'000;
  EXPECT_EQ(order("a/c/01", 900), 1);
  EXPECT_EQ(order("a/c/01", 700), 0);
}

TEST_F(LimitedPrefix, BeyondItsLimitItCanBeOverwrittenAndErased) {
  for (const char* key : {"a/b/01", "a/b/02", "a/b/03"}) {
    replica.table.store(key, 1, Value::copy_of(std::string(62, 'v')));
  }
  EXPECT_EQ(order("a/b/01"), 0);
  EXPECT_EQ(order("a/b/01", 63), 2);
  EXPECT_EQ(order("a/b/02", 0, Op::kErase), 0);
  commit_all();
  replica.table.erase_all(std::vector<std::string_view>{"a/b/03", "a/b/03", "a/b/04"});
  EXPECT_EQ(order("a/b/05"), 0);
  EXPECT_EQ(order("a/b/06"), 2);
  commit_all();
  EXPECT_EQ(replica.table.tallied(0), 600);
}

}  // namespace
}  // namespace holdfast::core
