// A recipe that is interrupted at any of its calls denies no write, and leaves no chunks behind.
#include "client/recipes/ledger.h"
#include "client/recipes/log.h"
#include "tests/recipes/large_array.h"
#include "tests/recipes/model_process.h"

namespace holdfast::core {
namespace {

class Interrupted : public LargeArray {
 protected:
  void at_each_call(FakeProcess& process, const std::function<void()>& set_up,
                    const std::function<Status()>& recipe,
                    const std::function<bool()>& has_happened) {
    for (int calls = 0;; ++calls) {
      SCOPED_TRACE(calls);
      job_.table.clear();
      set_up();
      process.collects_until_interrupted = calls;
      const Status status = recipe();
      if (std::exchange(process.collects_until_interrupted, -1) >= 0) break;
      EXPECT_TRUE(status == Status::kOk || status == Status::kUnknown || !has_happened());
      EXPECT_TRUE(status == Status::kOk || recipe() == Status::kOk);
      EXPECT_TRUE(has_happened());
      EXPECT_LE(job_.keys_with("chunk/").size(), kChunks);
    }
  }
};

TEST_F(Interrupted, PutOfAnArray) {
  at_each_call(
      writer_, [] {}, [&] { return put(writer_, 'a'); }, [&] { return get() == 'a'; });
}

TEST_F(Interrupted, EraseOfAnArray) {
  at_each_call(
      writer_, [&] { put(other_, 'a'); }, [&] { return erase(writer_); },
      [&] { return get() != 'a'; });
}

TEST_F(Interrupted, Append) {
  RecordLog log(writer_, "log");
  at_each_call(
      writer_, [] {}, [&] { return status_of([&] { log.append("r"); }); },
      [&] { return log.end() == 1; });
}

TEST_F(Interrupted, PutOfACheckpoint) {
  ModelProcess model(job_, 2);
  const auto put_first_part = [&] {
    model.resume(1);
    model.put(1, 0, {});
  };
  at_each_call(
      model.process, put_first_part, [&] { return model.put(1, 1, {}); },
      [&] { return model.latest() == 1; });
}

TEST_F(Interrupted, FinishOfATask) {
  std::optional<Ledger> ledger;
  TaskClaim claim;
  at_each_call(
      writer_,
      [&] { claim = ledger.emplace(writer_, "l", 1, std::chrono::hours(1)).claim().value(); },
      [&] { return status_of([&] { EXPECT_TRUE(ledger->finish(claim, std::string(100, 'r'))); }); },
      [&] { return ledger->pages().progress() == 1; });
}

}  // namespace
}  // namespace holdfast::core
