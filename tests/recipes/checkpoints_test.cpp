#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "tests/recipes/model_process.h"

namespace holdfast::core {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SavedModel : public testing::Test {
 protected:
  // Two processes that have looked, as guests or as the ranks from `first` on.
  std::deque<ModelProcess> start(std::optional<uint32_t> first = {}) {
    std::deque<ModelProcess> model;
    for (uint32_t part = 0; part < 2; ++part) {
      model.emplace_back(job_, 2, first ? std::optional(Member{{*first + part}}) : std::nullopt)
          .latest();
    }
    return model;
  }
  static void save(std::deque<ModelProcess>& model, int64_t step, int64_t life) {
    for (uint32_t part = 0; part < 2; ++part)
      ASSERT_EQ(model[part].put(step, part, {life}), Status::kOk);
  }

  FakeJob job_;
  ModelProcess reader_{job_, 2, {}, 0};
};

TEST_F(SavedModel, ASuspendedWriterAndASlowStarterAreNoRestart) {
  ModelProcess early(job_, 2, Member{{0}});
  early.latest();
  EXPECT_EQ(early.put(1, 0, {1}), Status::kOk);
  job_.change_view({.silent = {Member{{0}}}});
  ModelProcess late(job_, 2, Member{{1}});
  late.latest();
  EXPECT_EQ(late.put(1, 1, {1}), Status::kOk);
  EXPECT_EQ(reader_.latest(), 1);
}

TEST_F(SavedModel, ADeadWriterIsNotJoinedByOneThatLookedAfterItsPut) {
  ModelProcess early(job_, 2, Member{{0}});
  early.latest();
  early.put(1, 0, {1});
  job_.change_view({.dead = {Member{{0}}}});
  ModelProcess late(job_, 2, Member{{1}});
  late.latest();
  late.put(1, 1, {2});
  EXPECT_EQ(reader_.latest(), 0);
}

TEST_F(SavedModel, ARestartedRankThatLooksLateDoesNotJoinThoseWhoHavePut) {
  ModelProcess survivor(job_, 3, Member{{0}});
  survivor.latest();
  job_.restart({1});
  survivor.put(1, 0, {1});
  ModelProcess successor(job_, 3, Member{{1}, {1}});
  ModelProcess slow(job_, 3, Member{{2}});
  successor.put(successor.latest() + 1, 1, {2});
  slow.put(slow.latest() + 1, 2, {2});
  EXPECT_EQ(slow.latest(), 0);
}

TEST_F(SavedModel, ARankThatRestartedBeforeTheModelBeganMayBeASlowStarter) {
  job_.restart({1});
  ModelProcess early(job_, 2, Member{{0}});
  early.put(early.latest() + 1, 0, {1});
  ModelProcess late(job_, 2, Member{{1}, {1}});
  late.put(late.latest() + 1, 1, {1});
  EXPECT_EQ(reader_.latest(), 1);
}

TEST_F(SavedModel, RanksThatLookAndNeverPutDisturbNobodyWhoHasMetAtTheStoresBarrier) {
  for (const bool is_in_time : {false, true}) {
    job_.table.clear();
    const auto before = start(0);
    auto model = start(2);
    const auto after = start(4);
    model[0].process.note_barrier("resumed", is_in_time);
    model[1].process.note_barrier("resumed", true);
    EXPECT_EQ(model[0].put(1, 0, {1}), Status::kOk);
    EXPECT_EQ(model[1].put(1, 1, {1}), is_in_time ? Status::kOk : Status::kConflict);
    EXPECT_EQ(reader_.latest(), is_in_time ? 1 : 0);
  }
}

TEST_F(SavedModel, AWriterThatPollsIsDisturbedOnlyByAProcessThatCouldPut) {
  auto model = start();
  save(model, 1, 1);
  ModelProcess monitor(job_, 2);
  for (int64_t step = 2; step < 6; ++step) {
    monitor.latest();
    monitor.free_handle();
    model[0].get(model[0].latest(), 0);
    save(model, step, 1);
  }
  monitor.saved();
  model[0].latest();
  EXPECT_EQ(model[1].put(6, 1, {1}), Status::kOk);
  EXPECT_EQ(model[0].put(6, 0, {2}), Status::kConflict);
  EXPECT_EQ(reader_.latest(), 5);
}

TEST_F(SavedModel, WritersMayCallLatestAtAnyTime) {
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    job_.table.clear();
    std::mt19937 dice(seed);
    const uint32_t parts = 2 + seed % 3;
    std::deque<ModelProcess> model;
    for (uint32_t part = 0; part < parts; ++part) model.emplace_back(job_, parts).latest();
    std::vector<int64_t> done(parts);
    while (std::ranges::min(done) < 3) {
      const uint32_t part = dice() % parts;
      if (dice() % 2 == 0) {
        model[part].latest();
        continue;
      }
      ASSERT_EQ(model[part].put(++done[part], part, {1}), Status::kOk) << "seed " << seed;
      ASSERT_EQ(ModelProcess(job_, parts, {}, 0).latest(), std::ranges::min(done))
          << "seed " << seed;
    }
  }
}

