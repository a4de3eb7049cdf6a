#include "protocol/storage/table.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <atomic>

#include <set>
#include <string>

#include "base/upload_keys.h"
#include "protocol/storage/key_index.h"
#include "protocol/storage/leaf.h"
#include "protocol/storage/row_count.h"

namespace holdfast::core {
namespace {

// Only keys that collide get this deep. Such a leaf is cut at its middle row, not by another bit.
constexpr int kMaxDepth = 32;
// Well under full, so that a leaf does not split and merge in turn.
constexpr size_t kMergePercent = 60;
// While the pool is fragmented, a table may move so many bytes of values for each that it stores or
// erases. It is then through with them all before it has grown much.
constexpr int64_t kSweepFactor = 8;
constexpr int64_t kLongestSweepBytes = int64_t{4} << 20;
constexpr size_t kRowsFreedAtOnce = 2048;
constexpr size_t kIndexEntryBytes = 96;  // Beside its key.

// The last of the bits that a leaf's positions share. It tells the leaf from its sibling.
constexpr uint64_t sibling_bit(int depth) { return uint64_t{1} << (64 - depth); }

std::atomic<uint64_t> touched_rows;

// With no locked instruction, which every call would pay for.
void touch_rows(uint64_t count) {
  touched_rows.store(rows_touched() + count, std::memory_order_relaxed);
}

}  // namespace

uint64_t rows_touched() { return touched_rows.load(std::memory_order_relaxed); }

// Nearly every comparison is of two numbers, and then a node is quicker to read than to bisect.
struct CursorOrder {
  using absl_btree_prefer_linear_node_search = std::true_type;
  bool operator()(const Cursor& left, const Cursor& right) const { return left < right; }
};

struct Table::State {
  // By where they begin. A tree, because the flat directory of extendible hashing would stall the
  // rank each time it doubled. A cursor's key points into its leaf.
  using Leaves = absl::btree_map<Cursor, std::unique_ptr<Leaf>, CursorOrder>;

  struct Ordered {
    KeyIndex keys;
    // Rows from here on may be missing from it.
    uint64_t position = 0;
    std::string key;
    bool is_whole = false;
  };

  Leaves leaves;
  std::unique_ptr<Ordered> ordered;
  std::set<std::string, std::less<>> upload_keys;
  std::unique_ptr<HeadIndex> heads;  // Null until there is one.
  bool has_had_block = false;
  size_t size = 0;
  size_t data_bytes = 0;
  size_t memory_bytes = sizeof(State);
  uint64_t swept_position = 0;
  uint32_t swept_values = 0;  // Of the leaf there.
  int32_t sweep_allowance = 0;

  State() { adopt(0, std::make_unique<Leaf>(0, "")); }

  Leaves::iterator leaf_of(Cursor cursor) { return std::prev(leaves.upper_bound(cursor)); }

  void count(const Leaf& leaf) {
    size += leaf.size();
    data_bytes += leaf.data_bytes();
    memory_bytes += leaf.memory_bytes();
  }

  void discount(const Leaf& leaf) {
    size -= leaf.size();
    data_bytes -= leaf.data_bytes();
    memory_bytes -= leaf.memory_bytes();
  }

  void index(std::string_view key) {
    if (is_upload_key(key) && upload_keys.emplace(key).second) {
      memory_bytes += kIndexEntryBytes + key.size();
    }
  }

  void unindex_head(std::string_view key) {
    if (!heads || heads->empty()) return;
    const Cursor at{position_of(key), key};
    const std::optional<Row> row = leaf_of(at)->second->find(at.position, key);
    if (row && row->is_head()) heads->remove(key, row->version(), row->value());
  }

  void unindex(std::string_view key) {
    unindex_head(key);
    if (ordered) ordered->keys.remove(key);
    if (upload_keys.empty() || !is_upload_key(key)) return;
    if (const auto found = upload_keys.find(key); found != upload_keys.end()) {
      memory_bytes -= kIndexEntryBytes + key.size();
      upload_keys.erase(found);
    }
  }

  template <class Change>
  bool change(Leaf& leaf, Change apply) {
    discount(leaf);
    const absl::Cleanup recount = [&] { count(leaf); };
    return apply();
  }

  Leaves::iterator adopt(uint64_t position, std::unique_ptr<Leaf> leaf) {
    count(*leaf);
    const Cursor first{position, leaf->first_key()};
    return leaves.emplace(first, std::move(leaf)).first;
  }

  Leaves::iterator remove(Leaves::iterator leaf) {
    discount(*leaf->second);
    return leaves.erase(leaf);
  }

