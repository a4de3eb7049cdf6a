#include "sim/load/stock.h"

#include <fmt/format.h>

#include "storage/table.h"

namespace holdfast::sim {
namespace {

constexpr double kSmallestBlock = 64 << 10;
constexpr double kLargestBlock = 8 << 20;
constexpr size_t kLedgerValueBytes = 32;

struct Lot {
  uint64_t number;
  uint32_t bytes;
};

std::string key_of(const Lot& lot) {
  return fmt::format("{}/{}", lot.bytes == kLedgerValueBytes ? "task" : "block", lot.number);
}

}  // namespace

Stock::Stock(Cluster& cluster, uint64_t block_bytes, uint64_t ledger_entries, uint64_t seed)
    : cluster_(cluster), version_sums_(cluster.layout().size()) {
  Dice dice(seed);
  std::vector<std::vector<Lot>> lots(cluster.layout().size());
  const auto add = [&](double bytes) {
    const Lot lot{++keys_, static_cast<uint32_t>(bytes)};
    lots[cluster.layout().range_of(key_of(lot)).value].push_back(lot);
    bytes_ += lot.bytes;
  };
  while (bytes_ < block_bytes) {
    add(kSmallestBlock * std::pow(kLargestBlock / kSmallestBlock, dice.fraction()));
  }
  for (uint64_t entry = 0; entry < ledger_entries; ++entry) add(kLedgerValueBytes);

  const Value ledger_value = Value::copy_of(std::string(kLedgerValueBytes, 'x'));
  for (RangeId range; range.value < lots.size(); range = range.next()) {
    for (const Lot& lot : lots[range.value]) {
      const std::string key = key_of(lot);
      const Value value =
          lot.bytes == kLedgerValueBytes ? ledger_value : Value::hollow(key, lot.bytes);
      version_sums_[range.value] += make_version(kGeneration, lot.number);
      store(cluster, key, lot.number, value);
    }
  }
}

void Stock::store(Cluster& cluster, const std::string& key, uint64_t number, const Value& value) {
  const RangeId range = cluster.layout().range_of(key);
  for (const Member holder : cluster.view().range(range).holders) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): nothing else may bypass the log.
    auto* table = const_cast<Table*>(cluster.find(holder)->peer().table(range));
    table->store(key, make_version(kGeneration, number), value);
  }
}

uint64_t Stock::incomplete_copies() const {
  uint64_t incomplete = 0;
  for (RangeId range; range.value < version_sums_.size(); range = range.next()) {
    for (const Member holder : cluster_.view().range(range).holders) {
      const Process* process = cluster_.find(holder);
      if (process == nullptr) continue;
      uint64_t sum = 0;
      process->peer().table(range)->walk(0, [&](uint64_t /*position*/, const Row& row) {
        if (generation_of(row.version()) == kGeneration) sum += row.version();
        return true;
      });
      if (sum != version_sums_[range.value]) ++incomplete;
    }
  }
  return incomplete;
}

}  // namespace holdfast::sim
