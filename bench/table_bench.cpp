// Time and resident memory of the table, of large values and of framing. Each memory figure is
// the growth of the process, so run one benchmark a process: --benchmark_filter=NAME.

#include <absl/container/flat_hash_map.h>
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <chrono>
#include <fstream>
#include <random>

#include "base/block_pool.h"
#include "base/checksum.h"
#include "storage/table.h"
#include "wire/frame.h"
#include "wire/message.h"

namespace holdfast::core {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kLedgerValueBytes = 128;

double resident_bytes() {
  size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return static_cast<double>(pages * BlockPool::page_bytes());
}

std::string key_of(size_t number) { return fmt::format("task/{:08}", number); }

// The obvious alternative, for comparison.
class HashMap {
 public:
  void store(std::string_view key, Version version, const Value& value) {
    rows_[std::string(key)] = {version, value};
  }
  bool erase(std::string_view key) { return rows_.erase(view(key)) == 1; }
  [[nodiscard]] Value get(std::string_view key) const { return rows_.at(view(key)).second; }

 private:
  static absl::string_view view(std::string_view key) { return {key.data(), key.size()}; }
  absl::flat_hash_map<std::string, std::pair<Version, Value>> rows_;
};

class Leaves : public Table {
 public:
  [[nodiscard]] Value get(std::string_view key) const { return find(key).value().value(); }
};

// Rows dealt over tables, as keys are over ranges. Arguments: all rows, and rows in a table.
template <class Store>
struct Ledger {
  explicit Ledger(const benchmark::State& state)
      : rows(state.range(0)), tables(rows / state.range(1)) {}

  Store& table_of(size_t row) { return tables[row % tables.size()]; }

  void store(size_t row, size_t value_bytes) {
    table_of(row).store(key_of(row), make_version({1}, ++writes / tables.size()),
                        Value::copy_of(std::string_view(filler).substr(0, value_bytes)));
  }

  void fill() {
    for (size_t row = 0; row < rows; ++row) store(row, kLedgerValueBytes);
  }

  [[nodiscard]] double overhead_bytes() const {
    const auto data = static_cast<double>(key_of(0).size() + kLedgerValueBytes);
    return (resident_bytes() - resident_before) / static_cast<double>(rows) - data;
  }