TEST_F(SavedModel, ARestartInTheFirstStepShowsInANewHandleWheneverThatLooks) {
  for (const bool reopens_early : {false, true}) {
    job_.table.clear();
    auto model = start();
    const auto reopen = [&] {
      model[1].free_handle();
      model[1].latest();
    };
    if (reopens_early) reopen();
    ASSERT_EQ(model[0].put(1, 0, {1}), Status::kOk);
    if (!reopens_early) reopen();
    model[0].latest();
    EXPECT_EQ(model[1].put(1, 1, {2}), Status::kConflict);
    EXPECT_EQ(reader_.latest(), 0);

    for (ModelProcess& process : model) process.latest();
    for (const uint32_t part : {1, 0}) EXPECT_EQ(model[part].put(1, part, {3}), Status::kOk);
    EXPECT_THAT(reader_.lives_in(1), testing::ElementsAre(3, 3));
  }
}

TEST_F(SavedModel, WritersThatAllLookThroughTwoHandlesAsTheyStartMayPoll) {
  auto model = start();
  for (ModelProcess& process : model) {
    process.free_handle();
    process.latest();
  }
  for (const uint32_t part : {0, 1}) {
    EXPECT_EQ(model[part].put(1, part, {1}), Status::kOk);
    EXPECT_EQ(model[part].latest(), part);
  }
}

TEST_F(SavedModel, ADrainedRanksPartCountsUnlessAllOthersMayHaveGoneBack) {
  for (const bool do_all_look : {false, true}) {
    FakeJob job;
    std::deque<ModelProcess> model;
    for (uint32_t part = 0; part < 3; ++part) model.emplace_back(job, 3, Member{{part}}).latest();
    for (const uint32_t part : {0, 1, 2}) ASSERT_EQ(model[part].put(1, part, {1}), Status::kOk);
    for (const uint32_t part : {1, 2}) ASSERT_EQ(model[part].put(2, part, {1}), Status::kOk);
    job.change_view({.drains = {{.members = {Member{{2}}}}}});
    job.change_view({.dead = {Member{{2}}}});
    model[0].latest();
    if (do_all_look) model[1].latest();
    EXPECT_EQ(model[0].put(2, 0, {1}), do_all_look ? Status::kConflict : Status::kOk);
    EXPECT_EQ(ModelProcess(job, 3, {}, 0).latest(), do_all_look ? 1 : 2);
  }
}

