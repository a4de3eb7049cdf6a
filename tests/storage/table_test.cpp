#include "protocol/storage/table.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <fstream>
#include <map>
#include <random>
#include <string>

#include "base/block_pool.h"
#include "base/upload_keys.h"
#include "tests/storage/colliding_keys.h"

namespace holdfast::core {
namespace {

struct Stored {
  Version version;
  std::string value;
};

// A table beside the map that it must agree with.
class Twin {
 public:
  void store(const std::string& key, Version version, const std::string& value) {
    table.store(key, version, Value::copy_of(value));
    model_[{position_of(key), key}] = {version, value};
  }

  void erase(const std::string& key) {
    RC_ASSERT(table.erase(key) == (model_.erase({position_of(key), key}) == 1));
  }

  void erase_all(const std::vector<std::string>& keys) {
    table.erase_all(std::vector<std::string_view>(keys.begin(), keys.end()));
    for (const std::string& key : keys) model_.erase({position_of(key), key});
  }

  void check_key(const std::string& key) const {
    const auto expected = model_.find({position_of(key), key});
    const std::optional<Row> row = table.find(key);
    RC_ASSERT(row.has_value() == (expected != model_.end()));
    if (row) check_row(*row, *expected);
  }

  void check_walk(uint64_t from, size_t most) const {
    auto expected = model_.lower_bound({from, ""});
    table.walk(from, [&](uint64_t position, const Row& row) {
      RC_ASSERT(most > 0U && expected != model_.end());
      RC_ASSERT(position == expected->first.first);
      check_row(row, *expected++);
      return --most > 0;
    });
    RC_ASSERT(most == 0U || expected == model_.end());
  }

  void check_all() const {
    check_walk(0, SIZE_MAX);
    size_t data_bytes = 0;
    for (const auto& [place, stored] : model_)
      data_bytes += place.second.size() + stored.value.size();
    RC_ASSERT(table.size() == model_.size());
    RC_ASSERT(table.data_bytes() == data_bytes);
    RC_ASSERT(table.memory_bytes() >= data_bytes);
  }

  Table table;

 private:
  using Model = std::map<std::pair<uint64_t, std::string>, Stored>;

  static void check_row(const Row& row, const Model::value_type& expected) {
    const Value value = row.value();
    RC_ASSERT(std::string(row.key()) == expected.first.second);
    RC_ASSERT(row.version() == expected.second.version);
    RC_ASSERT(row.value_size() == expected.second.value.size());
    RC_ASSERT(std::string(value.bytes()) == expected.second.value);
    RC_ASSERT(value.intact());
  }

