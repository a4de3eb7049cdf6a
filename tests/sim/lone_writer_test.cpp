// A lone writer's large blocks, on links that are too slow for their fragments.
#include "tests/sim/burst.h"
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

constexpr const char* kGivenUp = "slow_scatter_given_up";

// Eight nodes code as 4+4, so fragments take 1.75 times as long as the block.
class SlowLinks : public CodedScript {
 public:
  static Job job(double megabits) {
    Job job = CodedScript::job();
    job.sites = uniform_sites(8, 1, 2);
    job.model.through_codec = false;
    job.model.node_bytes_per_second = megabits * 1e6 / 8;
    return job;
  }
  explicit SlowLinks(const Job& launched) : CodedScript(launched) {}

  Outcome call(Rank rank, Call call) {
    std::optional<Outcome> outcome;
    cluster.process(rank).call(std::move(call), [&](const auto& ended) { outcome = ended; });
    until([&] { return outcome.has_value(); });
    return outcome.value_or(Outcome{Status::kUnknown});
  }
  Status put_mib(Rank rank, size_t mib) {
    Value value = Value::hollow("block", mib << 20);
    value.set_digest(value.checksum());
    return call(rank, {Op::kPut, kKey, value}).status;
  }
  size_t stored_mib() {
    return call(outsider(), {.op = Op::kGet, .key = kKey, .retry_for = 10s}).value.size() >> 20;
  }
};

TEST(LoneWriter, APutThatIsInTimeAsWholeCopiesIsInTimeAndIsCodedLater) {
  for (const auto& [megabits, mib] : {std::pair(50, 7), std::pair(500, 64)}) {
    for (const size_t place : {0, 1, 2}) {
      SCOPED_TRACE(fmt::format("{} MiB, writer {}", mib, place));
      SlowLinks job(SlowLinks::job(megabits));
      EXPECT_EQ(job.put_mib(place < 2 ? job.holder(place) : job.client(), mib), Status::kOk);
      job.pass(3s);
      EXPECT_TRUE(job.stripes().empty());
      job.pass(35s);
      EXPECT_EQ(job.head().code(), (Code{4, 4}));
      EXPECT_TRUE(job.keeps_only_the_key());
      EXPECT_EQ(job.stored_mib(), mib);
    }
  }
}

// The block needs 3.5 s of its writer's link, and its fragments 6.1 s.
TEST(LoneWriter, ARepeatGoesOnWithTheWholeCopies) {
  SlowLinks job(SlowLinks::job(2000));
  job.cluster.network().set_slowdown(job.cluster.layout().node_of(job.client()), 100);
  EXPECT_EQ(job.put_mib(job.client(), 8), Status::kUnavailable);
  EXPECT_EQ(job.put_mib(job.client(), 8), Status::kUnavailable);
  EXPECT_EQ(job.put_mib(job.client(), 8), Status::kOk);
  EXPECT_EQ(job.count(kGivenUp), 1);
}

// The moments are: in the scatter, as the writer advises against it, as the primary agrees, later.
void run_to_moment(Script& job, int moment) {
  job.pass(100ms);
  if (moment >= 1) job.until_sent(job.client(), "Scattered");
  if (moment >= 2) job.until([&] { return job.count(kGivenUp) > 0; });
  if (moment >= 3) job.pass(320ms);
}

TEST(LoneWriter, NoFaultAroundTheChangeLosesTheBlockOrLeavesFragments) {
  const std::string older = CodedScript::block(1);
  const std::string newer = CodedScript::block(2, 3 << 20);
  uint64_t given_up = 0;
  for (const FaultKind fault : {FaultKind::kKill, FaultKind::kPause, FaultKind::kPartition}) {
    for (const size_t place : {0, 1, 2}) {
      for (const int moment : {0, 1, 2, 3}) {
        SCOPED_TRACE(
            fmt::format("fault {}, victim {}, moment {}", static_cast<int>(fault), place, moment));
        SlowLinks job(SlowLinks::job(20));
        ASSERT_EQ(job.put(older).status, Status::kOk);
        const auto put = job.start(job.client(), {.op = Op::kPut,
                                                  .key = Script::kKey,
                                                  .value = Value::copy_of(newer),
                                                  .retry_for = 20s});
        run_to_moment(job, moment);
        given_up += job.count(kGivenUp);
        const Rank other = fault == FaultKind::kKill ? job.outsider() : job.client();
        job.faults.apply(fault, {place < 2 ? job.holder(place) : other}, 2s);
        EXPECT_EQ(job.finish(put).status, Status::kOk);
        job.pass(45s);
        EXPECT_TRUE(job.keeps_only_the_key());
        const auto get =
            job.start(job.client(), {.op = Op::kGet, .key = Script::kKey, .retry_for = 20s});
        EXPECT_TRUE(job.finish(get).value.bytes() == newer);
      }
    }
  }
  EXPECT_GE(given_up, 18);
}

TEST(LoneWriter, ABlockThatIsQuickEnoughIsCodedAtOnce) {
  SlowLinks job(SlowLinks::job(50));
  EXPECT_EQ(job.put_mib(job.client(), 3), Status::kOk);
  EXPECT_EQ(job.head().code(), (Code{4, 4}));
}

TEST(LoneWriter, AStoreWithLittleRoomTakesNoWholeCopies) {
  Job small = SlowLinks::job(50);
  small.settings.memory_budget = 8 << 20;
  SlowLinks job(small);
  EXPECT_EQ(job.put_mib(job.client(), 7), Status::kUnavailable);
  EXPECT_EQ(job.put_mib(job.client(), 7), Status::kOk);
  EXPECT_EQ(job.count(kGivenUp), 0);
}

TEST(LoneWriter, NoWriterOfABurstTakesItselfForOne) {
  SlowLinks job(SlowLinks::job(50));
  BlockBurst burst(job, {.blocks = 2, .block_bytes = 7 << 20});
  EXPECT_EQ(burst.run(Op::kPut, 60s).left, 0);
  EXPECT_EQ(job.count(kGivenUp), 0);
}

TEST(FirstBlocks, DoNotWaitForEachOtherBeforeTheFollowersHaveToldTheirRoom) {
  SlowLinks job(SlowLinks::job(200));
  for (const Rank rank : first_ranks(8)) {
    job.cluster.process(rank).call({Op::kPut, Script::kKey, Value::hollow("block", 8 << 20)},
                                   [](const auto&) {});
  }
  job.pass(200ms);
  EXPECT_EQ(job.count("scatter_by_origin") + job.count("scatter_by_primary"), 8);
  job.pass(3s);
}

}  // namespace
}  // namespace holdfast::sim
