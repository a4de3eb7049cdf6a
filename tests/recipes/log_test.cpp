#include "client/recipes/log.h"

#include <gmock/gmock.h>

#include "client/recipes/recipe_remains.h"
#include "tests/recipes/fake_job.h"
#include "tests/support/colliding_values.h"

namespace holdfast::core {
namespace {

class Logs : public testing::Test {
 protected:
  using Fault = FakeProcess::Fault;
  using Texts = std::vector<std::string>;
  struct Killed {};

  // So long that a write erases few records, and a trim has several steps.
  const std::string name_ = std::string(900, 'n');
  FakeJob job_;
  FakeProcess process_{job_};
  FakeProcess other_process_{job_};
  RecordLog log_{process_, name_};
  RecordLog other_{other_process_, name_};

  void begin_again(int records, const std::string& mark = "") {
    job_.table.clear();
    for (int index = 0; index < records; ++index) other_.append(mark + std::to_string(index));
  }
  static Texts texts_of(const RecordBatch& batch) {
    Texts texts;
    for (const auto& record : batch.records) texts.emplace_back(record.value.bytes());
    return texts;
  }
  Texts all_from(int64_t from) {
    return texts_of(RecordLog(other_process_, name_).read(from, INT64_MAX, {}));
  }
  static Texts numbers(int64_t first, int64_t end, const std::string& mark = "") {
    Texts texts;
    for (; first < end; ++first) texts.push_back(mark + std::to_string(first));
    return texts;
  }
  // Runs `trial` once for each plain call that the process makes in it, with `happen` before that.
  void at_every_step(const std::function<Fault()>& happen, const std::function<void()>& trial) {
    for (int step = 0, calls = 0; step <= calls; ++step) {
      SCOPED_TRACE(step);
      calls = 0;
      process_.before_call = [&](const Call&) { return calls++ == step ? happen() : Fault::kNone; };
      trial();
      ASSERT_GT(calls, 0);
    }
    process_.before_call = {};
  }
};

TEST_F(Logs, ARepeatAddsItsRecordOnceThroughAnyHandleWhateverBecameOfEachTry) {
  const std::array faults{Fault::kUnavailable, Fault::kUnknownButDone, Fault::kUnknownAndNotDone};
  for (const Fault first : faults) {
    for (const Fault second : faults) {
      begin_again(0);
      std::vector coming{Fault::kNone, second, first};
      process_.before_call = [&](const Call& call) {
        if (call.op != Op::kAppend) return Fault::kNone;
        const Fault fault = coming.back();
        coming.pop_back();
        return fault;
      };
      int64_t position = -1;
      while (status_of([&] { position = RecordLog(process_, name_).append("mine"); }) !=
             Status::kOk) {
        other_.append("other");
      }
      EXPECT_THAT(all_from(0), testing::Contains("mine").Times(1));
      EXPECT_EQ(all_from(0).at(position), "mine");
      process_.before_call = {};
      const int64_t end = other_.end();
      EXPECT_EQ(log_.append("mine"), end) << "once it is told, the same bytes are a new record";
    }
  }
}

TEST_F(Logs, OnlyTheSameRecordOfTheSameLogIsARepeat) {
  process_.at([](const Call&) { return true; }, [] { return Fault::kUnknownButDone; });
  EXPECT_EQ(status_of([&] { log_.append("a"); }), Status::kUnknown);
  EXPECT_EQ(log_.append("b"), 1);
  RecordLog elsewhere(process_, "elsewhere");
  elsewhere.append("a");
  EXPECT_EQ(elsewhere.end(), 1);
  EXPECT_EQ(log_.append("a"), 0);
  EXPECT_EQ(all_from(0), (Texts{"a", "b"}));
}

TEST_F(Logs, ATrimThatIsKilledOrFailsAtAnyStepLeavesNoGapAndCanBeRepeated) {
  const std::array<std::function<Fault()>, 4> happenings{
      []() -> Fault { throw Killed{}; }, [] { return Fault::kUnavailable; },
      [] { return Fault::kUnknownButDone; }, [] { return Fault::kUnknownAndNotDone; }};
  std::set<int64_t> firsts;
  for (const auto& happen : happenings) {
    at_every_step(happen, [&] {
      begin_again(120);
      try {
        log_.trim(100);
      } catch (...) {
        firsts.insert(other_.first());
      }
      const int64_t first = other_.first();
      EXPECT_EQ(all_from(first), numbers(first, 120));
      EXPECT_EQ(job_.table.size(), 121 - first);
      RecordLog(other_process_, name_).trim(100);
      EXPECT_EQ(job_.table.size(), 21);
    });
  }
  EXPECT_GT(firsts.size(), 3);
}

TEST_F(Logs, ATrimThatIsPausedAtAnyStepSparesALaterLog) {
  bool is_new = false;
  at_every_step(
      [&] {
        // Before the trim's first look, it would be a trim of the new log.
        if (std::exchange(is_new, true)) begin_again(120, "new");
        return Fault::kNone;
      },
      [&] {
        begin_again(120);
        log_.trim(100);
        if (all_from(119) != Texts{"119"}) {
          EXPECT_EQ(all_from(0), numbers(0, 120, "new"));
        }
      });
}

TEST_F(Logs, AReaderThatATrimOvertakesAtAnyStepSkipsNothing) {
  int refusals = 0;
  at_every_step(
      [&] {
        RecordLog(other_process_, name_).trim(6);
        return Fault::kNone;
      },
      [&] {
        begin_again(10);
        RecordLog reader(process_, name_);
        try {
          for (int64_t next = 2; next < 10;) {
            const RecordBatch batch = reader.read(next, 100, {});
            ASSERT_EQ(texts_of(batch), numbers(next, batch.next));
            next = batch.next;
          }
        } catch (const LogTrimmed& error) {
          EXPECT_THAT(error.what(), testing::EndsWith("begins at 6"));
          ++refusals;
        }
      });
  EXPECT_EQ(refusals, 5);
}

TEST_F(Logs, AReaderNeverCarriesOnInALogThatHasBegunAgain) {
  for (const int length : {0, 3, 5, 50}) {
    int refusals = 0;
    std::optional<RecordLog> reader;
    at_every_step(
        [&] {
          begin_again(length, "new");
          return Fault::kNone;
        },
        [&] {
          const auto hook = std::exchange(process_.before_call, {});
          begin_again(4);
          reader.emplace(process_, name_).read(0, 100, {});
          other_.append("4");
          process_.before_call = hook;
          try {
            EXPECT_EQ(texts_of(reader->read(4, 100, {})), Texts{"4"});
          } catch (const std::runtime_error&) {
            ++refusals;
          }
        });
    EXPECT_EQ(refusals, 2);
    begin_again(length, "new");
    EXPECT_EQ(texts_of(reader->read(0, 100, {})), numbers(0, length, "new"));
  }
}

TEST_F(Logs, AFollowerThatHasCaughtUpWaitsWithOneCall) {
  begin_again(2);
  log_.read(0, 100, {});
  std::vector<Op> calls;
  process_.before_call = [&](const Call& call) {
    calls.push_back(call.op);
    return Fault::kNone;
  };
  EXPECT_TRUE(log_.read(2, 100, job_.time + std::chrono::minutes(10)).records.empty());
  other_.append("2");
  EXPECT_EQ(texts_of(log_.read(2, 100, kNever)), Texts{"2"});
  EXPECT_EQ(calls, (std::vector{Op::kWait, Op::kGet, Op::kWait, Op::kGet}));
}

TEST_F(Logs, AnotherRecordOfTheSameHashIsNoRepeat) {
  const auto [first, second] = colliding_values(1000);
  process_.at([](const Call&) { return true; }, [] { return Fault::kUnknownButDone; });
  EXPECT_THROW(log_.append(first), CallFailed);
  EXPECT_EQ(log_.append(second), 1);
  EXPECT_EQ(all_from(0), (Texts{first, second}));
}

TEST_F(Logs, AFailedAppendToAnErasedLogHidesNoneToTheNext) {
  for (const int others : {0, 1, 2}) {
    begin_again(0);
    process_.at([](const Call&) { return true; }, [] { return Fault::kUnknownButDone; });
    EXPECT_THROW(log_.append("0"), CallFailed);
    begin_again(others);
    EXPECT_EQ(log_.append("0"), others);
    EXPECT_EQ(log_.end(), others + 1);
  }
}

TEST_F(Logs, AHandleOfAnErasedLogTrimsOnlyWhatItHasReadOfTheNext) {
  const std::array<std::function<int64_t(RecordLog&)>, 3> uses{
      [](RecordLog& log) { return log.append("own"); }, [](RecordLog& log) { return log.end(); },
      [](RecordLog& log) { return log.read(0, 100, {}).next; }};
  for (const auto& use : uses) {
    begin_again(5);
    RecordLog log(process_, name_);
    const int64_t mark = use(log);
    begin_again(1, "new");
    use(log);
    for (int count = 0; count < 10; ++count) log.append("new");
    EXPECT_THROW(log.trim(mark), CallFailed);
    log.trim(log.read(0, 2, {}).next);
    EXPECT_THROW(log.trim(mark), CallFailed);
    ASSERT_EQ(other_.first(), 2);
    log.read(2, 4, {});
    EXPECT_NO_THROW(log.trim(log.end())) << "it has read past all old positions";
  }
}

TEST_F(Logs, AnErasureTakesRecordsAfterTheLengthAndSparesTheNextLog) {
  begin_again(3);
  RecipeRemains remains("n");
  std::erase_if(job_.table,
                [&](const auto& row) { return !remains.defers(row.first, row.second.version); });
  ASSERT_EQ(job_.table.size(), 4);
  remains.erase_roots(process_);
  ASSERT_EQ(job_.table.size(), 3);
  ASSERT_EQ(log_.end(), 0);
  other_.append("next");
  std::erase_if(job_.table, [&](const auto& row) {
    return remains.was_deferred(row.first, row.second.version);
  });
  EXPECT_EQ(texts_of(log_.read(0, 9, job_.time)), Texts{"next"});
  EXPECT_EQ(job_.table.size(), 2);
  EXPECT_EQ(remains.keys_of_ended_logs(), 4);
}

TEST_F(Logs, OneOfTwoErasuresCountsEachKeyThatTheLogHadAtItsEnd) {
  for (const int64_t trimmed : {0, 2, 5}) {
    job_.table.clear();
    RecordLog log(process_, name_);
    for (int record = 0; record < 5; ++record) log.append("old");
    RecipeRemains first("n");
    RecipeRemains second("n");
    for (const auto& [key, row] : job_.table) {
      ASSERT_TRUE(first.defers(key, row.version) && second.defers(key, row.version));
    }
    log.trim(trimmed);
    process_.at([](const Call& call) { return call.op == Op::kErase; },
                [&] {
                  other_.append("late");
                  return FakeProcess::Fault::kNone;
                });
    first.erase_roots(process_);
    second.erase_roots(process_);
    EXPECT_EQ(first.keys_of_ended_logs(), 1 + 6 - trimmed);
    EXPECT_EQ(second.keys_of_ended_logs(), 0);
  }
}

}  // namespace
}  // namespace holdfast::core