  // What a table counts and answers does not depend on this, so a simulated run still replays.
  void defragment(size_t changed_bytes) {
    if (!BlockPool::shared(BlockPool::Use::kDense).is_fragmented()) return;
    int64_t allowance = std::min(
        sweep_allowance + kSweepFactor * static_cast<int64_t>(changed_bytes), kLongestSweepBytes);
    while (allowance > 0) {
      auto leaf = leaf_of({swept_position});
      const std::optional<size_t> moved = leaf->second->defragment(swept_values++);
      allowance -= static_cast<int64_t>(std::max(moved.value_or(0), BlockPool::kLeastBlockBytes));
      if (moved) continue;
      while (leaf != leaves.end() && leaf->first.position <= swept_position) ++leaf;
      swept_position = leaf != leaves.end() ? leaf->first.position : 0;
      swept_values = 0;
    }
    sweep_allowance = static_cast<int32_t>(allowance);
  }

  void after_erasing(Leaves::iterator leaf, size_t bytes_before) {
    defragment(bytes_before - data_bytes);
    if (size == 0 || leaf->second->fill_percent() > kMergePercent / 2) return;
    while (leaf != leaves.end()) leaf = merge(leaf);
  }

  void split(Leaves::iterator found) {
    const Cursor first = found->first;
    const Leaf& leaf = *found->second;
    const int depth = std::min(leaf.depth() + 1, kMaxDepth);
    const Cursor middle =
        leaf.depth() == kMaxDepth ? leaf.middle() : Cursor{first.position | sibling_bit(depth)};
    auto low = std::make_unique<Leaf>(depth, first.key);
    auto high = std::make_unique<Leaf>(depth, middle.key);
    leaf.walk(first, [&](uint64_t position, const Row& row) {
      Leaf& half = Cursor{position, row.key()} < middle ? *low : *high;
      if (half.size() == 0) half.reserve(leaf.size() / 2, leaf.record_bytes() / 3);
      half.append(position, row);
      return true;
    });
    remove(found);
    adopt(first.position, std::move(low));
    adopt(middle.position, std::move(high));
  }

  // Whether the leaf has the same first bits as the one before it.
  [[nodiscard]] bool is_cut(Leaves::const_iterator leaf) const {
    return leaf != leaves.end() && !leaf->first.key.empty();
  }

  // Joins a leaf with its sibling or another part of the same, if together they are small.
  // Like join, it returns the new leaf, or else the end.
  Leaves::iterator merge(Leaves::iterator leaf) {
    const int depth = leaf->second->depth();
    if (depth == 0) return leaves.end();
    if (is_cut(leaf)) {
      const auto joined = join(std::prev(leaf), depth);
      if (joined != leaves.end() || !is_cut(std::next(leaf))) return joined;
    }
    if (is_cut(std::next(leaf))) return join(leaf, depth);

    const auto low = (leaf->first.position & sibling_bit(depth)) == 0 ? leaf : std::prev(leaf);
    const auto high = std::next(low);
    const bool are_whole =
        low->second->depth() == high->second->depth() && !is_cut(low) && !is_cut(std::next(high));
    return are_whole ? join(low, depth - 1) : leaves.end();
  }