TEST_F(SavedModel, AReadBackAfterAWriterHasEndedDiscardsNoStepInSilence) {
  for (const bool is_drained : {false, true}) {
    for (const bool is_restart : {false, true}) {
      FakeJob job;
      std::deque<ModelProcess> model;
      for (uint32_t part = 0; part < 3; ++part) model.emplace_back(job, 3, Member{{part}}).latest();
      for (const uint32_t part : {0, 1, 2}) ASSERT_EQ(model[part].put(1, part, {1}), Status::kOk);
      for (const uint32_t part : {1, 2}) ASSERT_EQ(model[part].put(2, part, {1}), Status::kOk);
      if (is_drained) job.change_view({.drains = {{.members = {Member{{2}}}}}});
      job.change_view({.dead = {Member{{2}}}});
      const auto go_back = [&](uint32_t part) { model[part].get(model[part].latest(), part); };
      go_back(0);
      if (!is_restart) {
        EXPECT_EQ(model[0].put(2, 0, {1}), Status::kConflict);
        go_back(0);
      }
      go_back(1);
      model[1].get(1, 2);
      EXPECT_EQ(model[0].put(2, 0, {2}), Status::kOk);
      for (const uint32_t part : {1, 2}) EXPECT_EQ(model[1].put(2, part, {2}), Status::kOk);
      EXPECT_THAT(ModelProcess(job, 3, {}, 0).lives_in(2), ElementsAre(2, 2, 2));
    }
  }
}

TEST_F(SavedModel, ASuccessorIsToldIfALatePutHasDiscardedASurvivorsPart) {
  auto model = start();
  save(model, 1, 1);
  ModelProcess successor(job_, 2);
  successor.latest();
  ASSERT_EQ(model[0].put(model[0].latest() + 1, 0, {2}), Status::kOk);
  ASSERT_EQ(model[1].put(2, 1, {1}), Status::kConflict);
  EXPECT_EQ(successor.put(2, 1, {2}), Status::kConflict);
  for (ModelProcess* process : {&successor, &model[0]}) process->latest();
  EXPECT_EQ(successor.put(2, 1, {3}), Status::kOk);
  EXPECT_EQ(model[0].put(2, 0, {3}), Status::kOk);
  EXPECT_THAT(reader_.lives_in(2), ElementsAre(3, 3));
}

// No ticket lies between the two survivors' looks, so their order is unknown.
TEST_F(SavedModel, ASuccessorIsToldIfItDiscardsASurvivorThatLookedBesideItsRival) {
  std::deque<ModelProcess> model;
  for (uint32_t part = 0; part < 3; ++part) model.emplace_back(job_, 3).latest();
  for (const uint32_t part : {0, 1, 2}) ASSERT_EQ(model[part].put(1, part, {1}), Status::kOk);
  const auto go_back = [](ModelProcess& each, uint32_t part) { each.get(each.latest(), part); };
  ModelProcess& second = model.emplace_back(job_, 3);
  ModelProcess& third = model.emplace_back(job_, 3);
  go_back(second, 2);
  go_back(model[1], 1);
  go_back(model[0], 0);
  ASSERT_EQ(model[1].put(2, 1, {2}), Status::kOk);
  go_back(third, 1);
  ASSERT_EQ(model[0].put(2, 0, {3}), Status::kOk);
  EXPECT_EQ(third.put(2, 1, {3}), Status::kConflict);
}

// The first survivor reads nothing, so its look passes for a poll.
TEST_F(SavedModel, ASuccessorIsToldIfOneSurvivorDiscardsAnothersPart) {
  for (const bool polls : {false, true}) {
    job_.table.clear();
    std::deque<ModelProcess> model;
    for (uint32_t part = 0; part < 3; ++part) model.emplace_back(job_, 3).latest();
    for (const uint32_t part : {0, 1, 2}) ASSERT_EQ(model[part].put(1, part, {1}), Status::kOk);
    model[2].process.die();
    ModelProcess successor(job_, 3);
    const std::array life{&model[0], &model[1], &successor};
    successor.latest();
    if (polls) model[1].latest();
    ASSERT_EQ(model[1].put(2, 1, {1}), Status::kOk);
    for (const uint32_t part : {0, 1}) model[part].latest();
    for (const uint32_t part : {0, 1}) ASSERT_EQ(model[part].put(2, part, {2}), Status::kOk);
    EXPECT_EQ(successor.put(2, 2, {2}), Status::kConflict) << polls;
    for (ModelProcess* process : life) process->latest();
    for (const uint32_t part : {0, 1, 2}) EXPECT_EQ(life[part]->put(2, part, {3}), Status::kOk);
    EXPECT_THAT(ModelProcess(job_, 3, {}, 0).lives_in(2), ElementsAre(3, 3, 3));
  }
}

