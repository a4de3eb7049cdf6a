#include "storage/table.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>

#include <stdexcept>
#include <string>

#include "storage/leaf.h"

namespace holdfast::core {
namespace {

// Only keys made to collide get this deep.
constexpr int kMaxDepth = 63;
// Well under full, so that a leaf does not split and merge in turn.
constexpr size_t kMergePercent = 60;

// The last of the bits that a leaf's positions share. It tells the leaf from its sibling.
constexpr uint64_t sibling_bit(int depth) { return uint64_t{1} << (64 - depth); }

}  // namespace

struct Table::State {
  // By their first position. A tree, because a flat directory would stop the rank to double.
  using Leaves = absl::btree_map<uint64_t, std::unique_ptr<Leaf>>;

  Leaves leaves;
  size_t size = 0;
  size_t data_bytes = 0;
  size_t memory_bytes = sizeof(State);

  State() { adopt(0, std::make_unique<Leaf>(0)); }

  Leaves::iterator leaf_of(uint64_t position) { return std::prev(leaves.upper_bound(position)); }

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

  template <class Change>
  bool change(Leaf& leaf, Change apply) {
    discount(leaf);
    const absl::Cleanup recount = [&] { count(leaf); };
    return apply();
  }

  void adopt(uint64_t first, std::unique_ptr<Leaf> leaf) {
    std::unique_ptr<Leaf>& place = leaves[first];
    if (place) discount(*place);
    count(*leaf);
    place = std::move(leaf);
  }

  void split(uint64_t first, const Leaf& leaf) {
    if (leaf.depth() == kMaxDepth) throw std::length_error("too many keys have the same hash");
    const int depth = leaf.depth() + 1;
    std::array halves{std::make_unique<Leaf>(depth), std::make_unique<Leaf>(depth)};
    for (const auto& half : halves) half->reserve(leaf.size() / 2, leaf.record_bytes() / 3);
    leaf.walk(first, [&](uint64_t position, const Row& row) {
      halves[(position & sibling_bit(depth)) == 0 ? 0 : 1]->append(position, row);
      return true;
    });
    adopt(first | sibling_bit(depth), std::move(halves[1]));
    adopt(first, std::move(halves[0]));
  }

  // Joins the leaf at `position` with its sibling, if together they are small.
  bool merge(uint64_t position) {
    const auto& [first, leaf] = *leaf_of(position);
    const int depth = leaf->depth();
    if (depth == 0) return false;
    const uint64_t low_first = first & ~sibling_bit(depth);
    const uint64_t high_first = first | sibling_bit(depth);
    const Leaf& low = *leaves.at(low_first);
    const Leaf& high = *leaves.at(high_first);
    if (low.depth() != high.depth()) return false;
    if (low.fill_percent() + high.fill_percent() > kMergePercent) return false;

    auto merged = std::make_unique<Leaf>(depth - 1);
    merged->reserve(low.size() + high.size(), low.record_bytes() + high.record_bytes());
    const auto append = [&](uint64_t row_position, const Row& row) {
      merged->append(row_position, row);
      return true;
    };
    low.walk(low_first, append);
    high.walk(high_first, append);
    discount(high);
    leaves.erase(high_first);
    adopt(low_first, std::move(merged));
    return true;
  }
};

Table::Table() = default;
Table::Table(Table&&) noexcept = default;
Table& Table::operator=(Table&&) noexcept = default;
Table::~Table() = default;

std::optional<Row> Table::find(std::string_view key) const {
  if (!state_) return std::nullopt;
  const uint64_t position = position_of(key);
  return state_->leaf_of(position)->second->find(position, key);
}

void Table::store(std::string_view key, Version version, const Value& value) {
  if (!state_) state_ = std::make_unique<State>();
  const uint64_t position = position_of(key);
  std::string key_copy;
  while (true) {
    const auto found = state_->leaf_of(position);
    Leaf& leaf = *found->second;
    if (state_->change(leaf, [&] { return leaf.store(position, key, version, value); })) return;
    key = key_copy = std::string(key);  // It may point into the leaf.
    state_->split(found->first, leaf);
  }
}

bool Table::erase(std::string_view key) {
  if (!state_) return false;
  const uint64_t position = position_of(key);
  Leaf& leaf = *state_->leaf_of(position)->second;
  if (!state_->change(leaf, [&] { return leaf.erase(position, key); })) return false;
  if (state_->size == 0) {
    state_.reset();
  } else if (leaf.fill_percent() <= kMergePercent / 2) {
    while (state_->merge(position)) {
    }
  }
  return true;
}

void Table::walk(uint64_t from, RowVisitor visit) const {
  if (!state_) return;
  for (auto next = state_->leaf_of(from); next != state_->leaves.end(); ++next) {
    if (!next->second->walk(std::max(from, next->first), visit)) return;
  }
}

size_t Table::size() const { return state_ ? state_->size : 0; }
size_t Table::data_bytes() const { return state_ ? state_->data_bytes : 0; }
size_t Table::memory_bytes() const { return state_ ? state_->memory_bytes : 0; }

}  // namespace holdfast::core
