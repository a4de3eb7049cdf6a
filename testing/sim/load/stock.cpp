#include "testing/sim/load/stock.h"

#include <fmt/format.h>

#include "protocol/coding/keeper.h"
#include "protocol/coding/policy.h"
#include "protocol/storage/table.h"

namespace holdfast::sim {
namespace {

constexpr double kSmallestBlock = 64 << 10;
constexpr double kLargestBlock = 8 << 20;
constexpr size_t kLedgerValueBytes = 32;
constexpr std::string_view kStockBlockPrefix = "block/";

}  // namespace

Stock::Stock(Cluster& cluster, uint64_t block_bytes, uint64_t ledger_entries, uint64_t seed)
    : cluster_(cluster), version_sums_(cluster.layout().size()) {
  Dice dice(seed);
  while (bytes_ < block_bytes) {
    const double size = kSmallestBlock * std::pow(kLargestBlock / kSmallestBlock, dice.fraction());
    bytes_ += block_sizes_.emplace_back(static_cast<uint32_t>(size));
  }
  keys_ = blocks() + ledger_entries;
  bytes_ += ledger_entries * kLedgerValueBytes;
  std::vector<std::vector<uint64_t>> numbers(cluster.layout().size());
  for (uint64_t number = 1; number <= keys_; ++number) {
    numbers[cluster.layout().range_of(key_of(number)).value].push_back(number);
  }

  for (RangeId range; range.value < numbers.size(); range = range.next()) {
    const std::optional<CodeChoice> choice = code_in(cluster.view(), range);
    for (const uint64_t number : numbers[range.value]) {
      Call put = put_of(number);
      if (choice && put.value.is_block()) put.value = scatter(range, *choice, number, put.value);
      version_sums_[range.value] += make_version(kGeneration, number);
      store(cluster, put.key, number, put.value);
    }
  }
}

std::string Stock::key_of(uint64_t number) const {
  return fmt::format("{}{}", number <= blocks() ? kStockBlockPrefix : "task/", number);
}

// 4 TB have 50 million fragments. To save memory, coded blocks of the same size in KiB have the
// same bytes, and share their fragments.
Call Stock::put_of(uint64_t number) const {
  Call put{.op = Op::kPut, .key = key_of(number)};
  if (number > blocks()) {
    put.value = Value::copy_of(std::string(kLedgerValueBytes, 'x'));
    return put;
  }
  const uint32_t size = block_sizes_[number - 1];
  const bool is_coded = cluster_.view().codes_blocks() && size > kMostLoggedBytes;
  put.value = Value::hollow(is_coded ? std::to_string(size >> 10) : put.key, size);
  return put;
}

Value Stock::scatter(RangeId range, const CodeChoice& choice, uint64_t number, const Value& block) {
  constexpr uint64_t kFirstSerial = uint64_t{1} << 40;  // Beyond any that a primary draws.
  const View& view = cluster_.view();
  std::vector<Value>& rows =
      fragments_[{choice.code, fragment_size(block.size(), choice.code.data), block.checksum()}];
  if (rows.empty()) rows = FragmentEncoder(block, choice.code).finish();
  Head head{.name = {view.range(range).holders.front(), kFirstSerial + number},
            .size = static_cast<uint32_t>(block.size()),
            .kept = static_cast<uint32_t>(rows.front().bytes().size()),
            .checksum = block.checksum(),
            .data_rows = choice.code.data};
  for (size_t row = 0; row < rows.size(); ++row) {
    const Rank rank = choice.keepers[(number + row) % rows.size()];
    head.rows.push_back({view.member(rank), rows[row].checksum()});
    head.sure.add(row);
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): nothing else may bypass the protocol.
    const_cast<Keeper&>(cluster_.process(rank).peer().keeper())
        .preload({.name = {head.name, static_cast<uint8_t>(row)},
                  .terms = {.range = range},
                  .bytes = rows[row]});
  }
  return value_of(head);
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
    std::optional<uint64_t> agreed;  // The first holder's sum of the versions of overwrites.
    for (const Member holder : cluster_.view().range(range).holders) {
      const Process* process = cluster_.find(holder);
      if (process == nullptr) continue;
      uint64_t sum = 0;
      uint64_t overwrites = 0;
      process->peer().table(range)->walk(0, [&](uint64_t /*position*/, const Row& row) {
        if (generation_of(row.version()) == kGeneration) {
          sum += row.version();
        } else if (row.key().starts_with(kStockBlockPrefix)) {
          overwrites += row.version();
          sum += make_version(kGeneration,
                              std::stoull(std::string(row.key().substr(kStockBlockPrefix.size()))));
        }
        return true;
      });
      if (!agreed) agreed = overwrites;
      if (sum != version_sums_[range.value] || overwrites != agreed) ++incomplete;
    }
  }
  return incomplete;
}

}  // namespace holdfast::sim