TEST_F(SavedModel, ASuccessorIsToldIfOneOfAnEarlierRestartDiscardsASurvivorsPart) {
  auto model = start();
  save(model, 1, 1);
  auto successors = start();
  ASSERT_EQ(model[0].put(model[0].latest() + 1, 0, {3}), Status::kOk);
  ASSERT_EQ(successors[0].put(2, 1, {2}), Status::kConflict);
  EXPECT_EQ(successors[1].put(2, 1, {3}), Status::kConflict);
}

// The first life's last writer is replaced after a put of the second has been refused.
TEST_F(SavedModel, TheLookOfARefusedLifeIsNotCountedAsOneOfTheLifeBefore) {
  std::deque<ModelProcess> model;
  for (int process = 0; process < 5; ++process) model.emplace_back(job_, 3);
  const auto look = [&](std::initializer_list<int> processes) {
    for (const int process : processes) model[process].free_handle(), model[process].latest();
  };
  look({2, 1, 0, 0});
  model[1].put(1, 1, {1});
  look({1, 3});
  model[2].put(1, 2, {1});
  ASSERT_EQ(model[0].put(1, 0, {2}), Status::kConflict);
  look({0});
  model[3].put(1, 2, {2});
  look({3});
  model[1].put(1, 1, {2});
  look({4});
  model[0].put(1, 0, {3});
  EXPECT_THAT(ModelProcess(job_, 3, {}, 0).lives_in(1), IsEmpty());
}

TEST_F(SavedModel, AModelWhoseWritersPollSavesAgainAfterOneConflictAtMost) {
  // Each bit picks where the model is killed, who polls, or what they read.
  for (uint32_t way = 0; way < 128; ++way) {
    job_.table.clear();
    const auto work = [&](int puts) {
      auto model = start();
      const int64_t base = reader_.latest();
      bool is_refused = false;
      for (int put = 0; put < puts && !is_refused; ++put) {
        const uint32_t part = (put + way / 4) % 2;
        is_refused = model[part].put(base + 1 + put / 2, part, {1}) != Status::kOk;
        if (is_refused || (put % 2 == 1 && (way & 8) != 0)) continue;
        const int64_t step = model[part].latest();
        if ((way & 16) != 0) model[part].lives_in(step);
      }
      for (ModelProcess& process : model) process.process.die();
      return !is_refused && reader_.latest() == base + puts / 2;
    };
    if ((way & 32) != 0) work(4);
    if ((way & 64) != 0) work(1);
    work(static_cast<int>(way % 4));
    EXPECT_TRUE(work(6) || work(6)) << "way " << way;
  }
}

TEST_F(SavedModel, AGuestThatClosedAndOneThatIsStillToPutShowTwoLives) {
  auto old = start();
  note_closing(old[0].process, old[0].process);
  auto model = start();
  old[1].put(1, 1, {1});
  model[0].put(1, 0, {2});
  EXPECT_EQ(reader_.latest(), 0);
}

TEST_F(SavedModel, AGuestThatClosedAfterItsPutHasNotDied) {
  for (uint32_t part = 0; part < 2; ++part) {
    ModelProcess guest(job_, 2);
    EXPECT_EQ(guest.put(guest.latest() + 1, part, {1}), Status::kOk);
    note_closing(guest.process, guest.process);
    guest.process.die();
  }
  EXPECT_EQ(reader_.latest(), 1);
}

