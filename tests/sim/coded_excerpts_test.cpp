// Excerpts of coded blocks, which their keepers cut.
#include "tests/sim/coded_job.h"
#include "wire/codec.h"
#include "wire/excerpt.h"

namespace holdfast::sim {
namespace {

class CodedExcerpts : public testing::Test {
 protected:
  static constexpr size_t kBytes = 4'000'001;

  // These calls bypass the history, which knows only whole values.
  Script::Pending read(const core::Excerpt& excerpt) {
    auto pending = std::make_shared<std::optional<Outcome>>();
    job.cluster.process(job.client())
        .call({Op::kGet, Script::kKey, core::encode_value(excerpt)},
              [pending](auto end) { pending->swap(end); });
    return pending;
  }
  static bool is_part_of(const std::string& block, const core::Excerpt& excerpt,
                         const Outcome& got) {
    return core::whole_size(got) == block.size() && got.value.intact() &&
           got.value.bytes() == excerpt.cut(block, 0, block.size()).bytes();
  }

  CodedScript job;
  const std::string first = CodedScript::block(1, kBytes);
  const Version version = job.put(first).version;
  const core::Excerpt column{56, 8, {{1000, 4000}}, 30};
  const core::Excerpt half{3, 7, {{300'000, 14}}, 30};
};

TEST_F(CodedExcerpts, MoveOnlyTheirOwnBytes) {
  for (const core::Excerpt& excerpt : {core::Excerpt{}, core::Excerpt::of_range(-128, 128),
                                       core::Excerpt::of_range(399'000, 8192), column, half}) {
    job.finish(read(excerpt));  // It opens the links.
    const uint64_t before = job.cluster.network().counts().bytes;
    EXPECT_TRUE(is_part_of(first, excerpt, job.finish(read(excerpt))));
    const uint64_t wanted = excerpt.bytes_before(kBytes, kBytes);
    EXPECT_LT(job.cluster.network().counts().bytes - before, 4000 + 3 * wanted);
  }
  EXPECT_EQ(job.count("gather_by_primary") + job.count("gather_by_reader"), 0);
}

TEST_F(CodedExcerpts, AreOfOneVersionAtEachStepOfAnOverwrite) {
  const std::string second = CodedScript::block(2, 300'000);
  const Script::Pending overwrite = job.start(job.outsider(), Op::kPut, second);
  std::vector<std::pair<Script::Pending, const core::Excerpt*>> reads{{read(half), &half}};
  for (; !overwrite->has_value(); job.pass(20us)) reads.emplace_back(read(column), &column);
  EXPECT_TRUE(is_part_of(second, column, job.finish(read(column))));
  for (const auto& [pending, excerpt] : reads) {
    const Outcome got = job.finish(pending);
    EXPECT_TRUE(is_part_of(got.version == version ? first : second, *excerpt, got));
  }
  EXPECT_EQ(job.count("keeper_gave_no_excerpt"), 0);
  job.pass(1s);
  EXPECT_TRUE(job.keeps_only_the_key());
}

// Each keeper answers often enough not to be late, but all of them together take over 2 s.
TEST_F(CodedExcerpts, OneThatOutlastsItsCallEndsIfItIsRepeated) {
  const std::string large = CodedScript::block(3, 30'000'000);
  ASSERT_EQ(job.put(large).status, Status::kOk);
  const core::Excerpt range = core::Excerpt::of_range(5, 20'000'000);
  job.cluster.network().set_rate(9e6);
  int tries = 0;
  Outcome got{Status::kUnavailable};
  for (; got.status != Status::kOk && tries < 10; ++tries) {
    got = job.finish(read(range));
    job.pass(300ms);
  }
  EXPECT_GT(tries, 1);
  range.apply_to(got);
  EXPECT_TRUE(is_part_of(large, range, got));
}

class CodedExcerptsThroughAFault : public CodedExcerpts,
                                   public testing::WithParamInterface<std::tuple<FaultKind, bool>> {
};

TEST_P(CodedExcerptsThroughAFault, ComeFromTheOtherKeepersWithinTheCall) {
  const auto [fault, is_already_asked] = GetParam();
  Ranks victims = job.plain_keepers(1);
  if (fault == FaultKind::kCut) victims.push_back(job.primary());
  const Script::Pending small = read(column);
  const Script::Pending large = read(half);
  if (is_already_asked) job.until([&] { return job.count("excerpt_by_keepers") == 2; });
  job.faults.apply(fault, victims, kForGood);
  EXPECT_TRUE(is_part_of(first, column, job.finish(small)));
  EXPECT_TRUE(is_part_of(first, half, job.finish(large)));
  EXPECT_GT(job.count("gather_by_primary"), 0);
  const uint64_t setbacks = job.count("keeper_gave_no_excerpt");
  EXPECT_TRUE(is_part_of(first, column, job.finish(read(column))));
  EXPECT_EQ(job.count("keeper_gave_no_excerpt"), setbacks);
}

INSTANTIATE_TEST_SUITE_P(, CodedExcerptsThroughAFault,
                         testing::Combine(testing::Values(FaultKind::kKill, FaultKind::kPause,
                                                          FaultKind::kCut),
                                          testing::Bool()));

}  // namespace
}  // namespace holdfast::sim
