#include "protocol/storage/table_scan.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "protocol/storage/key_index.h"
#include "protocol/storage/row_count.h"

namespace holdfast::core {
namespace {

using Names = std::set<std::string>;

// Few letters, so that keys are often each other's prefixes. Some are long, and some hidden.
std::string drawn_key(std::mt19937& random) {
  const std::array<std::string, 9> parts{
      "a", "b", "/", "/", "0", ".", "\xff", std::string(140, 'l'), std::string(kHiddenMark)};
  std::string key;
  for (size_t count = 1 + random() % 7; count > 0; --count) key += parts[random() % parts.size()];
  return key;
}

TEST(KeyIndex, AgreesWithASetAsItGrowsAndShrinks) {
  std::mt19937 random(1);
  KeyIndex index;
  Names model;
  for (int step = 0; step < 40'000 || !model.empty(); ++step) {
    std::string key = drawn_key(random);
    if (step < 40'000 && random() % 3 != 0) {
      index.add(key);
      model.insert(key);
    } else {
      if (const auto next = model.lower_bound(key); next != model.end()) key = *next;
      if (step >= 40'000 && !model.contains(key)) key = *model.begin();
      index.remove(key);
      model.erase(key);
    }
    ASSERT_EQ(index.size(), model.size());
    const std::string from = step % 5000 == 0 ? "" : drawn_key(random);
    auto expected = model.lower_bound(from);
    size_t left = from.empty() ? SIZE_MAX : 4;
    const bool has_ended = index.walk(from, [&](std::string_view found) {
      return expected != model.end() && found == *expected++ && --left > 0;
    });
    ASSERT_TRUE(has_ended ? expected == model.end() : left == 0) << step;
  }
  EXPECT_LT(index.memory_bytes(), 1000);
}

struct TableScans : testing::Test {
  // Counts how often each name is listed. `between` is called before each page.
  std::map<std::string, int> scan(
      std::string_view prefix, Listed listed, size_t page_rows = 4096,
      absl::FunctionRef<void()> between = [] {}) const {
    std::map<std::string, int> counts;
    ScanPlace place{listed};
    for (bool has_ended = false; !has_ended;) {
      between();
      TableScan page(table, prefix, place);
      has_ended = page.read(page_rows, [&](std::string_view name, const Row* row) {
        int& count = counts[std::string(name)];
        count = row != nullptr ? count + 1 : 1;  // The asker drops a folder that comes again.
        return true;
      });
      place = page.place();
    }
    return counts;
  }

  static Names listed_of(const Names& keys, const std::string& prefix, Listed listed) {
    Names names;
    for (const std::string& key : keys) {
      if (!key.starts_with(prefix) || (listed != Listed::kAll && user_name_of(key) != key))
        continue;
      const size_t slash = listed == Listed::kOneLevel ? key.find('/', prefix.size()) : key.npos;
      names.insert(slash == key.npos ? key : key.substr(0, slash + 1));
    }
    return names;
  }

  Table table;
};

TEST_F(TableScans, EachLastingKeyComesOnceWhileTheIndexComesAndGoes) {
  std::mt19937 random(2);
  Names keys;
  while (keys.size() < 1500) table.store(*keys.insert(drawn_key(random)).first, 1, {});
  for (int round = 0; round < 300; ++round) {
    const std::string prefix = drawn_key(random).substr(0, random() % 4);
    const auto listed = static_cast<Listed>(round % 3);
    Names lasting = keys;
    Names ever = keys;
    const auto counts = scan(prefix, listed, 1 + random() % 120, [&] {
      random() % 8 == 0 ? table.drop_index() : table.extend_index(random() % 2000);
      const std::string key = drawn_key(random);
      table.store(*ever.insert(*keys.insert(key).first).first, 2, {});
      const auto leaving = keys.lower_bound(drawn_key(random));
      if (leaving == keys.end() || keys.size() < 1500) return;
      const std::string_view erased = *leaving;
      random() % 2 == 0 ? void(table.erase(erased)) : table.erase_all({&erased, 1});
      lasting.erase(*leaving);
      keys.erase(leaving);
    });
    const Names possible = listed_of(ever, prefix, listed);
    for (const auto& [name, count] : counts) ASSERT_TRUE(count == 1 && possible.contains(name));
    for (const auto& name : listed_of(lasting, prefix, listed)) ASSERT_TRUE(counts.contains(name));
  }
}

TEST_F(TableScans, TheRowsLookedAtFollowTheNamesListed) {
  const auto fill = [&](std::string_view start, int count) {
    for (int each = 0; each < count; ++each) table.store(fmt::format("{}{}", start, each), 1, {});
  };
  fill("few/", 10);
  table.extend_index(SIZE_MAX);
  fill("some/", 5000);
  fill("run/a/c/", 50'000);
  fill("run/ledger" + std::string(kHiddenMark), 50'000);
  for (int folder = 0; folder < 1000; ++folder) fill(fmt::format("wide/{}/", folder), 50);
  for (const auto& [prefix, listed, names] : {std::tuple{"none/", Listed::kAll, 0},
                                              {"few/", Listed::kAll, 10},
                                              {"some/", Listed::kAll, 5000},
                                              {"run/l", Listed::kUsersKeys, 0},
                                              {"run/", Listed::kOneLevel, 1},
                                              {"wide/", Listed::kOneLevel, 1000},
                                              {"", Listed::kOneLevel, 4}}) {
    const uint64_t before = rows_touched();
    EXPECT_EQ(scan(prefix, listed).size(), names) << prefix;
    EXPECT_LE(rows_touched() - before, 2 * names + 60) << prefix;
  }
  EXPECT_LT(table.index_size().bytes, 8 * table.size());
}

}  // namespace
}  // namespace holdfast::core
