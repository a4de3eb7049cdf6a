// Reading a snapshot costs what is read.
#include <gmock/gmock.h>

#include <fstream>

#include "fake_job.h"
#include "snapshot/part_reader.h"
#include "snapshot/save.h"
#include "snapshot/saved_store.h"

namespace holdfast::core {
namespace {

uint64_t bytes_read_by(const std::function<void()>& work) {
  const auto so_far = [] {
    std::string name;
    uint64_t bytes = 0;
    std::ifstream("/proc/thread-self/io") >> name >> bytes;
    return bytes;
  };
  const uint64_t before = so_far();
  work();
  return so_far() - before;
}

class Index : public SnapshotTest {
 protected:
  void save(const Contents& contents) {
    FakeJob job(contents);
    job.page_items = 4096;
    take_snapshot(job, path);
  }
};

TEST_F(Index, LeadsToOneKeyWithoutReadingTheOthers) {
  const Contents contents = with_blocks(sample_contents(50'000), 20);
  save(contents);
  const Contents one{*contents.find("task/49999")};
  const uint64_t scanned = bytes_read_by(
      [&] { EXPECT_EQ(contents_by_calls(*open_saved_store(path), "task/49999"), one); });
  if (scanned == 0) GTEST_SKIP() << "this kernel does not count reads";
  EXPECT_LT(scanned, FakeJob::kRanges * 12'000);
  for (const Status status : {Status::kOk, Status::kNotFound}) {
    const Call get{Op::kGet, status == Status::kOk ? "task/7" : "task/absent"};
    EXPECT_LT(bytes_read_by([&] { EXPECT_EQ(open_saved_store(path)->run(get).status, status); }),
              12'000);
  }
}

TEST_F(Index, GivesEachKeyOnceThroughSeveralRunsAndPages) {
  Contents contents = with_blocks(sample_contents(25'000), 3);
  for (int row = 0; row < 22'000; ++row) {
    contents["wide/" + std::to_string(row) + std::string(1'000, 'k')] = {1, "v"};
  }
  save(contents);
  ASSERT_GE(PartReader(path, read_manifest(path).parts[0]).runs(), 2);
  EXPECT_TRUE(contents_of(path) == contents);
  const auto saved = open_saved_store(path);
  for (const std::string prefix : {"task/", "wide/21", "block/", "wide/x", "a", "\xff"}) {
    Contents expected = contents;
    std::erase_if(expected, [&](const auto& row) { return !row.first.starts_with(prefix); });
    EXPECT_TRUE(contents_by_calls(*saved, prefix) == expected) << prefix;
  }
}

}  // namespace
}  // namespace holdfast::core
