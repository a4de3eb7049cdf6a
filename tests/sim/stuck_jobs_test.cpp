// States that searches of seeds found a job unable to leave.
#include <gtest/gtest.h>

#include "tests/sim/coded_job.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

// A rank that is suspended twice in a row stays out until two nodes have tested its speed.
void suspend_twice(Script& job, const Ranks& ranks) {
  job.faults.apply(FaultKind::kPause, ranks, 1s);
  job.pass(2s);
  job.faults.apply(FaultKind::kPause, ranks, 1s);
  job.pass(1010ms);
  ASSERT_EQ(job.view().suspended().size(), ranks.size());
}

TEST(StuckJob, TheLastRankThatIsUpTakesSuspendedRanksAsWitnesses) {
  Script job(Script::job(5, 3));
  job.put("kept");
  suspend_twice(job, {job.outsider(0), job.outsider(1)});
  job.faults.apply(FaultKind::kPowerLoss, {job.holder(0), job.holder(1)}, kForGood);
  job.pass(5s);
  EXPECT_EQ(job.get(job.holder(2)), "kept");
}

// Ranks 4 and 5 are the first to examine rank 0.
Job job_with_narrow_links() {
  Job shape = Script::job(8, 3);
  shape.model.node_bytes_per_second = 3e7;
  return shape;
}

TEST(StuckJob, OneExaminerThatAlwaysFailsARankDoesNotKeepItOut) {
  Script job(job_with_narrow_links());
  const Rank rank{0};
  suspend_twice(job, {rank});
  job.faults.obstruct({Rank{4}}, {rank}, 60ms, kForGood);
  EXPECT_TRUE(job.cluster.agenda().run_until([&] { return job.view().is_up(rank); }, 30s));
}

TEST(StuckJob, ARankThatBothExaminersFailTriesOthersInTheEnd) {
  Script job(job_with_narrow_links());
  const Rank rank{0};
  suspend_twice(job, {rank});
  job.faults.obstruct({Rank{4}, Rank{5}}, {rank}, 60ms, kForGood);
  EXPECT_TRUE(job.cluster.agenda().run_until([&] { return job.view().is_up(rank); }, 60s));
}

// The two survivors are too far apart on the ring for a farewell to reach the first.
TEST(StuckJob, NoRecoveryRevivesAJobThatHasEndedOnOneRank) {
  Job shape = Script::job(20, 3);
  shape.model.one_machine = true;
  Script job(shape);
  const Rank any{0};
  const Rank first = job.view().ring().before(any, job.view().ring().position(any));
  const Rank last = job.view().ring().after(first, 10);
  const Recovery recovery{.dead = job.faults.all_but({first, last}), .accept_old_values = true};
  job.faults.apply(FaultKind::kKill, recovery.dead, kForGood);
  for (const Rank rank : {first, last}) job.start(rank, {.op = Op::kClose, .timeout = 1min});
  job.until([&] { return job.cluster.ended(); });
  ASSERT_FALSE(job.cluster.process(first).peer().job_ended());
  const auto answer = job.start(first, {.op = Op::kRecover, .value = encode_value(recovery)});
  EXPECT_EQ(job.finish(answer).status, Status::kClosed);
}

TEST(StuckJob, NoRollEndsAJobUnderARecoveryThatItsRankHasAccepted) {
  int recovered = 0;
  for (Span lead = 0ms; lead < 200ms; lead += 2ms) {
    Job shape = Script::job(20, 3);
    shape.model.one_machine = true;
    shape.model.latency = 5ms;
    Script job(shape);
    const Rank any{0};
    const Rank first = job.view().ring().before(any, job.view().ring().position(any));
    const Rank last = job.view().ring().after(first, 10);
    const Recovery recovery{.dead = job.faults.all_but({first, last}), .accept_old_values = true};
    job.faults.apply(FaultKind::kKill, recovery.dead, kForGood);
    const auto answer = job.start(first, {.op = Op::kRecover, .value = encode_value(recovery)});
    job.pass(lead);
    for (const Rank rank : {first, last}) job.start(rank, {.op = Op::kClose, .timeout = 1min});
    const bool has_recovered = job.finish(answer).status == Status::kOk;
    job.until([&] { return job.cluster.ended(); });
    recovered += has_recovered ? 1 : 0;
    EXPECT_FALSE(has_recovered && job.count("closed_without_council") > 0) << lead.count();
  }
  EXPECT_GT(recovered, 0);
}