  double resident_before = resident_bytes();
  size_t rows;
  std::vector<Store> tables;
  size_t writes = 0;
  std::string filler = std::string(2 * kLedgerValueBytes, 'v');
  std::mt19937_64 random;
};

template <class Store>
void fill(benchmark::State& state) {
  Ledger<Store> ledger(state);
  Clock::duration slowest{};
  size_t row = 0;
  for (auto _ : state) {
    for (Clock::time_point last = Clock::now(); row < ledger.rows; ++row) {
      ledger.store(row, kLedgerValueBytes);
      if (row % 16 != 0) continue;
      const Clock::time_point before = std::exchange(last, Clock::now());
      slowest = std::max(slowest, last - before);
    }
  }
  state.SetItemsProcessed(static_cast<int64_t>(ledger.rows));
  state.counters["slowest_ms"] = std::chrono::duration<double, std::milli>(slowest).count();
  state.counters["overhead_B"] = ledger.overhead_bytes();
}

// Erases 99 rows in 100.
template <class Store>
void erase(benchmark::State& state) {
  Ledger<Store> ledger(state);
  ledger.fill();
  const double full = resident_bytes() - ledger.resident_before;
  size_t row = 0;
  for (auto _ : state) {
    ledger.table_of(row).erase(key_of(row));
    ++row;
  }
  state.counters["kept_%"] = 100 * (resident_bytes() - ledger.resident_before) / full;
}

template <class Store>
void get(benchmark::State& state) {
  Ledger<Store> ledger(state);
  ledger.fill();
  for (auto _ : state) {
    const size_t row = ledger.random() % ledger.rows;
    benchmark::DoNotOptimize(ledger.table_of(row).get(key_of(row)));
  }
}

// The sizes change, around the same mean.
template <class Store>
void overwrite(benchmark::State& state) {
  Ledger<Store> ledger(state);
  ledger.fill();
  for (auto _ : state) {
    const size_t row = ledger.random() % ledger.rows;
    ledger.store(row, kLedgerValueBytes / 2 + ledger.random() % (kLedgerValueBytes + 1));
  }
  state.counters["overhead_B"] = ledger.overhead_bytes();
}

void walk(benchmark::State& state) {
  Ledger<Leaves> ledger(state);
  ledger.fill();
  for (auto _ : state) {
    ledger.tables[0].walk(0, [](uint64_t, const Row& row) { return row.version() != UINT64_MAX; });
  }
  state.SetItemsProcessed(state.iterations() * state.range(1));
}

// Fills 256 MiB with values of the first size, and for each further size erases a random 60% and
// fills again. The counters are shares of those 256 MiB.
void refill(benchmark::State& state) {
  constexpr size_t kBudget = size_t{256} << 20;
  const double before = resident_bytes();
  Table table;
  std::mt19937_64 random;
  size_t rows = 0;
  for (auto _ : state) {
    for (const int64_t size : {state.range(0), state.range(1), state.range(2)}) {
      for (size_t row = 0; row < rows; ++row) {
        if (random() % 10 < 6) table.erase(key_of(row));
      }
      const std::string bytes(size, 'v');
      while (table.memory_bytes() < kBudget) table.store(key_of(rows++), 1, Value::copy_of(bytes));
    }
  }
  release_idle_memory();
  release_idle_memory();
  state.counters["resident_%"] = 100 * (resident_bytes() - before) / kBudget;
  state.counters["data_%"] = 100.0 * static_cast<double>(table.data_bytes()) / kBudget;
}

// Gets or overwrites in 256 MiB of values. Arguments: the least and the largest size.
template <bool kWrites>
void midsized(benchmark::State& state) {
  const std::string source(state.range(1), 'v');
  std::mt19937_64 random;
  std::uniform_int_distribution<size_t> sizes(state.range(0), state.range(1));
  Leaves table;
  const auto store = [&](size_t row) {
    table.store(key_of(row), 1, Value::copy_of(std::string_view(source).substr(0, sizes(random))));
  };
  const size_t rows = (size_t{512} << 20) / (state.range(0) + state.range(1));
  const Clock::time_point began = Clock::now();
  for (size_t row = 0; row < rows; ++row) store(row);
  state.counters["insert_ns"] =
      static_cast<double>((Clock::now() - began).count()) / static_cast<double>(rows);
  FrameWriter writer;
  for (auto _ : state) {
    if constexpr (kWrites) {
      store(random() % rows);
    } else {
      writer.push(table.get(key_of(random() % rows)));
      writer.consume(writer.queued_bytes());
    }
  }
}

// What a large value would be if it came from malloc.
class HeapBlock {
 public:
  static HeapBlock copy_of(std::string_view bytes) {
    HeapBlock block;
    block.bytes_ = std::make_unique<std::string>(bytes);
    benchmark::DoNotOptimize(checksum_of(*block.bytes_));
    return block;
  }
  [[nodiscard]] size_t size() const { return bytes_ ? bytes_->size() : 0; }

