// What an index of a range's keys costs a write, and what it saves a scan.
//
//   key_index_bench [KEYS]
#include <absl/container/btree_set.h>
#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <ctime>
#include <random>

#include "protocol/storage/key_index.h"
#include "protocol/storage/table_scan.h"

namespace holdfast::core {
namespace {

using Keys = std::vector<std::string>;

double nanoseconds_of(absl::FunctionRef<void()> work) {
  const std::clock_t began = std::clock();
  work();
  return static_cast<double>(std::clock() - began) * 1e9 / CLOCKS_PER_SEC;
}

double for_each_of(const Keys& keys, absl::FunctionRef<void(const std::string&)> work) {
  return nanoseconds_of([&] { std::ranges::for_each(keys, work); }) /
         static_cast<double>(keys.size());
}

template <class Add>
void time_set(std::string_view name, const Keys& keys, Add add) {
  const size_t before = mallinfo2().uordblks;
  const double time = for_each_of(keys, add);
  fmt::print("  {:<20} add {:5.0f} ns, {:5.1f} bytes\n", name, time,
             static_cast<double>(mallinfo2().uordblks - before) / static_cast<double>(keys.size()));
}

void time_table(const Keys& keys, bool has_index) {
  const Value value = Value::copy_of(std::string(128, 'v'));
  Table table;
  for (int each = 0; each < 10; ++each) table.store(fmt::format("few/{}", each), 1, value);
  if (has_index) table.extend_index(SIZE_MAX);
  const auto store = [&](const std::string& key) { table.store(key, 1, value); };
  const double add = for_each_of(keys, store);
  const double overwrite = for_each_of(keys, store);
  const double scan = nanoseconds_of(
      [&] { TableScan(table, "few/", {}).read(SIZE_MAX, [](auto, auto) { return true; }); });
  const size_t bytes = table.memory_bytes() / keys.size();
  const size_t index_bytes = table.index_size().bytes / keys.size();
  const double erase = for_each_of(keys, [&](const std::string& key) { table.erase(key); });
  fmt::print(
      "  {:<20} add {:5.0f} ns, {} + {} bytes, overwrite {:4.0f} ns, erase {:4.0f} ns, "
      "list 10 {:.0f} us\n",
      has_index ? "table with index" : "table", add, bytes, index_bytes, overwrite, erase,
      scan / 1e3);
}

void measure(std::string_view name, size_t count, absl::FunctionRef<std::string(size_t)> key_of) {
  Keys keys;
  for (size_t number = 0; number < count; ++number) keys.push_back(key_of(number));
  fmt::print("{}, such as {}\n", name, keys.back());
  absl::btree_set<std::string> tree;
  time_set("absl::btree_set", keys, [&](const std::string& key) { tree.insert(key); });
  KeyIndex index;
  time_set("KeyIndex", keys, [&](const std::string& key) { index.add(key); });
  time_table(keys, false);
  time_table(keys, true);
}

}  // namespace
}  // namespace holdfast::core

int main(int count, char** arguments) {
  using holdfast::core::measure;
  const size_t keys = count > 1 ? std::strtoul(arguments[1], nullptr, 10) : 100'000;
  std::mt19937_64 random(keys);
  // A range has one in so many of a job's keys.
  constexpr size_t kRanges = 64;
  measure("In order", keys, [&](size_t number) {
    const size_t chunk = number * kRanges + random() % kRanges;
    return fmt::format("run/temperature/c/{}/{}", chunk / 1000, chunk % 1000);
  });
  measure("Shuffled", keys,
          [&](size_t) { return fmt::format("task/{:08}", random() % (keys * kRanges)); });
  measure("Random", keys,
          [&](size_t) { return fmt::format("{:016x}{:016x}", random(), random()); });
}
