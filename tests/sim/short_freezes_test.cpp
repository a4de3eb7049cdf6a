// Nodes that stop for a moment cost little, and no snapshot.
#include <gmock/gmock.h>

#include "testing/sim/whole_page.h"
#include "tests/sim/coded_job.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

class ShortFreezes : public testing::Test {
 protected:
  static Job patient_job() {
    Job job = CodedScript::job();
    job.settings.repair_delay = 30s;
    return job;
  }
  void SetUp() override { ASSERT_EQ(job.put(block).status, Status::kOk); }

  void until_all_are_up() {
    job.until([&] { return job.view().suspended().empty(); });
  }
  // Returns how long they were out after they ran again.
  Span freeze(const Ranks& ranks, Span length) {
    job.faults.apply(FaultKind::kPause, ranks, length);
    job.pass(length);
    EXPECT_FALSE(job.view().is_up(ranks.front()));
    const Instant woke = job.cluster.now();
    until_all_are_up();
    return job.cluster.now() - woke;
  }

  CodedScript job{patient_job()};
  const std::string block = CodedScript::block(1);
};

TEST_F(ShortFreezes, ANodeThatFreezesNowAndThenIsBackAtOnceAndUntried) {
  const Ranks node = job.plain_keepers(1);
  for (const Span gap : {11s, 7s, 15s, 9s, 12s, 19s}) {
    EXPECT_LT(freeze(node, 700ms), 1s);
    job.pass(gap);
  }
  EXPECT_EQ(job.count("rate_tried"), 0);
}

TEST_F(ShortFreezes, ANodeThatFlapsIsSoonOutMostOfTheTimeAndMovesNothing) {
  const Ranks node = job.plain_keepers(1);
  int returns = 0;
  for (int turn = 0; turn < 30; ++turn) {
    if (job.view().is_up(node.front())) ++returns;
    job.faults.apply(FaultKind::kPartition, node, 1s);
    job.pass(4s);
  }
  EXPECT_LE(returns, 11);
  EXPECT_EQ(job.count("rate_tried"), 0);
  EXPECT_EQ(job.count("block_rewritten"), 0);
}

TEST_F(ShortFreezes, ABlockThatIsWrittenDuringOneStaysAsItIs) {
  job.faults.apply(FaultKind::kPause, job.plain_keepers(1), 1s);
  job.until([&] { return !job.view().suspended().empty(); });
  job.pass(10ms);
  ASSERT_EQ(job.put(CodedScript::block(2)).status, Status::kOk);
  ASSERT_EQ(job.head().rows.size(), 15);
  job.pass(90s);
  EXPECT_EQ(job.count("block_rewritten"), 0);
}

TEST(ABlockOnFewerKeepers, IsWidenedOnlyOnceHalfOfTheRoomIsUsed) {
  for (const size_t frozen : {1, 2}) {
    Job small = CodedScript::job();
    small.settings.memory_budget = 16 << 20;
    CodedScript job(small);
    ASSERT_EQ(job.put(CodedScript::block(1)).status, Status::kOk);
    job.faults.apply(FaultKind::kPause, job.plain_keepers(frozen), 2s);
    job.until([&] { return job.view().suspended().size() == frozen; });
    job.pass(10ms);
    ASSERT_EQ(job.put(CodedScript::block(2)).status, Status::kOk);
    job.pass(60s);
    ASSERT_EQ(job.head().rows.size(), 16 - frozen);
    const Value value = Value::copy_of(CodedScript::block(3));
    for (int key = 0; key < 280; ++key) {
      const Call put{Op::kPut, std::to_string(key), value};
      ASSERT_EQ(job.finish(job.start(job.client(), put)).status, Status::kOk);
    }
    job.pass(35s);
    EXPECT_EQ(job.head().code(), (Code{10, 6}));
  }
}

// Five keepers are out, so that two more crashes could lose the block if their rows did not count.
class KeptOutKeepers : public ShortFreezes {
 protected:
  void SetUp() override {
    ShortFreezes::SetUp();
    keepers = job.plain_keepers(5);
    for (const Rank keeper : keepers) job.cluster.agenda().after(0s, [=, this] { flap(keeper); });
  }
  // It freezes whenever it has been up for a second, and no other keeper is frozen.
  void flap(Rank keeper) {
    if (!flaps) return;
    if (job.view().is_up(keeper) && job.cluster.now() >= frozen_until) {
      job.faults.apply(FaultKind::kPause, {keeper}, 1s);
      frozen_until = job.cluster.now() + 1100ms;
    }
    job.cluster.agenda().after(1s, [=, this] { flap(keeper); });
  }
  void until_all_are_out() {
    job.pass(60s);
    job.until([&] { return job.view().suspended().size() == keepers.size(); });
    flaps = false;
  }

