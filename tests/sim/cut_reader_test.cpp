// A reader that cannot reach nearly half of the other nodes.
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

// Gets all the keys at once, and removes those that were read.
void try_all(Script& job, Rank reader, std::vector<std::string>& keys) {
  std::map<std::string, Script::Pending> gets;
  for (const std::string& key : keys) gets[key] = job.start(reader, {Op::kGet, key});
  std::erase_if(keys, [&](const auto& key) { return job.finish(gets[key]).status == Status::kOk; });
}

TEST(CutReader, DoesNotKeepTakingADetourThatIsCutToo) {
  for (uint32_t draw = 1; draw <= 6; ++draw) {
    Job shape = CodedScript::job();
    shape.model.through_codec = false;
    CodedScript job(shape);
    std::vector<std::string> keys;
    for (int index = 0; index < 160; ++index) {
      const Call put{Op::kPut, keys.emplace_back(std::to_string(index)),
                     Value::hollow("v", 300'000)};
      ASSERT_EQ(job.finish(job.start(job.client(), put)).status, Status::kOk);
    }
    Ranks far = first_ranks(16);
    std::ranges::shuffle(far, std::minstd_rand(draw * 977));
    const Rank reader = far.back();
    far.resize(7);
    job.faults.obstruct(far, {reader}, {}, kForGood);
    job.faults.obstruct({reader}, far, {}, kForGood);
    for (int tries = 0; tries < 8; ++tries) try_all(job, reader, keys);
    EXPECT_EQ(keys.size(), 0) << draw;
  }
}

// Each reader's window lets only one such get out at a time.
TEST(CutReader, FindsACutBetweenTwoNodesOnceForAllTheirRanks) {
  Job shape = CodedScript::job();
  shape.sites = uniform_sites(26, 8, 2);
  shape.settings = {};
  shape.model.through_codec = false;
  shape.model.stall_limit = kStallLimit;
  CodedScript job(shape);
  const Layout& layout = job.cluster.layout();
  const Ranks near = layout.ranks_of({2});
  const Ranks far = layout.ranks_of({24});
  std::vector<std::string> keys;
  std::set<Rank> without_key(far.begin(), far.end());
  for (int index = 0; !without_key.empty(); ++index) {
    const std::string key = std::to_string(index);
    if (without_key.erase(job.view().primary(layout.range_of(key)).value_or(Member{}).rank) == 0)
      continue;
    const Call put{Op::kPut, keys.emplace_back(key), Value::hollow("v", 60'000)};
    ASSERT_EQ(job.finish(job.start(near[0], put)).status, Status::kOk);
  }
  job.pass(5s);
  job.faults.obstruct(far, near, {}, kForGood);
  job.faults.obstruct(near, far, {}, kForGood);
  for (int tries = 0; tries < 2; ++tries) {
    std::vector<std::string> unread = keys;
    try_all(job, near[1], unread);
    EXPECT_TRUE(tries == 0 || unread.empty()) << unread.size();
  }
}

}  // namespace
}  // namespace holdfast::sim