TEST_F(SavedModel, ANamedLifeHasOneWriterForEachPartAndNoOthers) {
  ModelProcess unnamed(job_, 2);
  ModelProcess first(job_, 2);
  ModelProcess second(job_, 2);
  unnamed.latest();
  first.resume(3);
  second.resume(3);
  EXPECT_EQ(first.put(1, 0, {3}), Status::kOk);
  EXPECT_EQ(second.put(1, 0, {4}), Status::kConflict);
  unnamed.latest();
  EXPECT_EQ(unnamed.put(1, 1, {0}), Status::kConflict);
  EXPECT_EQ(status_of([&] { second.resume(2); }), Status::kConflict);
  EXPECT_THROW(second.resume(-1), std::invalid_argument);
  EXPECT_THROW(reader_.resume(4), std::invalid_argument);
  EXPECT_EQ(first.put(1, 1, {3}), Status::kOk);
  EXPECT_THAT(reader_.lives_in(1), ElementsAre(3, 3));
}

TEST_F(SavedModel, ANamedLifeRewritesLittleForEachWriter) {
  constexpr uint32_t kParts = 256;
  std::deque<ModelProcess> model;
  for (uint32_t part = 0; part < kParts; ++part) {
    model.emplace_back(job_, kParts).resume(1);
    EXPECT_EQ(model.back().put(1, part, {1}), Status::kOk);
  }
  EXPECT_LT(job_.table.at(job_.keys_with("steps").at(0)).value.size(), 12 * kParts);
}

TEST_F(SavedModel, LivesAreNumberedAfreshAfterARestoreButNotAfterAReset) {
  for (int64_t step = 1; step < 5; ++step) {
    ModelProcess process(job_, 2);
    EXPECT_EQ(step == 4 ? process.latest() : process.resume(1), step - 1);
    for (const uint32_t part : {1, 0}) EXPECT_EQ(process.put(step, part, {step}), Status::kOk);
    EXPECT_THAT(reader_.lives_in(step), ElementsAre(step, step));
    process.put(step + 1, 0, {step});
    job_.reset([](const std::string&) { return false; });
    EXPECT_TRUE(step == 4 || status_of([&] { process.resume(0); }) == Status::kConflict);
    job_.restore();
  }
}

TEST_F(SavedModel, ANamedLifeBeginsInAStoreThatUnfinishedStepsHaveFilled) {
  job_.room = 4000;
  ModelProcess old(job_, 2);
  old.resume(1);
  for (int64_t step = 1; old.put(step, 0, {1}) == Status::kOk;) ++step;
  job_.room = job_.bytes() - 100;
  ModelProcess next(job_, 2);
  EXPECT_EQ(next.resume(INT64_MAX), 0);
  for (const uint32_t part : {0, 1}) EXPECT_EQ(next.put(1, part, {2}), Status::kOk);
}

TEST_F(SavedModel, OneLifeFollowsAnotherInAFullStore) {
  ModelProcess process(job_, 2);
  process.resume(1);
  for (const uint32_t part : {0, 1}) process.put(1, part, {1});
  process.resume(2);
  job_.room = job_.bytes();
  for (int64_t life = 3; life < 200; ++life) {
    ASSERT_EQ(status_of([&] { process.resume(life); }), Status::kOk) << life;
  }
  job_.restore();
  EXPECT_EQ(process.resume(INT64_MAX), 1);
}

TEST_F(SavedModel, ReadersThatOpenWithKeep0DisturbNobody) {
  const auto poll = [&] { ModelProcess(job_, 2, {}, 0).latest(); };
  poll();
  auto model = start();
  poll();
  save(model, 1, 1);
  EXPECT_EQ(reader_.latest(), 1);
  EXPECT_THROW(reader_.put(2, 0, {}), std::invalid_argument);
}