  Leaves::iterator join(Leaves::iterator first, int depth) {
    const auto second = std::next(first);
    const Leaf& low = *first->second;
    const Leaf& high = *second->second;
    if (low.fill_percent() + high.fill_percent() > kMergePercent) return leaves.end();

    auto joined = std::make_unique<Leaf>(depth, low.first_key());
    joined->reserve(low.size() + high.size(), low.record_bytes() + high.record_bytes());
    const auto append = [&](uint64_t position, const Row& row) {
      joined->append(position, row);
      return true;
    };
    low.walk(first->first, append);
    high.walk(second->first, append);
    const uint64_t position = first->first.position;
    remove(remove(first));
    return adopt(position, std::move(joined));
  }
};

Table::Table() = default;
Table::Table(Table&&) noexcept = default;
Table& Table::operator=(Table&&) noexcept = default;
Table::~Table() = default;

std::optional<Row> Table::find(std::string_view key) const {
  touch_rows(1);
  if (!state_) return std::nullopt;
  const uint64_t position = position_of(key);
  return state_->leaf_of({position, key})->second->find(position, key);
}

void Table::store(std::string_view key, Version version, const Value& value) {
  touch_rows(1);
  const auto change = tally_ ? change_of(key, &value) : PrefixTally::Change{};
  if (!state_) state_ = std::make_unique<State>();
  state_->index(key);
  state_->unindex_head(key);
  if (value.is_head()) {
    if (!state_->heads) state_->heads = std::make_unique<HeadIndex>();
    state_->heads->add(key, version, value);
  }
  if (value.is_block()) state_->has_had_block = true;
  value.note_stored();
  value.sum_pieces();
  const uint64_t position = position_of(key);
  const size_t size_before = state_->size;
  std::string key_copy;
  while (true) {
    const auto found = state_->leaf_of({position, key});
    Leaf& leaf = *found->second;
    if (state_->change(leaf, [&] { return leaf.store(position, key, version, value); })) break;
    key = key_copy = std::string(key);  // It may point into the leaf.
    state_->split(found);
  }
  if (tally_) tally_->add(change);
  if (state_->ordered && state_->size > size_before) state_->ordered->keys.add(key);
  state_->defragment(key.size() + value.size());
}

bool Table::erase(std::string_view key) {
  touch_rows(1);
  if (!state_) return false;
  const auto change = tally_ ? change_of(key, nullptr) : PrefixTally::Change{};
  state_->unindex(key);
  const uint64_t position = position_of(key);
  const auto found = state_->leaf_of({position, key});
  Leaf& leaf = *found->second;
  const size_t bytes_before = state_->data_bytes;
  if (!state_->change(leaf, [&] { return leaf.erase(position, key); })) return false;
  if (tally_) tally_->add(change);
  state_->after_erasing(found, bytes_before);
  if (state_->size == 0) state_.reset();
  return true;
}

// From the last key back, so that few slots shift. Each leaf is compacted once.
void Table::erase_all(std::span<const std::string_view> keys) {
  touch_rows(keys.size());
  for (auto key = keys.rbegin(); state_ && key != keys.rend();) {
    Cursor at = Cursor::at(*key);
    const auto found = state_->leaf_of(at);
    Leaf& leaf = *found->second;
    const size_t bytes_before = state_->data_bytes;
    state_->change(leaf, [&] {
      do {
        if (tally_) tally_->add(change_of(at.key, nullptr));
        state_->unindex(at.key);
        leaf.remove(at.position, at.key);
        if (++key == keys.rend()) break;
        at = Cursor::at(*key);
      } while (state_->leaf_of(at) == found);
      leaf.tidy();
      return true;
    });
    state_->after_erasing(found, bytes_before);
    if (state_->size == 0) state_.reset();
  }
}

void Table::walk(Cursor from, Visitor visit) const {
  if (!state_) return;
  const auto counted = [&](uint64_t position, const Row& row) {
    touch_rows(1);
    return visit(position, row);
  };
  for (auto next = state_->leaf_of(from); next != state_->leaves.end(); ++next) {
    if (!next->second->walk(std::max(from, next->first), counted)) return;
  }
}

void Table::walk_upload_keys(absl::FunctionRef<void(const std::string&)> visit) const {
  if (!state_) return;
  for (const std::string& key : state_->upload_keys) visit(key);
}

const KeyIndex* Table::index() const {
  return state_ && state_->ordered && state_->ordered->is_whole ? &state_->ordered->keys : nullptr;
}

void Table::extend_index(size_t rows) {
  if (!state_ || index() != nullptr) return;
  if (!state_->ordered) state_->ordered = std::make_unique<State::Ordered>();
  State::Ordered& ordered = *state_->ordered;
  std::optional<Cursor> next;
  walk({ordered.position, ordered.key}, [&](uint64_t position, const Row& row) {
    if (rows-- == 0) {
      next = {position, row.key()};
      return false;
    }
    ordered.keys.add(row.key());
    return true;
  });
  ordered.is_whole = !next;
  ordered.position = next.value_or(Cursor{}).position;
  ordered.key = next.value_or(Cursor{}).key;
}

void Table::drop_index() {
  if (state_) state_->ordered.reset();
}

Table::IndexSize Table::index_size() const {
  if (!state_ || !state_->ordered) return {};
  return {state_->ordered->keys.size(), state_->ordered->keys.memory_bytes()};
}

bool Table::free_some() {
  if (!state_) return false;
  drop_index();
  const size_t rows = state_->size - std::min(state_->size, kRowsFreedAtOnce);
  while (state_->size > rows) state_->remove(state_->leaves.begin());
  if (state_->size == 0) state_.reset();
  return state_ != nullptr;
}

void Table::tally(std::span<const PrefixLimit> limits, uint32_t copies) {
  if (tally_ || limits.empty()) return;
  auto tally = std::make_unique<PrefixTally>(limits, copies);
  walk(0, [&](uint64_t, const Row& row) {
    tally->add({tally->prefixes_of(row.key()), tally->cost_of(row)});
    return true;
  });
  tally_ = std::move(tally);
}

// Without `next`, the key is erased.
PrefixTally::Change Table::change_of(std::string_view key, const Value* next) const {
  const uint32_t prefixes = tally_->prefixes_of(key);
  if (prefixes == 0) return {};
  return {prefixes,
          (next != nullptr ? tally_->cost_of(key, *next) : 0) - tally_->cost_of(find(key))};
}

size_t Table::size() const { return state_ ? state_->size : 0; }
size_t Table::data_bytes() const { return state_ ? state_->data_bytes : 0; }
size_t Table::memory_bytes() const {
  if (!state_) return 0;
  return state_->memory_bytes + (state_->heads ? state_->heads->memory_bytes() : 0);
}

const HeadIndex& Table::heads() const {
  static const HeadIndex& none = *new HeadIndex();  // Ranks may run while statics are destroyed.
  return state_ && state_->heads ? *state_->heads : none;
}

bool Table::may_have_whole_blocks() const { return state_ && state_->has_had_block; }

}  // namespace holdfast::core