  Model model_;
};

std::string key_of(uint64_t number) { return "task/" + std::to_string(number); }

Table ledger(size_t rows, size_t value_bytes) {
  Table table;
  const Value value = Value::copy_of(std::string(value_bytes, 'v'));
  for (size_t row = 0; row < rows; ++row)
    table.store(key_of(row), make_version({1}, row + 1), value);
  return table;
}

TEST(Table, IsFreedAFewThousandRowsAtATime) {
  Table table;
  for (int key = 0; key < 100'000; ++key) table.store(std::to_string(key), 1, Value::copy_of("v"));
  for (size_t before = table.size(); before > 0; before = table.size()) {
    const bool has_more = table.free_some();
    EXPECT_EQ(has_more, table.size() > 0);
    ASSERT_LT(table.size(), before);
    EXPECT_LT(before - table.size(), 10'000);
  }
  EXPECT_EQ(table.memory_bytes(), 0);
}

TEST(Table, ErasesListsInAnyOrderWithAbsentAndRepeatedKeys) {
  constexpr size_t kRows = 20'000;
  std::minstd_rand random;
  Twin twin;
  for (size_t row = 0; row < kRows; ++row) {
    twin.store(key_of(row), row + 1, std::string(row % 97 == 0 ? 5000 : row % 50, 'v'));
  }
  for (size_t round = 0; twin.table.size() > 0; ++round) {
    std::vector<std::string> keys{"absent"};
    twin.table.walk(0, [&](uint64_t /*position*/, const Row& row) {
      if (random() % 4 <= round % 4) keys.emplace_back(row.key());
      return keys.size() < 3000;
    });
    keys.push_back(keys.back());
    if (round % 3 == 2) std::ranges::shuffle(keys, random);
    twin.erase_all(keys);
    twin.check_all();
    for (size_t row = 0; row < kRows; row += 7) twin.check_key(key_of(row));
  }
  EXPECT_EQ(twin.table.memory_bytes(), 0);
}

TEST(Table, AgreesWithAMapAsItGrowsAndShrinks) {
  EXPECT_TRUE(rc::check([] {
    std::mt19937_64 random(
        *rc::gen::noShrink(rc::gen::resize(100, rc::gen::arbitrary<uint64_t>())));
    const size_t keys = *rc::gen::element<size_t>(3, 200, 5000);
    const size_t longest = *rc::gen::element<size_t>(1, 8, 300, 2100, 20000);
    const size_t padding = *rc::gen::element<size_t>(0, 0, 120, 1000);
    Twin twin;
    for (const unsigned store_percent : {90U, 50U, 3U}) {
      for (size_t step = 0; step < 2 * keys; ++step) {
        const std::string key = std::string(padding, 'k') + key_of(random() % keys);
        if (random() % 100 < store_percent) {
          const size_t size = random() % 500 == 0 ? kLargeValueBytes : random() % longest;
          twin.store(key, random() >> (random() % 64), std::string(size, static_cast<char>(step)));
        } else {
          twin.erase(key);
        }
        twin.check_key(key);
        if (step % 16 == 0) twin.check_walk(position_of(key) + random() % 2, 3);
      }
      twin.check_all();
    }
  }));
}

TEST(Table, AgreesWithAMapWhenKeysShareTheirPositions) {
  ASSERT_EQ(position_of(colliding_key(1)), position_of(colliding_key(2)));
  std::mt19937_64 random(1);
  for (const size_t longest : {8, 2100, 5000}) {
    Twin twin;
    for (const unsigned store_percent : {95U, 50U, 2U, 2U, 90U}) {
      for (size_t step = 0; step < 30'000; ++step) {
        const uint64_t number = random() % 15'000;
        const std::string key =
            number % 5 == 0 ? key_of(number) : colliding_key(number, number % 2);
        if (random() % 100 < store_percent) {
          twin.store(key, step, std::string(random() % longest, static_cast<char>(step)));
        } else {
          twin.erase(key);
        }
        twin.check_key(key);
      }
      twin.check_all();
    }
  }
}

TEST(Table, KeysOfOnePositionAreWalkedFromAnyOfThemAndGiveTheirMemoryBack) {
  Table table;
  std::vector<std::string> keys;
  for (uint64_t number = 0; number < 100'000; ++number) {
    table.store(keys.emplace_back(colliding_key(number)), 1, {});
  }
  EXPECT_LE(table.memory_bytes(), table.data_bytes() + 21 * keys.size());
  std::ranges::sort(keys);
  for (size_t index = 0; index < keys.size(); index += 97) {
    size_t next = index;
    table.walk(Cursor::at(keys[index]), [&](uint64_t, const Row& row) {
      EXPECT_EQ(row.key(), keys[next]);
      return ++next < index + 100;
    });
    ASSERT_EQ(next, std::min(index + 100, keys.size()));
  }
  for (size_t index = 100; index < keys.size(); ++index) ASSERT_TRUE(table.erase(keys[index]));
  EXPECT_LE(table.memory_bytes(), 2 * table.data_bytes());
}

TEST(Table, LedgerRowsCostAtMost21BytesBeyondKeyAndValue) {
  for (const size_t rows : {2'500, 20'000, 200'000}) {
    const Table table = ledger(rows, 128);
    EXPECT_LE(table.memory_bytes() - table.data_bytes(), 21 * rows) << rows << " rows";
  }
}

TEST(Table, TinyTablesCostAlmostNothing) {
  EXPECT_EQ(Table().memory_bytes(), 0);
  EXPECT_LE(ledger(1, 8).memory_bytes(), 400);
}

TEST(Table, ErasingInAnyOrderGivesMemoryBack) {
  for (const bool by_position : {false, true}) {
    Table table = ledger(50'000, 128);
    std::vector<std::string> keys;
    table.walk(0, [&](uint64_t, const Row& row) { return !keys.emplace_back(row.key()).empty(); });
    if (!by_position) std::ranges::sort(keys);
    for (size_t index = 100; index < keys.size(); ++index) ASSERT_TRUE(table.erase(keys[index]));
    EXPECT_LE(table.memory_bytes(), 2 * table.data_bytes());
    for (size_t index = 0; index < 100; ++index) ASSERT_TRUE(table.erase(keys[index]));
    EXPECT_EQ(table.memory_bytes(), 0);
  }
}

TEST(Table, MemoryStaysFlatUnderOverwritesOfChangingSize) {
  constexpr size_t kRows = 10'000;
  Table table = ledger(kRows, 128);
  std::minstd_rand random(1);
  for (size_t step = 1; step <= 50 * kRows; ++step) {
    table.store(key_of(random() % kRows), step, Value::copy_of(std::string(random() % 256, 'v')));
    ASSERT_LE(table.memory_bytes(), table.data_bytes() + 40 * kRows);
  }
}

TEST(Table, SharesLargeAndHollowValues) {
  Table table;
  const Value block = Value::copy_of(std::string(kLargeValueBytes, 'b'));
  table.store("block", 1, block);
  table.store("hollow", 2, Value::hollow("head", size_t{8} << 20));
  EXPECT_EQ(table.find("block")->value().bytes().data(), block.bytes().data());
  EXPECT_EQ(table.find("hollow")->value().bytes(), "head");
  EXPECT_EQ(table.find("hollow")->value_size(), size_t{8} << 20);
  EXPECT_GT(table.memory_bytes(), size_t{8} << 20);
}

TEST(Table, TakesLittleMoreMemoryThanItCountsWhenErasedValuesLeaveGapsThatNoneFit) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer's own memory is resident too";
#endif
  const auto resident_bytes = [] {
    BlockPool::shared(BlockPool::Use::kDense).release_spare();
    size_t pages = 0;
    size_t of_files = 0;  // The program's code, of which each run maps a different amount.
    std::ifstream("/proc/self/statm") >> pages >> pages >> of_files;
    return (pages - of_files) * BlockPool::page_bytes();
  };
  constexpr size_t kBudget = size_t{64} << 20;
  for (const size_t first_size : {size_t{2100}, 4 * BlockPool::page_bytes()}) {
    const size_t before = resident_bytes();
    Table table;
    std::minstd_rand random(1);
    size_t rows = 0;
    for (size_t size = first_size; size < 10 * first_size; size = 3 * size + 100) {
      for (size_t row = 0; row < rows; ++row) {
        if (random() % 10 < 6) table.erase(key_of(row));
      }
      for (; table.memory_bytes() < kBudget; ++rows) {
        table.store(key_of(rows), 1, Value::copy_of(std::string(size, static_cast<char>(rows))));
      }
    }
    EXPECT_LE(resident_bytes(), before + kBudget + kBudget / 8 - (size_t{1600} << 10))
        << first_size;
    table.walk(0, [](uint64_t, const Row& row) {
      EXPECT_TRUE(row.value().intact()) << row.key();
      return true;
    });
  }
}

TEST(Table, AcceptsAKeyThatPointsIntoItself) {
  Table table = ledger(3'000, 8);
  const Value longer = Value::copy_of(std::string(900, 'l'));
  for (size_t row = 0; row < 3'000; ++row) table.store(table.find(key_of(row))->key(), 7, longer);
  EXPECT_EQ(table.size(), 3'000);
  for (size_t row = 0; row < 3'000; ++row) {
    ASSERT_EQ(table.find(key_of(row))->version(), 7);
    ASSERT_TRUE(table.erase(table.find(key_of(row))->key()));
  }
}

TEST(Table, KeepsAWrongChecksumSoThatReadersSeeTheDamage) {
  Value damaged = Value::copy_of("abc");
  damaged.writable()[0] = 'x';
  Table table;
  table.store("key", 1, damaged);
  EXPECT_FALSE(table.find("key")->value().intact());
}

TEST(Table, ItIndexesChunksAndListsOfUploads) {
  const std::string chunk = std::string("a").append(kChunkMark).append("1f/0");
  const std::string list = guard_of("a");
  Table table;
  const auto indexed = [&] {
    std::vector<std::string> keys;
    table.walk_upload_keys([&](const std::string& key) { keys.push_back(key); });
    return keys;
  };
  for (const std::string& key : {std::string("a"), chunk, list, chunk}) table.store(key, 1, {});
  EXPECT_EQ(indexed(), (std::vector{chunk, list}));
  table.erase(chunk);
  EXPECT_EQ(indexed(), std::vector{list});
  table.erase_all(std::vector<std::string_view>{list});
  EXPECT_TRUE(indexed().empty());
}

}  // namespace
}  // namespace holdfast::core