TEST_F(SavedModel, AProcessThatHasReadAnothersPartSucceedsIt) {
  auto first = start();
  save(first, 1, 1);
  for (const int64_t life : {2, 3}) {
    ModelProcess alone(job_, 2);
    alone.lives_in(alone.latest());
    alone.put(2, life % 2, {life});  // Each begins with another part, and is killed.
  }
  EXPECT_EQ(reader_.latest(), 1);
}

TEST_F(SavedModel, AFirstStepIsTakenBackOnceItsWriterShowsThatItWasARestart) {
  ModelProcess killed(job_, 2);
  killed.latest();
  killed.put(1, 0, {1});
  ModelProcess restarted(job_, 2);
  restarted.latest();
  restarted.put(1, 1, {2});
  EXPECT_EQ(restarted.put(1, 0, {2}), Status::kOk);
  EXPECT_THAT(reader_.lives_in(1), ElementsAre(2, 2));
}

TEST_F(SavedModel, ASlowStarterThatResumedFromALaterStepIsTold) {
  auto old = start();
  save(old, 1, 1);
  ModelProcess early(job_, 2);
  early.latest();
  save(old, 2, 1);
  EXPECT_EQ(early.put(3, 0, {2}), Status::kOk);
  ModelProcess late(job_, 2);
  late.latest();
  EXPECT_EQ(late.put(3, 1, {2}), Status::kConflict);
}

TEST_F(SavedModel, ALifeWithNoBarrierDoesNotFillTheGapsOfOneThatResumedApart) {
  ModelProcess reader(job_, 3, {}, 0);
  ModelProcess old(job_, 3);
  ModelProcess early(job_, 3);
  old.latest();
  early.latest();
  for (uint32_t part = 0; part < 3; ++part) old.put(1, part, {1});
  early.put(1, 0, {2});
  const auto start_and_put = [&](uint32_t part, int64_t life) {
    ModelProcess process(job_, 3);
    return process.put(process.latest() + 1, part, {life});
  };
  EXPECT_EQ(start_and_put(1, 2), Status::kConflict);
  EXPECT_EQ(start_and_put(2, 2), Status::kConflict);
  for (uint32_t part = 0; part < 3; ++part) EXPECT_EQ(start_and_put(part, 3), Status::kOk);
  EXPECT_THAT(reader.lives_in(2), ElementsAre(3, 3, 3));
}

TEST_F(SavedModel, ASecondSaveOfAStepAppearsAllAtOnce) {
  auto model = start();
  save(model, 1, 1);
  model[0].put(1, 0, {2});
  EXPECT_THAT(reader_.lives_in(1), ElementsAre(1, 1));
  model[1].put(1, 1, {2});
  EXPECT_THAT(reader_.lives_in(1), ElementsAre(2, 2));
  EXPECT_EQ(job_.keys_with("part/").size(), 2);
}

TEST_F(SavedModel, TheRepeatOfAPutThatDiscardedAFellowsPartIsRefusedToo) {
  auto model = start();
  save(model, 1, 1);
  ModelProcess successor(job_, 2);
  successor.latest();
  ASSERT_EQ(model[0].put(model[0].latest() + 1, 0, {2}), Status::kOk);
  successor.process.at([](const Call& call) { return call.op == Op::kPutIf; },
                       [] { return FakeProcess::Fault::kUnknownButDone; });
  EXPECT_EQ(successor.put(2, 1, {2}), Status::kUnknown);
  EXPECT_EQ(successor.put(2, 1, {2}), Status::kConflict);
}

