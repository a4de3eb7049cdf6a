// Reads that ask for a part of a value.
#include <gtest/gtest.h>

#include "tests/sim/script.h"
#include "wire/codec.h"
#include "wire/excerpt.h"

namespace holdfast::sim {
namespace {

using core::Excerpt;

// A job with routes of three hops. Its calls bypass the history, which knows only whole values.
class Excerpts : public testing::Test {
 protected:
  static Job shape() {
    Job job = Script::job(64, 4);
    job.sites = uniform_sites(16, 4, 4);
    job.settings.link_budget = 16;
    return job;
  }
  static std::string bytes_of(uint32_t state, size_t size) {
    std::string bytes(size, 0);
    for (char& byte : bytes) byte = static_cast<char>((state = state * 1664525 + 1013904223) >> 24);
    return bytes;
  }

  Script::Pending call(Rank rank, Call call) {
    auto pending = std::make_shared<std::optional<Outcome>>();
    call.key = Script::kKey;
    call.retry_for = retry_for;
    job.cluster.process(rank).call(std::move(call), [pending](auto end) { pending->swap(end); });
    return pending;
  }
  Script::Pending put(std::string_view bytes) {
    return call(job.client(), {.op = Op::kPut, .value = Value::copy_of(bytes)});
  }
  Script::Pending read(Rank rank, int64_t offset, size_t size, Op op = Op::kGet) {
    return call(rank, {.op = op,
                       .value = core::encode_value(Excerpt::of_range(offset, size)),
                       .timeout = op == Op::kWait ? 10s : 0s});
  }

  Script job{shape()};
  Duration retry_for = 20s;
};

TEST_F(Excerpts, HopsMergeOnlyReadsOfTheSameBytes) {
  const std::string whole = bytes_of(1, 1000);
  for (const Op op : {Op::kWait, Op::kGet}) {
    std::vector<Script::Pending> reads;
    const uint64_t merged_before = job.count("reads_merged");
    for (uint32_t index = 0; index < 256; ++index) {
      reads.push_back(read({index % 64}, index % 3, 10, op));
    }
    const Script::Pending all = call(job.client(), {.op = op, .timeout = 10s});
    job.pass(100ms);
    ASSERT_EQ(job.finish(put(whole)).status, Status::kOk);
    for (uint32_t index = 0; index < reads.size(); ++index) {
      const Outcome got = job.finish(reads[index]);
      EXPECT_EQ(got.value.bytes(), whole.substr(index % 3, 10));
      EXPECT_EQ(got.number, 1000);
    }
    EXPECT_EQ(job.finish(all).value.bytes(), whole);
    EXPECT_GT(job.count("reads_merged"), merged_before);
  }
}

TEST_F(Excerpts, ReadersBeyondThePrimarysRoomForCopiesShareTheWholeValue) {
  constexpr size_t kPart = size_t{768} << 10;
  const std::string whole = bytes_of(1, size_t{1} << 20);
  ASSERT_EQ(job.finish(put(whole)).status, Status::kOk);
  std::vector<Script::Pending> reads;
  for (Rank rank; rank.value < 64; rank = rank.next())
    reads.push_back(read(rank, rank.value, kPart));
  for (uint32_t rank = 0; rank < 64; ++rank) {
    Outcome got = job.finish(std::exchange(reads[rank], {}));
    Excerpt::of_range(rank, kPart).apply_to(got);
    EXPECT_TRUE(got.value.bytes() == whole.substr(rank, kPart)) << rank;
  }
  EXPECT_GT(job.count("excerpt_without_room"), 0U);
  job.pass(5s);
  EXPECT_EQ(job.finish(read(job.client(), 0, kPart)).value.size(), kPart);
}

TEST_F(Excerpts, OneThatOutlastsItsCallGoesOnFromWhatArrived) {
  constexpr size_t kPart = 6'000'000;
  const std::string whole = bytes_of(1, 2 * kPart);
  ASSERT_EQ(job.finish(put(whole)).status, Status::kOk);
  job.cluster.network().set_rate(1.25e6);
  retry_for = {};
  int tries = 0;
  Outcome got{Status::kUnavailable};
  for (; got.status != Status::kOk && tries < 6; ++tries)
    got = job.finish(read(job.client(), 5, kPart));
  EXPECT_GT(tries, 1);
  EXPECT_TRUE(got.value.bytes() == whole.substr(5, kPart));
}

TEST_F(Excerpts, RepeatsOfOneThatFillsThePrimarysRoomShareItsCopy) {
  constexpr size_t kPart = 20'000'000;
  const std::string whole = bytes_of(1, 30'000'000);
  ASSERT_EQ(job.finish(put(whole)).status, Status::kOk);
  job.cluster.network().set_rate(9e6);
  retry_for = {};
  Outcome got{Status::kUnavailable};
  for (int tries = 0; got.status != Status::kOk && tries < 10; ++tries) {
    got = job.finish(read(job.client(), 5, kPart));
    job.pass(300ms);
  }
  EXPECT_TRUE(got.value.bytes() == whole.substr(5, kPart));
  EXPECT_GT(job.count("excerpt_shared"), 0U);
}

class ExcerptsThroughAFault : public Excerpts,
                              public testing::WithParamInterface<std::tuple<FaultKind, int>> {};

// The primary fails at some step of an overwrite, while small and large excerpts are being read.
TEST_P(ExcerptsThroughAFault, AreOfOneVersionThatIsNotStale) {
  const std::string first = bytes_of(1, 600'000);
  const std::string second = bytes_of(2, 500'000);
  const Version old = job.finish(put(first)).version;
  const Script::Pending overwrite = put(second);
  std::vector<std::tuple<Script::Pending, size_t, bool>> reads;
  for (int step = 0; step < 30; ++step) {
    if (step == std::get<int>(GetParam())) {
      job.faults.apply(std::get<FaultKind>(GetParam()), {job.primary()}, 1s);
    }
    for (const size_t size : {0, 100, 200'000}) {
      reads.emplace_back(read(job.outsider(step), 77, size), size, overwrite->has_value());
    }
    job.pass(step < 15 ? 200us : 200ms);
  }
  const Version fresh = job.finish(overwrite).version;
  ASSERT_TRUE(std::get<bool>(reads.back()));
  for (const auto& [pending, size, is_after_overwrite] : reads) {
    const Outcome got = job.finish(pending);
    ASSERT_TRUE(got.version == fresh || (got.version == old && !is_after_overwrite));
    const std::string& whole = got.version == old ? first : second;
    EXPECT_TRUE(got.value.bytes() == whole.substr(77, size));
    EXPECT_EQ(core::whole_size(got), whole.size());
  }
}

INSTANTIATE_TEST_SUITE_P(KillsAndPauses, ExcerptsThroughAFault,
                         testing::Combine(testing::Values(FaultKind::kKill, FaultKind::kPause),
                                          testing::Values(0, 1, 2, 4, 8, 14)));

}  // namespace
}  // namespace holdfast::sim
