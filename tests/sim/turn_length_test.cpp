// A rank is silent during a turn of its loop, so no turn may grow with the data.
#include "protocol/storage/row_count.h"
#include "tests/sim/fill_job.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

class TurnLength : public testing::Test, Observer {
 protected:
  TurnLength() { job.cluster.watch(*this); }

  static constexpr uint64_t kKeys = 20'000;
  static constexpr uint64_t kKeysAtOnce = 500;

  void write_keys() {
    std::vector<Script::Pending> puts;
    for (uint64_t number = 0, written = 0; written < kKeys; ++number) {
      std::string key = std::to_string(number);
      if (job.cluster.layout().range_of(key) != job.range) continue;
      puts.push_back(job.start(job.client(), {Op::kPut, std::move(key), Value::copy_of("v")}));
      if (++written % kKeysAtOnce != 0) continue;
      for (const auto& put : std::exchange(puts, {}))
        ASSERT_EQ(job.finish(put).status, Status::kOk);
    }
  }

  // The condition is looked at after each event, which is one turn of one rank at most.
  uint64_t most_rows_in_a_turn_until(const std::function<bool()>& condition) {
    most_ = 0;
    turn_began_ = rows_touched();
    job.until([&] {
      end_turn();
      turn_began_ = rows_touched();
      return condition();
    });
    return most_;
  }

  FillJob job;

 private:
  // The checks that follow a view compare whole tables, and are no part of the turn.
  void on_view(const Process& /*process*/) override { end_turn(); }
  void end_turn() {
    if (turn_began_) most_ = std::max(most_, rows_touched() - *turn_began_);
    turn_began_.reset();
  }

  std::optional<uint64_t> turn_began_;
  uint64_t most_ = 0;
};

TEST_F(TurnLength, DoesNotGrowWithARangeThatIsRepaired) {
  write_keys();
  job.faults.apply(FaultKind::kKill, {job.primary()}, kForGood);
  const uint64_t rows = most_rows_in_a_turn_until(
      [&] { return !job.is_listed(job.primary()) && job.state().holders.size() == 4; });
  EXPECT_GT(rows, 0);
  EXPECT_LT(rows, kKeys / 2);
}

TEST_F(TurnLength, DoesNotGrowWithTheKeysThatAResetKeeps) {
  job.begin_fill(FaultKind::kKill);
  job.lose_survivors(FaultKind::kKill);
  job.until([&] { return job.view().has_lost_keys(job.range); });
  write_keys();
  const Recovery reset{.reset_lost = true};
  const auto done = job.start(job.client(), {.op = Op::kRecover, .value = encode_value(reset)});
  const Instant end = job.cluster.now() + 3s;
  const uint64_t rows = most_rows_in_a_turn_until([&] { return job.cluster.now() >= end; });
  ASSERT_EQ(job.finish(done).status, Status::kOk);
  ASSERT_GE(rows, kKeys / 2) << "No turn was long. If bug 2211 is fixed, expect that.";
  GTEST_SKIP() << "Expected to fail: bug 2211. A turn touched " << rows << " rows.";
}

}  // namespace
}  // namespace holdfast::sim