TEST_F(SavedModel, APartStaysUntilTheOneThatTakesItsPlaceIsStored) {
  for (int way = 0; way < 24; ++way) {
    job_.table.clear();
    ModelProcess first(job_, 2);
    ModelProcess second(job_, 2);
    first.resume(1);
    second.resume(1);
    for (const int64_t state : {1, 2}) ASSERT_EQ(first.put(1, 0, {state}), Status::kOk);
    int calls = 0;
    first.process.at([&](const Call&) { return calls++ == way / 2; },
                     [] { return FakeProcess::Fault::kUnavailable; });
    Status status = first.put(1, 0, {3});
    if (status != Status::kOk && way % 2 == 1) status = first.put(1, 0, {3});
    ASSERT_EQ(second.put(1, 1, {4}), Status::kOk);
    const auto state =
        testing::AnyOf(status == Status::kOk ? 3 : 2, status == Status::kUnavailable ? 2 : 3);
    EXPECT_THAT(reader_.lives_in(1), ElementsAre(state, 4)) << way;
    first.process.before_call = nullptr;
    for (const int64_t step : {2, 3}) {
      first.put(step, 0, {5});
      second.put(step, 1, {5});
    }
    EXPECT_EQ(job_.keys_with("part/").size(), 4) << way;
  }
}

// Each put of one step is overtaken by others' at any of its plain calls.
TEST_F(SavedModel, PutsOfOneStepThatOverlapEachStoreOnce) {
  constexpr uint32_t kParts = 4;
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 dice(seed);
    FakeJob job;
    ModelProcess reader(job, kParts, {}, 0);
    std::deque<ModelProcess> model;
    for (uint32_t part = 0; part < kParts; ++part) model.emplace_back(job, kParts).resume(1);
    std::vector<int64_t> puts(kParts);
    const std::function<void(uint32_t, bool)> put = [&](uint32_t part, bool is_overtaken) {
      FakeProcess& process = model[part].process;
      if (process.before_call) return;
      int stores = 0;
      process.before_call = [&](const Call& call) {
        stores += call.op == Op::kPut ? 1 : 0;
        if (is_overtaken && dice() % 6 == 0) put(dice() % kParts, dice() % 2 == 0);
        return FakeProcess::Fault::kNone;
      };
      EXPECT_EQ(model[part].put(1, part, {++puts[part]}), Status::kOk) << seed;
      EXPECT_EQ(stores, 1) << seed;
      process.before_call = nullptr;
    };
    for (int turn = 0; turn < 8; ++turn) put(dice() % kParts, true);
    // Once the unfinished save has its missing parts, it holds the last put of each.
    for (uint32_t part = 0; part < kParts && reader.lives_in(1) != puts; ++part) put(part, false);
    EXPECT_EQ(reader.lives_in(1), puts) << seed;
    EXPECT_EQ(job.keys_with("part/").size(), kParts) << seed;
    if (HasFailure()) return;
  }
}

TEST_F(SavedModel, TheRepeatOfAPutIsNoSecondSave) {
  auto model = start();
  for (int64_t step = 1; step < 12; ++step) {
    int writes = 0;
    model[0].process.at([&](const Call& call) { return is_write(call.op) && ++writes > step % 4; },
                        [] { return FakeProcess::Fault::kUnknownButDone; });
    while (model[0].put(step, 0, {1}) != Status::kOk) continue;
    model[1].put(step, 1, {1});
    EXPECT_EQ(reader_.latest(), step);
    EXPECT_EQ(job_.keys_with("part/").size(), step == 1 ? 2 : 4);
  }
}

TEST_F(SavedModel, APutOfANewLifeIsNoRepeatOfOneThatFailedInTheLast) {
  ModelProcess process(job_, 2);
  process.resume(1);
  process.put(1, 0, {1});
  int writes = 0;
  process.process.at([&](const Call& call) { return call.op == Op::kPutIf && ++writes == 2; },
                     [] { return FakeProcess::Fault::kUnknownButDone; });
  EXPECT_EQ(process.put(1, 1, {1}), Status::kUnknown);
  EXPECT_EQ(process.resume(2), 1);
  EXPECT_EQ(process.put(1, 0, {2}), Status::kOk);
  EXPECT_EQ(process.put(1, 1, {1}), Status::kOk);
  EXPECT_THAT(reader_.lives_in(1), ElementsAre(2, 1));
}

