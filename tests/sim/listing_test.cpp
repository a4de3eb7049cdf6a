// Scans by a primary's index of its keys, through failovers and when memory is short.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "protocol/storage/row_count.h"
#include "protocol/storage/table.h"
#include "tests/sim/script.h"
#include "wire/scan.h"

namespace holdfast::sim {
namespace {

struct Listings : testing::Test {
  void fill(std::string_view start, size_t count) {
    size_t stored = 0;
    for (size_t number = 0, begun = 0; begun < count; ++number) {
      std::string key = fmt::format("{}{}", start, number);
      if (job.cluster.layout().range_of(key) != range) continue;
      ++begun;
      job.cluster.process(job.client())
          .call({.op = Op::kPut, .key = std::move(key), .retry_for = 60s},
                [&](const std::optional<Outcome>& end) { stored += end->status == Status::kOk; });
      if (begun % 500 == 0 || begun == count) job.until([&] { return stored == begun; });
    }
  }

  std::multiset<std::string> scan(
      const std::string& prefix, absl::FunctionRef<void()> after_page = [] {}) {
    std::multiset<std::string> keys;
    for (Page page; !page.last; after_page()) {
      std::optional<Outcome> outcome;
      job.cluster.process(job.client())
          .call({Op::kScan, prefix, Value::copy_of(page.next_key), 0, range.value, {}, {}, 60s},
                [&](std::optional<Outcome> end) { outcome = std::move(end); });
      job.until([&] { return outcome.has_value(); });
      page = decode_value<Page>(outcome->value).value();
      for (const Item& item : page.items) keys.insert(item.key);
    }
    return keys;
  }

  uint64_t rows_to_list_few() {
    const uint64_t before = rows_touched();
    EXPECT_EQ(scan("few/").size(), 10);
    return rows_touched() - before;
  }

  const Table& table_at(Rank rank) { return *job.cluster.process(rank).peer().table(range); }

  Script job{Script::job(6, 4)};
  RangeId range = job.cluster.layout().range_of(Script::kKey);
};

TEST_F(Listings, OnlyThePrimaryHasAnIndexAndItsSuccessorBuildsOne) {
  fill("few/", 10);
  fill("other/", 5000);
  job.get(job.client());  // Its round has the followers store the last rows.
  job.pass(100ms);
  EXPECT_LT(rows_to_list_few(), 100);
  EXPECT_EQ(table_at(job.holder(1)).index_size().bytes, 0);
  job.faults.apply(FaultKind::kKill, {job.primary()}, kForGood);
  job.pass(5s);
  EXPECT_LT(rows_to_list_few(), 100);
}

TEST_F(Listings, TheIndexGivesWayWhileMemoryIsShort) {
  fill("few/", 10);
  fill("other/", 1000);
  SystemMemory& memory = job.cluster.process(job.primary()).memory();
  memory.limit(0, /*critical=*/true);
  job.pass(2s);
  EXPECT_EQ(table_at(job.primary()).index_size().bytes, 0);
  EXPECT_GT(rows_to_list_few(), 1000);
  memory.lift();
  job.pass(2s);
  EXPECT_LT(rows_to_list_few(), 100);
}

TEST_F(Listings, AScanGoesOnAtAPrimaryThatHasNoIndexYet) {
  fill("some/", 4500);
  fill("other/", 60'000);
  job.pass(1s);
  int pages = 0;
  const auto keys = scan("some/", [&] {
    if (++pages == 1) job.faults.apply(FaultKind::kKill, {job.primary()}, kForGood);
  });
  EXPECT_GT(pages, 2);  // The index alone takes two.
  EXPECT_EQ(keys.size(), 4500);
  EXPECT_EQ(std::set(keys.begin(), keys.end()).size(), 4500);
}

}  // namespace
}  // namespace holdfast::sim