  Ranks keepers;
  Instant frozen_until{};
  bool flaps = true;
};

TEST_F(KeptOutKeepers, AreAwaitedWhileTheyListTheirFragments) {
  until_all_are_out();
  job.pass(40s);
  EXPECT_EQ(job.count("block_rewritten"), 0);
  EXPECT_TRUE(job.reads(job.client(), block));
}

TEST_F(KeptOutKeepers, MakeNoWriteSafe) {
  until_all_are_out();
  ASSERT_EQ(job.put(CodedScript::block(2)).status, Status::kOk);
  for (const Head::Fragment& row : job.head().rows) {
    EXPECT_EQ(std::ranges::count(keepers, row.keeper.rank), 0);
  }
}

TEST_F(KeptOutKeepers, AreAwaitedNoLongerOnceTheyFallSilent) {
  until_all_are_out();
  ASSERT_EQ(job.count("block_rewritten"), 0);
  job.faults.apply(FaultKind::kPause, keepers, 20s);
  job.pass(7s);
  EXPECT_EQ(job.head().rows.size(), 11);
}

// A snapshot's asker, for the key's range.
class FrozenCut : public ShortFreezes {
 protected:
  Outcome ask(Op op, uint64_t argument, const Value& value = {}) {
    const Call call{.op = op,
                    .key = "/saved",
                    .value = value,
                    .argument = argument,
                    .target = job.range().value};
    return job.finish(job.start(is_export(op) ? owner_rank() : job.client(), call));
  }
  Outcome read_page() { return read_whole_page(std::bind_front(&FrozenCut::ask, this)); }
  void take_cut() {
    const Outcome taken = ask(Op::kCut, 1);
    owner = taken.value;
    cut = taken.version;
    ASSERT_EQ(ask(Op::kCheckCut, 1).status, Status::kOk);
  }
  [[nodiscard]] Rank owner_rank() const { return decode_value<Member>(owner).value().rank; }
  Status poll() { return ask(Op::kSnapshot, cut, owner).status; }
  void poll_until_leads(Rank rank) {
    for (int turn = 0; turn < 100 && !leads(rank); ++turn) {
      EXPECT_NE(poll(), Status::kConflict);
      job.pass(100ms);
    }
    ASSERT_TRUE(leads(rank));
  }
  [[nodiscard]] bool leads(Rank rank) const {
    return job.view().primary(job.range()) == job.view().member(rank);
  }
  void suspend(Rank rank, Span length) {
    job.faults.apply(FaultKind::kPause, {rank}, length);
    job.until([&] { return !job.view().is_up(rank); });
  }
  bool saves(const std::string& expected) {
    const Page page = decode_value<Page>(read_page().value).value_or(Page{});
    return page.items.size() == 1 && page.items[0].value.bytes() == expected;
  }

  Value owner;
  Version cut = 0;
};

TEST_F(FrozenCut, HasABlockThatWasOverwrittenBeforeTheFreeze) {
  take_cut();
  ASSERT_EQ(job.put(CodedScript::block(2)).status, Status::kOk);
  suspend(job.primary(), 5s);
  poll_until_leads(job.primary());
  EXPECT_TRUE(saves(block));
}

TEST_F(FrozenCut, HasABlockThatTheSuccessorOverwroteAndFreesItAfterwards) {
  take_cut();
  suspend(job.primary(), 5s);
  ASSERT_EQ(job.put(CodedScript::block(2)).status, Status::kOk);
  poll_until_leads(job.primary());
  EXPECT_TRUE(saves(block));
  ask(Op::kCheckCut, 2);
  job.pass(5s);
  EXPECT_TRUE(job.keeps_only_the_key());
}

TEST_F(FrozenCut, HasAKeyThatTheSuccessorErasedAndNoneThatItAdded) {
  take_cut();
  suspend(job.primary(), 2s);
  ASSERT_EQ(job.finish(job.start(job.client(), Op::kErase)).status, Status::kOk);
  for (int key = 0; key < 200; ++key) {
    job.start(job.client(), {Op::kPut, std::to_string(key), Value::copy_of("new")});
  }
  poll_until_leads(job.primary());
  EXPECT_TRUE(saves(block));
}

