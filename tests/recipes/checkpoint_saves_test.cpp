// Which save a put belongs to, and what a put says when its life ends under it.
#include <gmock/gmock.h>

#include <thread>

#include "tests/recipes/each_call.h"

namespace holdfast::core {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

struct TwoWriters {
  TwoWriters() {
    fast.resume(1);
    slow.resume(1);
  }

  FakeJob job;
  ModelProcess fast{job, 2};
  ModelProcess slow{job, 2};
  ModelProcess reader{job, 2, {}, 0};
};

TEST(SecondSave, ItsPutStoresNothingUntilTheFirstIsWhole) {
  TwoWriters model;
  ASSERT_EQ(model.fast.put(1, 0, {1}), Status::kOk);
  const size_t bytes = model.job.bytes();
  EXPECT_EQ(model.fast.put(1, 0, {2}), Status::kUnavailable);
  EXPECT_EQ(model.fast.put(1, 0, {2}), Status::kUnavailable);
  EXPECT_EQ(model.job.bytes(), bytes);
  model.fast.process.at([](const Call& call) { return call.op == Op::kWait; },
                        [&] {
                          model.slow.put(1, 1, {1});
                          return PartFault::kNone;
                        });
  EXPECT_EQ(model.fast.put(1, 0, {2}), Status::kOk);
  EXPECT_THAT(model.reader.lives_in(1), ElementsAre(1, 1));
  EXPECT_EQ(model.slow.put(1, 1, {2}), Status::kOk);
  EXPECT_THAT(model.reader.lives_in(1), ElementsAre(2, 2));
}

TEST(SecondSave, APutThatWaitsLearnsOfANewLife) {
  TwoWriters model;
  model.fast.put(1, 0, {1});
  model.fast.process.at([](const Call& call) { return call.op == Op::kWait; },
                        [&] {
                          model.slow.resume(2);
                          return PartFault::kNone;
                        });
  EXPECT_EQ(model.fast.put(1, 0, {2}), Status::kConflict);
}

// The fast writer may be another thread of the slow one's handle.
TEST(SecondSave, NeverGetsTheRepeatOfAPutOfTheFirst) {
  for (const bool shares_handle : {false, true}) {
    for (const PartFault fault : kPartFaults) {
      EachCall::run([&](EachCall& each) {
        TwoWriters model;
        ModelProcess& fast = shares_handle ? model.slow : model.fast;
        Status second = Status::kUnavailable;
        const auto put_second = [&] {
          if (second != Status::kOk) std::jthread([&] { second = fast.put(1, 0, {2}); }).join();
        };
        ASSERT_EQ(fast.put(1, 0, {1}), Status::kOk);
        each.disturb(model.slow, [&] { return fault; });
        const Status first = model.slow.put(1, 1, {1});
        model.slow.process.before_call = nullptr;
        put_second();
        ASSERT_TRUE(first == Status::kOk || model.slow.put(1, 1, {1}) == Status::kOk);
        put_second();
        EXPECT_THAT(model.reader.lives_in(1), ElementsAre(1, 1));
        EXPECT_EQ(model.slow.put(1, 1, {2}), Status::kOk);
        EXPECT_THAT(model.reader.lives_in(1), ElementsAre(2, 2));
      });
    }
  }
}

// The slow writer's calls are those of the test above, but it ignores the error, and means its next
// put for the second save. Readers keep the first save until it has put that part once more.
TEST(SecondSave, LacksAnUnchangedPartWhoseFailedPutWasNotRepeated) {
  TwoWriters model;
  model.fast.put(1, 0, {1});
  model.slow.process.at(
      [](const Call& call) { return call.op == Op::kPutIf && call.key.ends_with("steps"); },
      [] { return PartFault::kUnknownButDone; });
  ASSERT_EQ(model.slow.put(1, 1, {1}), Status::kUnknown);
  ASSERT_EQ(model.fast.put(1, 0, {2}), Status::kOk);
  EXPECT_EQ(model.slow.put(1, 1, {1}), Status::kOk);
  EXPECT_THAT(model.reader.lives_in(1), ElementsAre(1, 1));
  EXPECT_EQ(model.fast.put(1, 0, {3}), Status::kUnavailable);
  EXPECT_EQ(model.slow.put(1, 1, {1}), Status::kOk);
  EXPECT_THAT(model.reader.lives_in(1), ElementsAre(2, 1));
}

// A new life, which saves `steps` of its own. Returns the step that it resumed from.
int64_t succeed(FakeJob& job, uint32_t parts, int steps) {
  ModelProcess next(job, parts);
  const int64_t base = next.resume(2);
  for (int64_t step = base + 1; step <= base + steps; ++step) {
    for (uint32_t part = 0; part < parts; ++part) next.put(step, part, {2});
  }
  return base;
}

// The successor's steps. Two push out the one that it resumed from.
class EndedLife : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(LaterSteps, EndedLife, testing::Values(0, 2));

TEST_P(EndedLife, TheLastPutOfAStepSaysWhetherThatBecameWhole) {
  for (const uint32_t parts : {1, 2, 30}) {
    EachCall::run([&](EachCall& each) {
      FakeJob job;
      ModelProcess old(job, parts);
      old.resume(1);
      for (int64_t step = 1; step <= 3; ++step) {
        for (uint32_t part = step == 3 ? 1 : 0; part < parts; ++part) old.put(step, part, {1});
      }
      int64_t base = 3;
      each.pause(old, [&] { base = succeed(job, parts, GetParam()); });
      const Status status = old.put(3, 0, {1});
      EXPECT_EQ(status, base == 3 ? Status::kOk : Status::kConflict);
    });
  }
}

TEST_P(EndedLife, APutWhoseFellowMadeTheStepWholeIsNotRefused) {
  EachCall::run([&](EachCall& each) {
    TwoWriters model;
    int64_t base = 1;
    each.pause(model.slow, [&] {
      model.fast.put(1, 0, {1});
      base = succeed(model.job, 2, GetParam());
    });
    const Status status = model.slow.put(1, 1, {1});
    if (base == 0) {
      EXPECT_EQ(status, Status::kConflict);
    } else {
      EXPECT_TRUE(status == Status::kOk || (status == Status::kUnknown && GetParam() == 2));
    }
    // A writer that repeats its put comes to an end.
    EXPECT_TRUE(status != Status::kUnknown || model.slow.put(1, 1, {1}) == Status::kConflict);
  });
}

TEST_P(EndedLife, ARepeatDoesNotDenyWhatTheFirstTrySaved) {
  EachCall::run([&](EachCall& each) {
    FakeJob job;
    ModelProcess old(job, 1);
    old.resume(1);
    for (const int64_t step : {1, 2}) old.put(step, 0, {1});
    each.disturb(old, [] { return PartFault::kUnknownButDone; });
    const Provenance origin{1};
    if (old.put(3, 0, origin) == Status::kOk) return;
    const bool is_saved = succeed(job, 1, GetParam()) == 3;
    try {
      old.saved().put(3, 0, {"i8", false, {2}}, reinterpret_cast<const char*>(&origin));
      EXPECT_TRUE(is_saved);
    } catch (const CallFailed& failed) {
      EXPECT_EQ(failed.outcome.status, Status::kConflict);
      if (!is_saved) return;
      EXPECT_EQ(GetParam(), 2);
      EXPECT_THAT(failed.what(), Not(HasSubstr("not saved")));
    }
  });
}

TEST_P(EndedLife, ABackgroundPutDoesNotDenyWhatItsFirstTrySaved) {
  for (const bool stays_cut_off : {false, true}) {
    FakeJob job;
    QueuingModel old(job, 1);
    old.resume(1);
    old.start(1, 0, {1});
    int writes = 0;
    int64_t base = -1;
    old.process.before_call = [&](const Call& call) {
      if (writes < 2) {
        writes += call.op == Op::kPutIf && call.key.ends_with("steps") ? 1 : 0;
        return writes == 2 ? PartFault::kUnknownButDone : PartFault::kNone;
      }
      if (base < 0) base = succeed(job, 1, GetParam());
      return stays_cut_off ? PartFault::kUnavailable : PartFault::kNone;
    };
    old.queue.work();
    ASSERT_EQ(base, 1);
    EXPECT_EQ(old.report(), stays_cut_off || GetParam() == 2 ? Status::kUnknown : Status::kOk);
  }
}

TEST(EndedLives, APutWhoseSaveIsForgottenIsNeverOk) {
  TwoWriters model;
  for (int64_t step = 1; step < 12; ++step) model.fast.put(step, 0, {1});
  model.slow.process.at([](const Call& call) { return call.op == Op::kPut; },
                        [&] {
                          succeed(model.job, 2, 0);
                          return PartFault::kNone;
                        });
  EXPECT_EQ(model.slow.put(1, 1, {1}), Status::kUnknown);
  EXPECT_EQ(model.slow.put(1, 1, {1}), Status::kConflict);
  EXPECT_THAT(model.job.keys_with("part/"), IsEmpty());
}

TEST(EndedLives, AWriterOfAllPartsKnowsThatAnErasedSaveWasNotWhole) {
  for (const uint32_t parts : {2, 3}) {
    FakeJob job;
    ModelProcess model(job, parts);
    model.saved().resume_alone();
    model.put(1, 0, {1});
    model.process.at([](const Call& call) { return call.op == Op::kPut; },
                     [&] {
                       job.table.erase(job.keys_with("steps").at(0));
                       return PartFault::kNone;
                     });
    EXPECT_EQ(model.put(1, 1, {1}), Status::kConflict);
  }
}

}  // namespace
}  // namespace holdfast::core
