// Times a snapshot and a restore, and checks every restored value.
//
//   holdfast run --nodes 8 -- snapshot_bench PATH KEYS VALUE_BYTES
//   HOLDFAST_RESTORE=PATH holdfast run --nodes 5 -- snapshot_bench PATH KEYS VALUE_BYTES

#include <chrono>
#include <cstdlib>
#include <iostream>

#include "holdfast/store.h"

namespace {

using Clock = std::chrono::steady_clock;
using Pairs = std::vector<std::pair<std::string, std::string>>;

double seconds_since(Clock::time_point start) {
  return holdfast::Seconds(Clock::now() - start).count();
}

// Hands over this rank's share of the rows, a batch at a time.
template <class Use>
void for_my_rows(const holdfast::Store& store, size_t keys, size_t value_bytes, const Use& use) {
  Pairs batch;
  for (size_t row = store.rank(); row < keys; row += store.size()) {
    batch.emplace_back("task/" + std::to_string(row), std::to_string(row))
        .second.resize(value_bytes, 'v');
    if (batch.size() * (value_bytes + 1024) >= size_t{1} << 20) use(std::exchange(batch, {}));
  }
  use(batch);
}

void save(holdfast::Store& store, const std::string& path, size_t keys, size_t value_bytes) {
  for_my_rows(store, keys, value_bytes, [&](const Pairs& batch) {
    for (const holdfast::Result& result : store.put_many(batch)) result.check();
  });
  const holdfast::Result filled = store.add("filled");
  filled.check();
  if (filled.number() != store.size()) return;
  const Clock::time_point start = Clock::now();
  store.snapshot(path)->wait().check();
  std::cout << "snapshot: " << seconds_since(start) << " s\n";
}

void verify(holdfast::Store& store, size_t keys, size_t value_bytes) {
  for_my_rows(store, keys, value_bytes, [&](const Pairs& batch) {
    std::vector<std::string_view> names;
    for (const auto& [key, value] : batch) names.emplace_back(key);
    const std::vector<holdfast::Result> results = store.get_many(names);
    for (size_t index = 0; index < batch.size(); ++index) {
      results[index].check();
      if (results[index].value() != batch[index].second) throw std::runtime_error("a wrong value");
    }
  });
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("usage: snapshot_bench PATH KEYS VALUE_BYTES");
  const size_t keys = std::stoul(argv[2]);
  const size_t value_bytes = std::stoul(argv[3]);
  const bool restoring = std::getenv("HOLDFAST_RESTORE") != nullptr;  // NOLINT(*-mt-unsafe)
  const Clock::time_point start = Clock::now();
  holdfast::Store store = *holdfast::Store::open();
  if (restoring) {
    if (store.rank() == 0) std::cout << "open with restore: " << seconds_since(start) << " s\n";
    verify(store, keys, value_bytes);
  } else {
    save(store, argv[1], keys, value_bytes);
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
