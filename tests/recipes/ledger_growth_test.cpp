#include <gmock/gmock.h>

#include "client/recipes/hidden_keys.h"
#include "client/recipes/ledger.h"
#include "tests/recipes/each_call.h"

namespace holdfast::core {
namespace {

using Fault = FakeProcess::Fault;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

// A guest that works on a tree. Each run of a task gives it other children, which name that run,
// and the result lists them. So a loser's child shows, as well as one that is missing or there
// twice.
class Worker : public ModelProcess {
 public:
  explicit Worker(FakeJob& job, int64_t first_tasks = 1)
      : ModelProcess(job, 1), ledger(process, "l", first_tasks, seconds(1), true), job_(job) {}

  bool finish(TaskClaim claim) {
    const std::string payload(ledger.payload(claim.task).value().bytes());
    const auto depth = std::ranges::count(payload, '/');
    std::vector<std::string> children;
    std::string result;
    for (int child = 0; child < std::array{9, 1, 0}[depth]; ++child) {
      const std::string padding(child == 1 ? 70 : 0, '-');
      children.push_back(fmt::format("{}/{}.{:x}{}", payload, child, claim.id, padding));
      result += children.back() + "\n";
    }
    const std::vector<std::string_view> more(children.begin(), children.end());
    const bool has_won = repeated([&] { return ledger.finish(claim, result, nullptr, more); });
    wins += has_won ? 1 : 0;
    return has_won;
  }

  void work_off() {
    while (const auto claim = repeated([&] { return ledger.claim(); })) {
      repeated([&] { return finish(*claim); });
    }
    expect_whole_tree();
  }

  void expect_whole_tree() const {
    FakeProcess process(job_);
    Ledger reader(process, "l", ledger_first_tasks(), seconds(1), true);
    std::multiset<std::string> named(roots.begin(), roots.end());
    std::multiset<std::string> finished;
    for (int64_t first = 0; std::cmp_less(first, reader.pages().read_extent().tasks);) {
      const RecordBatch batch = reader.pages().results(first, INT64_MAX);
      first = batch.next;
      for (const auto& [task, result] : batch.records) {
        finished.emplace(reader.payload(task).value().bytes());
        std::istringstream lines{std::string(result.bytes())};
        for (std::string line; std::getline(lines, line);) named.insert(line);
      }
    }
    EXPECT_EQ(finished, named);
    EXPECT_EQ(reader.pages().progress(), finished.size());
    for (uint64_t task = 0; task < reader.pages().read_extent().tasks; ++task) {
      EXPECT_EQ(reader.payload(task).has_value(), reader.pages().result(task).has_value()) << task;
    }
  }

  // Once, as a test has one fault.
  template <class Work>
  auto repeated(const Work& work) -> decltype(work()) {
    try {
      return work();
    } catch (const CallFailed&) {
      return work();
    }
  }

  Ledger ledger;
  std::vector<std::string> roots{""};
  int wins = 0;

 private:
  [[nodiscard]] int64_t ledger_first_tasks() const { return std::ranges::count(roots, ""); }