TEST_F(FrozenCut, IsSavedByTheSuccessorThatTookItAfterThePrimaryIsBack) {
  suspend(job.primary(), 1s);
  take_cut();
  poll_until_leads(job.primary());
  ASSERT_EQ(job.put(CodedScript::block(2)).status, Status::kOk);
  for (int turn = 0; turn < 50; ++turn) {
    ASSERT_THAT(poll(), testing::Not(testing::AnyOf(Status::kConflict, Status::kTimeout)));
    job.pass(100ms);
  }
  EXPECT_TRUE(saves(block));
  EXPECT_EQ(job.count("cut_read_by_former_primary"), 1);
}

// Any holder may freeze, two at once too, while keys of all sizes are overwritten and erased.
class CutUnderFreezes : public FrozenCut, public testing::WithParamInterface<uint32_t> {
 protected:
  using Rows = std::map<std::string, std::pair<Version, std::string>>;

  void write_some_key() {
    const std::string& key = keys[random() % keys.size()];
    const size_t size = random() % 3 == 0 ? CodedScript::kBlockBytes : 100;
    const Value value = Value::copy_of(CodedScript::block(random(), size));
    job.start(job.client(), random() % 4 == 0 ? Call{Op::kErase, key} : Call{Op::kPut, key, value});
  }
  // Returns nothing if the cut was given up.
  std::optional<Rows> save(const std::function<void()>& between_polls) {
    // It polls before each megabyte, and after each failure.
    constexpr size_t kBytesBetweenPolls = size_t{1} << 20;
    size_t bytes = kBytesBetweenPolls;
    const auto ask_until_answered = [&](Op op, uint64_t argument, const Value& value) -> Outcome {
      for (;; bytes = kBytesBetweenPolls) {
        if (bytes >= kBytesBetweenPolls) {
          for (int turn = 0; turn < 5 || poll() == Status::kTimeout; ++turn) {
            between_polls();
            if (poll() == Status::kConflict) return {Status::kConflict};
          }
          bytes = 0;
        }
        Outcome outcome = ask(op, argument, value);
        bytes += outcome.value.size();
        if (outcome.status == Status::kOk) return outcome;
      }
    };
    Rows rows;
    for (Page page; !page.last;) {
      const Outcome outcome = read_whole_page(ask_until_answered, page);
      if (outcome.status != Status::kOk) return std::nullopt;
      page = decode_value<Page>(outcome.value).value();
      for (const Item& item : page.items) {
        EXPECT_TRUE(rows.try_emplace(item.key, item.version, item.value.bytes()).second);
      }
    }
    return rows;
  }

  std::minstd_rand random{GetParam()};
  std::vector<std::string> keys;
};
INSTANTIATE_TEST_SUITE_P(Seeds, CutUnderFreezes, testing::Range(1U, 21U));

TEST_P(CutUnderFreezes, ShowsItsOwnInstant) {
  for (int number = 0; keys.size() < 60; ++number) {
    const std::string key = std::to_string(number);
    if (job.cluster.layout().range_of(key) == job.range()) keys.push_back(key);
  }
  for (int turn = 0; turn < 100; ++turn) {
    write_some_key();
    job.pass(10ms);
  }
  if (GetParam() % 2 == 0) suspend(job.primary(), 1s);
  take_cut();
  const std::optional<Rows> calm = save([] {});
  ASSERT_TRUE(calm);
  int polls = 0;
  const std::optional<Rows> noisy = save([&] {
    if (++polls == 1000) throw std::runtime_error("the save does not end");
    write_some_key();
    if (polls == 1) suspend(owner_rank(), 1s);
    if (random() % 15 == 0) job.faults.apply(FaultKind::kPause, {job.holder(random() % 4)}, 500ms);
    job.pass(100ms);
  });
  EXPECT_TRUE(noisy == calm);
  EXPECT_GT(job.count("cut_awaited"), 0);
}

TEST_F(FrozenCut, IsGivenUpAtOnceIfItsOwnerIsDead) {
  take_cut();
  job.faults.apply(FaultKind::kKill, {job.primary()}, kForGood);
  job.until([&] { return !job.view().is_up(job.primary()); });
  EXPECT_EQ(poll(), Status::kConflict);
}

TEST_F(FrozenCut, IsGivenUpIfNobodyToldTheSuccessorToKeepItsBlocks) {
  take_cut();
  suspend(job.primary(), 5s);
  ASSERT_EQ(job.put(CodedScript::block(2)).status, Status::kOk);
  job.until([&] { return leads(job.primary()); });
  EXPECT_EQ(read_page().status, Status::kConflict);
}

}  // namespace
}  // namespace holdfast::sim
