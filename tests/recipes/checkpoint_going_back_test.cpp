// Resumes with `at_most`, and the puts that would go back without it.
#include <gmock/gmock.h>

#include <deque>

#include "tests/recipes/each_call.h"

namespace holdfast::core {
namespace {

using testing::AnyOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

// Life 1 has saved steps 1 to 3, and keeps them all.
struct ThreeSteps {
  explicit ThreeSteps(uint32_t count = 2) : parts(count) {
    old.resume(1);
    for (const int64_t step : {1, 2, 3}) save(old, step, 1);
  }
  ModelProcess& start(std::optional<Member> member = {}) {
    return processes.emplace_back(job, parts, member, 3);
  }
  void save(ModelProcess& writer, int64_t step, int64_t life) const {
    for (uint32_t part = 0; part < parts; ++part) {
      ASSERT_EQ(writer.put(step, part, {life}), Status::kOk);
    }
  }
  std::vector<int64_t> steps() { return ModelProcess(job, parts, {}, 0).saved().steps(); }

  uint32_t parts;
  FakeJob job;
  std::deque<ModelProcess> processes;
  ModelProcess& old = start();
};

auto names_at_most() { return ThrowsMessage<std::invalid_argument>(HasSubstr("at_most")); }

TEST(GoingBack, DiscardsTheLaterStepsAndFreesThem) {
  for (const int64_t at_most : {-5, 0, 1, 2, 3, 9}) {
    ThreeSteps model;
    model.old.put(4, 0, {1});
    model.job.room = model.job.bytes();
    const int64_t left = std::clamp<int64_t>(at_most, 0, 3);
    const StepId base = model.start().saved().resume_alone(at_most).base;
    EXPECT_EQ(base.number, left);
    EXPECT_EQ(base.save != 0, left > 0);
    EXPECT_EQ(model.steps().size(), left);
    EXPECT_EQ(model.job.keys_with("part/").size(), 2 * left);
    EXPECT_EQ(model.old.put(4, 1, {1}), Status::kConflict);
  }
}

TEST(GoingBack, AKillLeavesAllLaterStepsOrNone) {
  EachCall::run([&](EachCall& each) {
    ThreeSteps model;
    ModelProcess& killed = model.start();
    each.kill(killed);
    const bool has_ended = status_of([&] { killed.resume(2, 1); }) == Status::kOk;
    model.job.restore();
    const std::vector<int64_t> steps = model.steps();
    EXPECT_THAT(steps, AnyOf(ElementsAre(1), ElementsAre(1, 2, 3)));
    EXPECT_TRUE(!has_ended || steps.size() == 1);
    for (const int64_t step : steps) EXPECT_THAT(model.old.lives_in(step), ElementsAre(1, 1));
    EXPECT_EQ(model.start().resume(3), steps.back());
    EXPECT_EQ(model.job.keys_with("part/").size(), 2 * steps.size());
  });
}

TEST(GoingBack, AFailedResumeIsRepeated) {
  for (const PartFault fault : kPartFaults) {
    EachCall::run([&](EachCall& each) {
      ThreeSteps model;
      ModelProcess& next = model.start();
      each.disturb(next, [&] { return fault; });
      status_of([&] { next.resume(2, 1); });
      next.process.before_call = nullptr;
      EXPECT_EQ(next.resume(2, 1), 1);
      model.save(next, 2, 2);
      EXPECT_THAT(model.steps(), ElementsAre(1, 2));
    });
  }
}

TEST(GoingBack, APutOfTheOldLifeBringsNoStepBack) {
  EachCall::run([&](EachCall& each) {
    ThreeSteps model;
    model.old.put(4, 0, {1});
    each.pause(model.old, [&] { model.start().resume(2, 2); });
    model.old.put(4, 1, {1});
    EXPECT_EQ(model.start().resume(2, 2), 2);
    EXPECT_EQ(model.steps().back(), 2);
    EXPECT_EQ(model.job.keys_with("part/").size(), 2 * model.steps().size());
  });
}

TEST(GoingBack, AProcessThatIsReplacedInItsCallDiscardsNoStepOfItsSuccessor) {
  ThreeSteps model;
  ModelProcess& paused = model.start();
  paused.process.at([](const Call& call) { return call.op == Op::kPutIf; },
                    [&] {
                      ModelProcess& next = model.start();
                      next.saved().resume_alone(1);
                      model.save(next, 2, 2);
                      return PartFault::kNone;
                    });
  EXPECT_EQ(status_of([&] { paused.saved().resume_alone(1); }), Status::kConflict);
  EXPECT_THAT(model.steps(), ElementsAre(1, 2));
}

TEST(GoingBack, APutBelowTheResumedStepChangesNothing) {
  ThreeSteps model;
  ModelProcess& next = model.start();
  ASSERT_EQ(next.resume(2), 3);
  EXPECT_THAT([&] { next.put(2, 0, {2}); }, names_at_most());
  EXPECT_THAT(model.steps(), ElementsAre(1, 2, 3));
  EXPECT_EQ(model.job.keys_with("part/").size(), 6);
  model.save(next, 3, 2);
}

TEST(GoingBack, AFirstPutBelowTheLatestStepReplacesNoWriter) {
  ThreeSteps model(1);
  model.job.restore();
  ModelProcess& writer = model.start();
  model.save(writer, 3, 2);
  EXPECT_THAT([&] { model.start().put(2, 0, {3}); }, names_at_most());
  ModelProcess& looker = model.start();
  ASSERT_EQ(looker.latest(), 3);
  EXPECT_THAT([&] { looker.put(2, 0, {3}); }, names_at_most());
  model.save(writer, 4, 2);
}

TEST(GoingBack, ASuccessorMaySaveBelowWhatTheOldWriterHasAddedIfThatIsKept) {
  for (const int64_t added : {6, 7}) {
    ThreeSteps model(1);
    model.job.restore();
    ModelProcess& writer = model.start();
    ModelProcess& successor = model.start();
    model.save(writer, 3, 2);
    ASSERT_EQ(successor.latest(), 3);
    for (int64_t step = 4; step <= added; ++step) model.save(writer, step, 2);
    if (added == 6) {
      model.save(successor, 4, 3);
    } else {
      EXPECT_THAT([&] { successor.put(4, 0, {3}); },
                  ThrowsMessage<std::invalid_argument>(HasSubstr("so many higher steps")));
    }
  }
}

TEST(GoingBack, OnlyTheFirstProcessOfANumberedLifeDiscards) {
  ThreeSteps model;
  EXPECT_THAT([&] { model.start().resume(1, 2); }, names_at_most());
  EXPECT_EQ(status_of([&] { model.start().resume(0, 2); }), Status::kConflict);
  EXPECT_THAT(model.steps(), ElementsAre(1, 2, 3));
  ModelProcess& first = model.start();
  EXPECT_EQ(first.resume(2, 2), 2);
  EXPECT_THAT([&] { model.start().resume(2, 1); }, names_at_most());
  model.save(first, 3, 2);
  EXPECT_EQ(model.start().resume(2, 2), 2);
  EXPECT_THAT([&] { first.resume(2, 2); }, names_at_most());
  EXPECT_THAT(model.steps(), ElementsAre(1, 2, 3));
  EXPECT_THAT(first.lives_in(3), ElementsAre(2, 2));
}

TEST(GoingBack, ARunningModelGoesBackByAResumeAndNotByAPut) {
  ThreeSteps model;
  EXPECT_THAT([&] { model.old.put(2, 0, {7}); }, names_at_most());
  EXPECT_THAT(model.steps(), ElementsAre(1, 2, 3));
  EXPECT_THAT(model.old.lives_in(2), ElementsAre(1, 1));
  EXPECT_THAT(model.old.lives_in(3), ElementsAre(1, 1));
  EXPECT_EQ(model.old.resume(2, 1), 1);
  model.save(model.old, 2, 2);
  EXPECT_EQ(model.start().resume(3), 2);
  EXPECT_THAT(model.old.lives_in(2), ElementsAre(2, 2));
}

TEST(GoingBack, ASaveThatHasBegunCanBeFinishedBelowTheLatestStep) {
  ThreeSteps model;
  ASSERT_EQ(model.old.put(4, 0, {1}), Status::kOk);
  model.save(model.old, 5, 1);
  EXPECT_EQ(model.old.put(4, 1, {1}), Status::kOk);
  EXPECT_THAT(model.steps(), ElementsAre(3, 4, 5));
}

TEST(GoingBack, GivingUpErasesOnlyTheUnfinishedSaveOfItsOwnLife) {
  ThreeSteps model;
  for (const int64_t step : {3, 4}) model.old.put(step, 0, {7});
  for (const int64_t step : {3, 4}) model.old.saved().give_up(step);
  EXPECT_THAT(model.old.lives_in(3), ElementsAre(1, 1));
  EXPECT_EQ(model.job.keys_with("part/").size(), 6);
  ModelProcess& next = model.start();
  next.resume(2);
  next.put(4, 0, {2});
  model.old.saved().give_up(4);
  next.put(4, 1, {2});
  EXPECT_THAT(next.lives_in(4), ElementsAre(2, 2));
}

// It passes for a late process of that life, so its resume discards nothing.
TEST(GoingBack, AStartThatReusesALifeThatWentBackCanSaveNothing) {
  ThreeSteps model;
  ModelProcess& first = model.start();
  ASSERT_EQ(first.resume(2, 2), 2);
  for (const int64_t step : {3, 4}) model.save(first, step, 2);
  ModelProcess& again = model.start();
  EXPECT_EQ(again.resume(2, 2), 2);
  for (const uint32_t part : {0, 1}) EXPECT_EQ(again.put(3, part, {3}), Status::kConflict);
  EXPECT_THAT(model.steps(), ElementsAre(2, 3, 4));
}

// Each rank gives up at once, and then repeats its call. Returns their steps.
std::vector<int64_t> meet_at_most(FakeJob& job, const std::vector<ModelProcess*>& ranks,
                                  const std::vector<int64_t>& limits) {
  std::vector<int64_t> bases(ranks.size(), -1);
  for (size_t turn = 0; turn < 4 * ranks.size(); ++turn) {
    const size_t rank = turn % ranks.size();
    if (bases[rank] >= 0) continue;
    const auto life = ranks[rank]->saved().resume_all(job.time, limits[rank]);
    if (life) bases[rank] = life->base.number;
  }
  return bases;
}

std::vector<ModelProcess*> start_all_ranks(ThreeSteps& model) {
  std::vector<ModelProcess*> ranks;
  ranks.reserve(FakeJob::kRanks);
  for (uint32_t rank = 0; rank < FakeJob::kRanks; ++rank) {
    ranks.push_back(&model.start(Member{{rank}}));
  }
  return ranks;
}

TEST(GoingBack, AllRanksGoToTheLowestStepThatAnyGives) {
  std::vector<int64_t> limits{1, 2, kHighestStep, kHighestStep, kHighestStep, kHighestStep};
  do {
    ThreeSteps model;
    const std::vector<ModelProcess*> ranks = start_all_ranks(model);
    EXPECT_THAT(meet_at_most(model.job, ranks, limits), testing::Each(1));
    for (const uint32_t part : {0, 1}) EXPECT_EQ(ranks[part]->put(2, part, {2}), Status::kOk);
    EXPECT_THAT(model.steps(), ElementsAre(1, 2));
  } while (std::ranges::next_permutation(limits).found);
}

// It is cut off at any call between its first look at the record and its arrival at the barrier.
TEST(GoingBack, ARankThatWasLeftOutDiscardsNothingThatTheOthersSavedSince) {
  EachCall::run([&](EachCall& each) {
    ThreeSteps model;
    std::vector<ModelProcess*> ranks = start_all_ranks(model);
    ModelProcess& away = *ranks.back();
    ranks.pop_back();
    const auto go_back = [&] {
      return status_of([&] { away.saved().resume_all(model.job.time, 1); });
    };
    away.saved();
    each.kill(away);
    bool has_looked = false;
    away.process.before_call = [&, cut_off = away.process.before_call](const Call& call) {
      if (call.op == Op::kAdd) return PartFault::kUnavailable;
      return std::exchange(has_looked, true) ? cut_off(call) : PartFault::kNone;
    };
    ASSERT_NE(go_back(), Status::kOk);
    away.process.before_call = nullptr;
    away.process.die();
    ASSERT_THAT(meet_at_most(model.job, ranks, {1, 1, 1, 1, 1}), testing::Each(1));
    model.save(*ranks[0], 2, 2);
    // The first repeat may only find that the barrier has opened without it.
    EXPECT_TRUE(go_back() == Status::kConflict || go_back() == Status::kConflict);
    EXPECT_THAT(model.steps(), ElementsAre(1, 2));
    model.save(*ranks[0], 3, 2);
  });
}

TEST(GoingBack, ARankThatMissedALifeDiscardsItsStepsOnlyOnceItHasResumed) {
  for (const bool has_new_handle : {false, true}) {
    ThreeSteps model;
    const std::vector<ModelProcess*> all = start_all_ranks(model);
    const std::vector<ModelProcess*> others(all.begin(), all.end() - 1);
    const std::vector<int64_t> plain(all.size(), kHighestStep);
    ModelProcess& away = *all.back();
    ASSERT_THAT(meet_at_most(model.job, all, plain), testing::Each(3));
    model.job.change_view({.silent = {away.process.member().value()}});
    ASSERT_THAT(meet_at_most(model.job, others, {1, 1, 1, 1, 1}), testing::Each(1));
    for (const int64_t step : {2, 3}) model.save(*all[0], step, 2);
    if (has_new_handle) away.free_handle();
    for (const int64_t at_most : {1, 1, 2}) {
      EXPECT_EQ(status_of([&] { away.saved().resume_all(model.job.time, at_most); }),
                Status::kConflict);
    }
    EXPECT_THAT(model.steps(), ElementsAre(1, 2, 3));

    model.job.change_view({.resumed = {away.process.member().value()}});
    ASSERT_THAT(meet_at_most(model.job, all, plain), testing::Each(3));
    // A new handle knows only of the lives that are on record.
    if (has_new_handle) model.save(*all[0], 4, 3);
    if (has_new_handle) away.free_handle();
    std::vector<int64_t> limits = plain;
    limits.back() = 2;
    EXPECT_THAT(meet_at_most(model.job, all, limits), testing::Each(2));
  }
}

// The last rank goes back just before the first one arrives at the barrier, and then dies.
TEST(GoingBack, AResumeGivesNoStepThatWasDiscardedBeforeItsBarrierOpened) {
  ThreeSteps model;
  std::vector<ModelProcess*> ranks = start_all_ranks(model);
  ModelProcess& last = *ranks.back();
  ranks.pop_back();
  for (size_t rank = 1; rank < ranks.size(); ++rank) {
    ASSERT_FALSE(ranks[rank]->saved().resume_all(model.job.time));
  }
  ranks[0]->process.at([](const Call& call) { return call.op == Op::kAdd; },
                       [&] {
                         EXPECT_FALSE(last.saved().resume_all(model.job.time, 2));
                         last.process.die();
                         return PartFault::kNone;
                       });
  EXPECT_THAT(meet_at_most(model.job, ranks, std::vector(ranks.size(), kHighestStep)),
              testing::Each(2));
}

TEST(GoingBack, OnlyTheRankThatStillWaitsIsToldOfAnotherNumberOfParts) {
  ThreeSteps model;
  ModelProcess odd(model.job, 5, Member{{0}}, 3);
  ASSERT_FALSE(odd.saved().resume_all(model.job.time));
  const std::vector<ModelProcess*> ranks = start_all_ranks(model);
  ASSERT_FALSE(ranks[1]->saved().resume_all(model.job.time));
  EXPECT_THROW(odd.saved().resume_all(model.job.time), std::invalid_argument);
  EXPECT_THAT(meet_at_most(model.job, ranks, std::vector(ranks.size(), kHighestStep)),
              testing::Each(3));
}

TEST(GoingBack, TheListOfStepsHasOnlyWholeOnes) {
  ThreeSteps model;
  model.old.put(4, 0, {1});
  model.job.reset([](const std::string& key) { return key.ends_with("/2/1"); });
  ModelProcess& reader = model.start();
  reader.process.only_reads = true;
  EXPECT_THAT(reader.saved().steps(), ElementsAre(1, 3));
  EXPECT_EQ(model.start().resume(2, 2), 1);
  model.job.table.clear();
  EXPECT_THAT(model.steps(), IsEmpty());
}

}  // namespace
}  // namespace holdfast::core