 private:
  std::unique_ptr<std::string> bytes_;
};

// Fills 1 GiB with blocks of sizes between the first two arguments, replaces them for as many
// passes as the third says, and then frees three in four.
template <class Block>
void blocks(benchmark::State& state) {
  const std::string source(state.range(1), 'b');
  std::mt19937_64 random;
  std::uniform_int_distribution<size_t> sizes(state.range(0), state.range(1));
  std::vector<Block> held((size_t{2} << 30) / (state.range(0) + state.range(1)));
  const double before = resident_bytes();
  const auto percent_over = [&] {
    double data = 0;
    for (const Block& block : held) data += static_cast<double>(block.size());
    return 100 * ((resident_bytes() - before) / data - 1);
  };
  const auto idle = [] {
    release_idle_memory();
    release_idle_memory();
  };
  size_t bytes = 0;
  for (auto _ : state) {
    for (size_t step = 0; step < held.size() * (1 + state.range(2)); ++step) {
      Block& block = held[step < held.size() ? step : random() % held.size()];
      block = Block::copy_of(std::string_view(source).substr(0, sizes(random)));
      bytes += block.size();
    }
  }
  state.SetBytesProcessed(static_cast<int64_t>(bytes));
  state.counters["busy_%over"] = percent_over();
  idle();
  state.counters["idle_%over"] = percent_over();
  for (size_t index = 0; index < held.size(); ++index) {
    if (index % 4 != 0) held[index] = Block();
  }
  idle();
  state.counters["thinned_%over"] = percent_over();
}

void frame_round_trip(benchmark::State& state) {
  const Request request{
      .op = Op::kPut, .key = key_of(1), .value = Value::copy_of(std::string(state.range(0), 'v'))};
  const Envelope envelope{{1}, request};
  FrameWriter writer;
  FrameReader<Envelope> reader;
  for (auto _ : state) {
    writer.push(envelope);
    for (iovec piece{}; writer.gather({&piece, 1}) > 0; writer.consume(piece.iov_len)) {
      const std::span bytes(static_cast<const char*>(piece.iov_base), piece.iov_len);
      if (!reader.received(bytes, [](Envelope&&) {})) state.SkipWithError("a frame was refused");
    }
  }
}

void ledger_shapes(benchmark::internal::Benchmark* bench) {
  for (const int64_t rows_in_table : {2'500, 40'000, 600'000, 40'000'000}) {
    bench->Args({40'000'000, rows_in_table});
  }
  bench->Iterations(1)->Unit(benchmark::kSecond);
}

void warm_shapes(benchmark::internal::Benchmark* bench) {
  bench->Args({12'500, 2'500})->Args({2'400'000, 600'000})->Iterations(10'000'000);
}

void refill_shapes(benchmark::internal::Benchmark* bench) {
  for (const int64_t size : {2'100, 8'300, 16'500, 33'000}) bench->Args({size, 3 * size, 9 * size});
  bench->Iterations(1)->Unit(benchmark::kMillisecond);
}

void block_shapes(benchmark::internal::Benchmark* bench) {
  for (const int64_t passes : {0, 10}) {
    bench->Args({65'600, 65'600, passes})->Args({8 << 20, 8 << 20, passes});
    bench->Args({64 << 10, 8 << 20, passes})->Args({2'100, 32'000, passes});
  }
  bench->Iterations(1)->Unit(benchmark::kMillisecond);
}

BENCHMARK(fill<Leaves>)->Apply(ledger_shapes);
BENCHMARK(fill<HashMap>)->Apply(ledger_shapes);
BENCHMARK(erase<Leaves>)->Args({2'400'000, 600'000})->Iterations(2'376'000);
BENCHMARK(erase<HashMap>)->Args({2'400'000, 600'000})->Iterations(2'376'000);
BENCHMARK(get<Leaves>)->Apply(warm_shapes);
BENCHMARK(get<HashMap>)->Apply(warm_shapes);
BENCHMARK(overwrite<Leaves>)->Apply(warm_shapes);
BENCHMARK(overwrite<HashMap>)->Apply(warm_shapes);
BENCHMARK(walk)->Args({600'000, 600'000});
BENCHMARK(refill)->Apply(refill_shapes);
BENCHMARK(midsized<false>)->Args({4'000, 4'000})->Args({16'000, 16'000})->Args({2'100, 32'000});
BENCHMARK(midsized<true>)->Args({4'000, 4'000})->Args({16'000, 16'000})->Args({2'100, 32'000});
BENCHMARK(blocks<Value>)->Apply(block_shapes);
BENCHMARK(blocks<HeapBlock>)->Apply(block_shapes);
BENCHMARK(frame_round_trip)->Arg(kLedgerValueBytes)->Arg(1 << 20);

}  // namespace
}  // namespace holdfast::core

BENCHMARK_MAIN();