TEST_F(SavedModel, APartThatAKilledWriterStoredTooLateIsFreedByTheNextLife) {
  ModelProcess old(job_, 2);
  ModelProcess next(job_, 2);
  old.resume(1);
  bool has_stored = false;
  old.process.before_call = [&](const Call& call) {
    if (has_stored) return FakeProcess::Fault::kUnavailable;
    has_stored = call.op == Op::kPut;
    if (has_stored) next.resume(2);
    return FakeProcess::Fault::kNone;
  };
  EXPECT_NE(old.put(1, 0, {1}), Status::kOk);
  EXPECT_EQ(job_.keys_with("part/").size(), 1);
  for (const uint32_t part : {0, 1}) EXPECT_EQ(next.put(1, part, {2}), Status::kOk);
  EXPECT_EQ(job_.keys_with("part/").size(), 2);
}

TEST_F(SavedModel, ProcessesThatResumedApartAreRefusedAndGetOnAfterResumingAgain) {
  for (const uint32_t first : {0, 1}) {
    auto old = start();
    const int64_t step = old[0].latest() + 2;
    save(old, step - 1, 1);
    old[0].put(step, 0, {1});
    std::deque<ModelProcess> model;
    EXPECT_EQ(model.emplace_back(job_, 2).latest(), step - 1);
    old[1].put(step, 1, {1});
    EXPECT_EQ(model.emplace_back(job_, 2).latest(), step);
    EXPECT_EQ(model[first].put(step + first, first, {2}), Status::kOk);
    EXPECT_EQ(model[1 - first].put(step + 1 - first, 1 - first, {2}), Status::kConflict);
    for (const uint32_t part : {0, 1}) EXPECT_TRUE(model[part].get(model[part].latest(), part));
    save(model, step + 1, 3);
    EXPECT_THAT(reader_.lives_in(step + 1), ElementsAre(3, 3));
  }
}

TEST_F(SavedModel, ARestartSavesInAStoreThatUnfinishedStepsHaveFilled) {
  for (const bool was_established : {false, true}) {
    job_.table.clear();
    job_.room = 4000;
    auto old = start();
    if (was_established) save(old, 1, 1);
    for (int64_t step = 2; old[0].put(step, 0, {1}) == Status::kOk;) ++step;
    job_.room = job_.bytes() - 100;
    auto model = start();
    EXPECT_EQ(model[1].put(2, 1, {2}), Status::kOk);
    EXPECT_EQ(model[0].put(2, 0, {2}), Status::kOk);
    EXPECT_THAT(reader_.lives_in(2), ElementsAre(2, 2));
  }
}

TEST_F(SavedModel, AStepThatLostAPartIsNotWholeAlsoAfterARestore) {
  for (const bool restores : {false, true}) {
    auto model = start();
    const int64_t step = reader_.latest() + 2;
    save(model, step - 1, 1);
    save(model, step, 1);
    job_.reset([&](const std::string& key) { return key.ends_with(fmt::format("/{}/1", step)); });
    if (restores) job_.restore();
    EXPECT_THROW(reader_.get(step, 1), CallFailed);
    EXPECT_EQ(reader_.latest(), step - 1);
    EXPECT_THAT(reader_.lives_in(step), IsEmpty());
  }
}

TEST_F(SavedModel, ARestartWorksAfterTheTicketsAreLost) {
  for (int64_t life = 1; life < 4; ++life) {
    auto model = start();
    save(model, life, life);
    job_.reset([](const std::string& key) { return key.ends_with("looks"); });
  }
  EXPECT_EQ(reader_.latest(), 3);
}

}  // namespace
}  // namespace holdfast::core