// A job loses the smaller of its two domains, so no range serves until one of those ranks is back.
// By then one range has only a filler left, and reserves that have the head of its block.
class StrandedFiller : public testing::Test, public CodedScript {
 public:
  explicit StrandedFiller(bool starves_reserves = false) : CodedScript(shape()) {
    put(block(1));
    EXPECT_EQ(head().data_rows, 6);
    Ranks reserves;
    for (const Member holder : state().holders) {
      if (holder.rank.value >= kSmallDomain) reserves.push_back(holder.rank);
    }
    faults.apply(FaultKind::kPause, reserves, 3s);
    until([&] { return !state().fillers.empty(); });
    if (starves_reserves) starve(reserves);
    faults.apply(FaultKind::kPause, first_ranks(kSmallDomain), 20s);
    const Instant end = cluster.now() + 5s;
    EXPECT_TRUE(cluster.agenda().run_until([&] { return is_stranded(); }, 5s));
    pass(end - cluster.now());
  }

  [[nodiscard]] bool is_stranded() const {
    const auto is_up = [&](Member who) { return view().is_up(who); };
    return state().first_among(is_up) == kWholeLog && std::ranges::none_of(state().holders, is_up);
  }

  void restart_small_domain() {
    for (const Rank rank : first_ranks(kSmallDomain)) cluster.restart(rank, {.patience = 8s});
  }
  void pause_more_keepers() {
    Ranks more;  // With these, only five of the six fragments that a read needs are left.
    for (const Rank rank : first_ranks(cluster.layout().size())) {
      const Member who = view().member(rank);
      if (more.size() < 4 && view().is_up(who) && !state().counts_on(who)) more.push_back(rank);
    }
    faults.apply(FaultKind::kPause, more, 14s);
  }
  void give_memory() {
    for (Process& process : cluster.processes()) process.memory().lift();
  }
  bool reads_block() { return reads({kSmallDomain}, block(1)); }
  [[nodiscard]] const RangeState& state() const { return view().range(range()); }

 private:
  static constexpr uint32_t kSmallDomain = 7;

  void starve(const Ranks& reserves) {
    std::string missed = "missed";
    while (cluster.layout().range_of(missed) != range()) missed += 'x';
    const Rank writer = state().holders.front().rank;
    for (const char* value : {"first", "tells the filler of that commit"}) {
      finish(start(writer, {Op::kPut, missed, Value::copy_of(value)}));
    }
    for (const Rank rank : reserves) cluster.process(rank).memory().limit(0);
  }

  static Job shape() {
    Job shape = job();
    shape.copies = 4;
    for (uint32_t rank = 0; Site & site : shape.sites)
      site.domain = rank++ < kSmallDomain ? "small" : "large";
    return shape;
  }
};

TEST_F(StrandedFiller, RestartsJoinIfTheReservesBlocksCanSpareTheOldProcesses) {
  restart_small_domain();
  pass(2s);
  EXPECT_TRUE(view().suspended().empty());
  EXPECT_TRUE(reads_block());
}

TEST_F(StrandedFiller, RestartsWaitIfTheReservesBlocksNeedTheOldProcesses) {
  pause_more_keepers();
  pass(2s);
  restart_small_domain();
  pass(20s);
  EXPECT_EQ(count("join_granted"), 0);
  EXPECT_GT(count("join_kept_from_last_fragments"), 0);
  EXPECT_TRUE(reads_block());
}

// The reserves cannot be recalled, as they have no memory for a key that they missed.
class StarvedReserves : public StrandedFiller {
 public:
  StarvedReserves() : StrandedFiller(/*starves_reserves=*/true) { EXPECT_TRUE(is_stranded()); }
};

TEST_F(StarvedReserves, RestartsJoinIfTheReservesBlocksCanSpareTheOldProcesses) {
  restart_small_domain();
  const Instant end = cluster.now() + 2s;
  ASSERT_TRUE(cluster.agenda().run_until([&] { return count("join_granted") > 0; }, 2s));
  give_memory();
  pass(end - cluster.now());
  EXPECT_TRUE(view().suspended().empty());
  EXPECT_TRUE(reads_block());
}

TEST_F(StarvedReserves, RestartsWaitIfTheReservesBlocksNeedTheOldProcesses) {
  pause_more_keepers();
  pass(2s);
  restart_small_domain();
  pass(10s);  // The restarts have given up.
  give_memory();
  pass(10s);
  EXPECT_EQ(count("join_granted"), 0);
  EXPECT_GT(count("join_kept_from_last_fragments"), 0);
  EXPECT_TRUE(reads_block());
}

}  // namespace
}  // namespace holdfast::sim