  FakeJob& job_;
};

constexpr int kTreeTasks = 19;

TEST(GrowingLedger, AWorkerThatIsKilledAtAnyCallLeavesTheTreeWhole) {
  for (const bool is_restored : {false, true}) {
    EachCall::run([&](EachCall& each) {
      FakeJob job;
      Worker victim(job);
      victim.ledger.growth().seal();
      each.kill(victim);
      status_of([&] { victim.work_off(); });
      if (is_restored) job.restore(3);
      Worker(job).work_off();
    });
  }
}

TEST(GrowingLedger, AFailureOfAnyCallIsRepeatedAndEachTaskIsWonOnce) {
  for (const Fault fault : kPartFaults) {
    EachCall::run([&](EachCall& each) {
      FakeJob job;
      Worker worker(job);
      each.disturb(worker, [&] { return fault; });
      worker.repeated([&] { worker.ledger.growth().seal(); });
      worker.work_off();
      EXPECT_EQ(worker.wins, kTreeTasks);
    });
  }
}

// The other takes the task over, and both believe that they own it.
TEST(GrowingLedger, AWorkerThatIsPausedAtAnyCallAddsNoSecondChild) {
  for (const int tasks_meanwhile : {1, 3, kTreeTasks}) {
    EachCall::run([&](EachCall& each) {
      FakeJob job;
      Worker paused(job);
      Worker other(job);
      other.ledger.growth().seal();
      each.pause(paused, [&] {
        for (int count = 0; count < tasks_meanwhile; ++count) {
          const auto claim = other.ledger.claim();
          if (!claim) return other.expect_whole_tree();
          other.finish(*claim);
        }
      });
      paused.work_off();
      EXPECT_EQ(paused.wins + other.wins, kTreeTasks);
    });
  }
}

// The parent is on the first page, which is full.
TEST(GrowingLedger, NoLoopEndsWhileAChildIsBornBeyondTheLastPage) {
  EachCall::run([&](EachCall& each) {
    FakeJob job;
    Worker owner(job);
    Worker watcher(job);
    const TaskClaim root = owner.ledger.claim().value();
    const std::array<std::string_view, 1> child{"child"};
    for (int task = 1; task < 8; ++task) owner.ledger.growth().add("");
    owner.ledger.growth().seal();
    while (owner.ledger.pages().progress() < 7) owner.ledger.finish(*owner.ledger.claim(), "");
    each.pause(watcher, [&] { EXPECT_TRUE(owner.ledger.finish(root, "", nullptr, child)); });
    uint64_t first_open = 0;
    EXPECT_FALSE(watcher.ledger.growth().find_end(0, first_open));
  });
}

TEST(GrowingLedger, AnAddThatTheSealOvertakesIsRunOrRefused) {
  for (const size_t size : {5, 500}) {
    EachCall::run([&](EachCall& each) {
      FakeJob job;
      Worker adder(job, 0);
      Worker other(job, 0);
      const std::string payload = "//" + std::string(size, 'p');
      std::optional<int> wins;
      each.pause(adder, [&] {
        other.ledger.growth().seal();
        while (const auto claim = other.ledger.claim()) other.finish(*claim);
        wins = other.wins;
      });
      try {
        adder.ledger.growth().add(payload);
        EXPECT_NE(wins, 0);
      } catch (const std::invalid_argument& error) {
        EXPECT_THAT(error.what(), HasSubstr("is sealed"));
        EXPECT_EQ(wins, 0);
        EXPECT_THAT(job.keys_with("payload/"), IsEmpty());
      }
    });
  }
}

TEST(GrowingLedger, TheRepeatOfAnAddMakesOneTask) {
  for (const Fault fault : kPartFaults) {
    EachCall::run([&](EachCall& each) {
      FakeJob job;
      Worker worker(job, 0);
      worker.roots = {"//" + std::string(100, 'a'), "//b", "//b"};
      each.disturb(worker, [&] { return fault; });
      for (const std::string& root : worker.roots) {
        const int64_t task = worker.repeated([&] { return worker.ledger.growth().add(root); });
        EXPECT_EQ(worker.repeated([&] { return worker.ledger.payload(task); })->bytes(), root);
      }
      worker.process.before_call = nullptr;
      worker.ledger.growth().seal();
      worker.work_off();
    });
  }
}

TEST(GrowingLedger, ALoopWaitsForTheSeal) {
  FakeJob job;
  Worker worker(job, 0);
  Worker adder(job, 0);
  worker.roots = {"/late"};
  worker.process.at([&](const Call&) { return job.time > Time(seconds(30)); },
                    [&] {
                      adder.ledger.growth().add("/late");
                      adder.ledger.growth().seal();
                      return Fault::kNone;
                    });
  worker.work_off();
  EXPECT_EQ(worker.wins, 2);
}

TEST(GrowingLedger, RetiringAtAnyCallOfAWorkerLeavesNoTaskAndCountsEachWin) {
  EachCall::run([&](EachCall& each) {
    FakeJob job;
    Worker worker(job);
    Worker other(job);
    other.ledger.growth().seal();
    bool is_retired = false;
    each.pause(worker, [&] {
      other.ledger.pages().retire();
      is_retired = true;
    });
    try {
      while (const auto claim = worker.ledger.claim()) worker.finish(*claim);
    } catch (const LedgerRetired&) {
      EXPECT_TRUE(is_retired);
    }
    if (!is_retired) return;
    EXPECT_EQ(other.ledger.pages().progress(), worker.wins);
    EXPECT_THROW(Worker(job).ledger.growth().add(""), LedgerRetired);
    EXPECT_THROW(other.ledger.pages().results(0, INT64_MAX), LedgerRetired);
    EXPECT_THAT(job.keys_with("tasks/"), IsEmpty());
  });
}

TEST(GrowingLedger, AfterAResetNoLoopEndsAsIfTheTreeWereWhole) {
  FakeJob job;
  Worker worker(job);
  worker.ledger.growth().seal();
  worker.finish(worker.ledger.claim().value());
  job.reset([](const std::string& key) { return key.ends_with("tasks/1"); });
  const auto says_so = ThrowsMessage<CallFailed>(HasSubstr("may have erased tasks"));
  EXPECT_THAT([&] { worker.ledger.claim(); }, says_so);
  EXPECT_THAT([&] { Worker(job).ledger.claim(); }, says_so);
  EXPECT_THAT([&] { worker.ledger.pages().results(0, 100); }, says_so);
  EXPECT_TRUE(worker.ledger.pages().result(0));
  worker.ledger.pages().retire();
  EXPECT_FALSE(Worker(job).ledger.claim());
}

TEST(GrowingLedger, OneThatIsMadeAfterAResetWorks) {
  FakeJob job;
  job.reset([](const std::string&) { return true; });
  Worker worker(job);
  worker.ledger.growth().seal();
  worker.work_off();
  EXPECT_EQ(worker.wins, kTreeTasks);
}

TEST(GrowingLedger, AFailedTaskEndsTheLoopsAndHasChildrenOnceItIsPutBack) {
  FakeJob job;
  Worker worker(job);
  worker.ledger.growth().seal();
  for (int crash = 0; crash < 2; ++crash) {
    Worker victim(job);
    EXPECT_EQ(victim.ledger.claim().value().task, 0);
    victim.process.die();
  }
  EXPECT_THROW(worker.ledger.claim(), TaskFailed);
  EXPECT_EQ(worker.ledger.pages().retry_failed(), 1);
  worker.work_off();
  EXPECT_EQ(worker.wins, kTreeTasks);
}

TEST(GrowingLedger, AFinishThatEndsFullIsRepeatedWithTheSameIndices) {
  FakeJob job;
  Worker worker(job);
  worker.ledger.growth().seal();
  const TaskClaim root = worker.ledger.claim().value();
  for (job.room = job.bytes(); status_of([&] { worker.finish(root); }) == Status::kFull;)
    job.room += 50;
  job.room = SIZE_MAX;
  worker.work_off();
  EXPECT_EQ(worker.ledger.pages().read_extent().tasks, kTreeTasks);
}

TEST(GrowingLedger, AFinishThatEndsFullGivesItsRoomBack) {
  FakeJob job;
  Worker worker(job);
  const TaskClaim root = worker.ledger.claim().value();
  const std::string payload(1000, 'p');
  const std::vector<std::string_view> more(20, payload);
  job.room = job.bytes() + 10'000;
  EXPECT_EQ(status_of([&] { worker.ledger.finish(root, "", nullptr, more); }), Status::kFull);
  EXPECT_THAT(job.keys_with("payload/"), IsEmpty());
}

TEST(GrowingLedger, ALateWriteOfAFailedFinishChangesNoChildOfItsRepeat) {
  FakeJob job;
  Worker worker(job);
  const TaskClaim root = worker.ledger.claim().value();
  const auto finish = [&](const std::string& payload) {
    const std::array<std::string_view, 1> more{payload};
    return worker.ledger.finish(root, "", nullptr, more);
  };
  Call late;
  worker.process.at([&](const Call& call) { return (late = call).op == Op::kPut; },
                    [] { return Fault::kUnknownAndNotDone; });
  EXPECT_THROW(finish(std::string(100, 'a')), CallFailed);
  worker.process.before_call = nullptr;
  EXPECT_TRUE(finish(std::string(100, 'b')));
  worker.process.run(std::move(late));
  const TaskClaim child = worker.ledger.claim().value();
  EXPECT_EQ(worker.ledger.payload(child.task).value().bytes(), std::string(100, 'b'));
}

// The victim dies in its finish, when it has reserved 2,000 pages.
TEST(GrowingLedger, ManyUnusedIndicesHoldNoTaskUp) {
  for (const bool is_sealed : {false, true}) {
    FakeJob job;
    Worker victim(job);
    Worker worker(job);
    if (is_sealed) worker.ledger.growth().seal();
    const TaskClaim root = victim.ledger.claim().value();
    victim.process.before_call = [](const Call& call) {
      return call.op == Op::kPut ? Fault::kUnavailable : Fault::kNone;
    };
    const std::vector<std::string_view> more(16'000);
    EXPECT_THROW(victim.ledger.finish(root, "", nullptr, more), CallFailed);
    victim.process.die();
    const Time began = job.time;
    EXPECT_TRUE(worker.finish(worker.ledger.claim().value()));
    EXPECT_LT(job.time - began, seconds(5));

    worker.ledger.growth().seal();
    int calls = 0;
    worker.process.before_call = [&](const Call&) { return ++calls, Fault::kNone; };
    worker.work_off();
    EXPECT_LT(calls, 20 * 2000);
  }
}

TEST(GrowingLedger, ALedgerOfTheLastReleaseWithoutGrowthCarriesOn) {
  FakeJob job;
  FakeProcess process(job);
  Ledger before(process, "l", 100, seconds(1));
  for (int task = 0; task < 50; ++task) before.finish(before.claim().value(), "old");
  for (auto& [key, stored] : job.table) {
    if (key.find("done/") != std::string::npos) continue;
    stored.value = Value::copy_of(stored.value.bytes().substr(0, stored.value.size() - 1));
  }
  job.restore();
  Ledger after(process, "l", 100, seconds(1));
  int wins = 0;
  while (const auto claim = after.claim()) wins += after.finish(*claim, "new") ? 1 : 0;
  EXPECT_EQ(wins, 50);
  EXPECT_EQ(after.pages().results(0, 100).records.size(), 100);
}

TEST(GrowingLedger, TheWrongKindOfLedgerIsRefused) {
  FakeJob job;
  Worker worker(job);
  Ledger fixed(worker.process, "fixed", 1, seconds(1));
  const auto refusal = [](const char* text) {
    return ThrowsMessage<std::invalid_argument>(HasSubstr(text));
  };
  const std::array<std::string_view, 1> child{""};
  const TaskClaim claim = fixed.claim().value();
  EXPECT_THAT([&] { fixed.growth().add(""); }, refusal("has a fixed count"));
  EXPECT_THAT([&] { fixed.growth().seal(); }, refusal("has a fixed count"));
  EXPECT_THAT([&] { fixed.finish(claim, "", nullptr, child); }, refusal("has a fixed count"));
  EXPECT_TRUE(fixed.finish(claim, ""));
  EXPECT_THAT([&] { LedgerPages(worker.process, "l", 1); }, refusal("as one that grows"));
  EXPECT_THAT([&] { LedgerPages(worker.process, "l", 2, true); }, refusal("began with 1 tasks"));
  EXPECT_THAT([&] { LedgerPages(worker.process, "fixed", 1, true); }, refusal("a fixed count"));
}

}  // namespace
}  // namespace holdfast::core
