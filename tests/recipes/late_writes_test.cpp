// A write that ended Unknown arrives after the call has been repeated with other bytes.
#include "client/recipes/ledger.h"
#include "tests/recipes/large_array.h"
#include "tests/recipes/model_process.h"

namespace holdfast::core {
namespace {

// The parameter is whether the writer has forgotten its tickets, and so cannot stop the write.
class LateWrite : public LargeArray, public testing::WithParamInterface<bool> {
 protected:
  LateWrite() { writer_.forgets_tickets = GetParam(); }

  void delay_next_put() {
    writer_.at([](const Call& call) { return call.op == Op::kPut; },
               [] { return Fault::kUnknownAndNotDone; });
  }
};

TEST_P(LateWrite, ChangesNoResultOfATask) {
  const std::string first(100, 'a');
  const std::string second(100, 'b');
  for (const bool grows : {false, true}) {
    Ledger ledger(writer_, grows ? "growing" : "fixed", 1, std::chrono::hours(1), grows);
    const TaskClaim claim = ledger.claim().value();
    delay_next_put();
    EXPECT_EQ(status_of([&] { ledger.finish(claim, first); }), Status::kUnknown);
    EXPECT_TRUE(ledger.finish(claim, second));
    writer_.deliver_late_writes();
    EXPECT_EQ(ledger.pages().result(0).value().bytes(), second) << ledger.pages().name();
    ledger.pages().retire();
    EXPECT_THAT(job_.keys_with("result/"), testing::IsEmpty());
  }
}

TEST_P(LateWrite, ChangesNoChunkOfAnArray) {
  delay_next_put();
  EXPECT_EQ(put(writer_, 'a'), Status::kUnavailable);
  EXPECT_EQ(put(writer_, 'b'), Status::kOk);
  writer_.deliver_late_writes();
  std::string elements(kBytes, '-');
  get_array(other_, "a", {{}, {}, [&](const ArrayShape&) { return elements.data(); }});
  EXPECT_EQ(elements.find_first_not_of('b'), std::string::npos);
  collect();
  EXPECT_EQ(job_.keys_with("chunk/").size(), kChunks);
}

TEST_P(LateWrite, ChangesNoPartOfACheckpoint) {
  ModelProcess model(job_, 2);
  model.process.forgets_tickets = GetParam();
  model.resume(1);
  model.process.at([](const Call& call) { return call.op == Op::kPut; },
                   [] { return Fault::kUnknownAndNotDone; });
  EXPECT_EQ(model.put(1, 0, {.life = 7}), Status::kUnknown);
  for (const uint32_t part : {0, 1}) EXPECT_EQ(model.put(1, part, {.life = 8}), Status::kOk);
  model.process.deliver_late_writes();
  EXPECT_THAT(model.lives_in(1), testing::ElementsAre(8, 8));
}

TEST_F(LargeArray, AWriteIsStoppedHoweverManyHaveEndedUnknownSince) {
  writer_.before_call = [](const Call& call) {
    return call.op == Op::kPut ? Fault::kUnknownAndNotDone : Fault::kNone;
  };
  status_of([&] { writer_.run({Op::kPut, "key", Value::copy_of("old")}); });
  writer_.before_call = [](const Call& call) {
    return call.op == Op::kErase ? Fault::kUnknownButDone : Fault::kNone;
  };
  for (size_t write = 0; write <= UnsettledWrites::kMostKept; ++write) {
    status_of([&] { writer_.run({Op::kErase, std::to_string(write)}); });
  }
  writer_.run({Op::kPut, "key", Value::copy_of("new")});
  writer_.deliver_late_writes();
  EXPECT_EQ(other_.get("key").value.bytes(), "new");
}

INSTANTIATE_TEST_SUITE_P(Tickets, LateWrite, testing::Bool(),
                         [](const auto& each) { return each.param ? "Forgotten" : "Kept"; });

}  // namespace
}  // namespace holdfast::core
