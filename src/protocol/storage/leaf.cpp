#include "protocol/storage/leaf.h"

#include <algorithm>
#include <cstring>

#include "base/block_pool.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxRows = 2048;  // Bounds the slots that an insertion shifts.
constexpr uint32_t kOffsetMask = Arena::kMaxBytes - 1;
constexpr size_t kHoleShare = 64;  // Holes may take up one part in this many.
constexpr size_t kMaxHoles = 64;   // Bounds the search for one that fits.
constexpr size_t kHeapOverheadBytes = 16;

size_t memory_of_shared(size_t value_size) {
  constexpr size_t kBlockBytes = 32 + kHeapOverheadBytes;
  return kBlockBytes + round_up(value_size, BlockPool::kGranuleBytes);
}

template <class T>
size_t memory_of(const std::vector<T>& list) {
  return list.capacity() == 0 ? 0 : list.capacity() * sizeof(T) + kHeapOverheadBytes;
}

// Grows by an eighth. Doubling would leave 2 bytes unused for each row, on average.
template <class T>
void reserve_one_more(std::vector<T>& list) {
  if (list.size() == list.capacity()) list.reserve(list.size() + list.size() / 8 + 4);
}

void move_slots(std::vector<uint32_t>& slots, uint32_t after, uint32_t back) {
  for (uint32_t& slot : slots) {
    slot -= static_cast<int32_t>(slot & kOffsetMask) > static_cast<int32_t>(after) ? back : 0;
  }
}

}  // namespace

std::optional<Row> Leaf::find(uint64_t position, std::string_view key) const {
  const Place place = locate(position, key);
  if (!place.found) return std::nullopt;
  return row_at(place.index);
}

bool Leaf::store(uint64_t position, std::string_view key, Version version, const Value& value) {
  const Place place = locate(position, key);
  // Built first, because `key` may point into the arena.
  const Row::Record built = Row::record_of(key, version, value);
  const std::string_view record(built.data(), built.size());
  const size_t old_size = place.found ? row_at(place.index).record().size() : 0;
  if (record.size() <= old_size) {
    const uint32_t offset = index_[place.index] & kOffsetMask;
    add_hole(offset + record.size(), old_size - record.size());
    forget(row_at(place.index));
    write(offset, record, value);
    tidy();
    return true;
  }
  if (arena_.size() + record.size() > Arena::kMaxBytes) return false;
  if (!place.found && size() == kMaxRows) return false;

  if (!place.found) reserve_one_more(index_);
  const uint32_t offset = make_room(record.size());
  write(offset, record, value);
  if (place.found) {
    make_hole(row_at(place.index));
    index_[place.index] = tag_of(position) | offset;
    tidy();
  } else {
    index_.insert(index_.begin() + static_cast<ptrdiff_t>(place.index), tag_of(position) | offset);
  }
  return true;
}

bool Leaf::erase(uint64_t position, std::string_view key) {
  if (!remove(position, key)) return false;
  tidy();
  return true;
}

bool Leaf::remove(uint64_t position, std::string_view key) {
  const Place place = locate(position, key);
  if (!place.found) return false;
  make_hole(row_at(place.index));
  index_.erase(index_.begin() + static_cast<ptrdiff_t>(place.index));
  return true;
}

bool Leaf::walk(Cursor from, RowVisitor visit) const {
  for (size_t index = locate(from.position, from.key).index; index < size(); ++index) {
    // Records lie in the order they were written, which the processor cannot foresee.
    __builtin_prefetch(arena_.data() + (index_[std::min(index + 8, size() - 1)] & kOffsetMask));
    const Row row = row_at(index);
    if (!visit(position_of(row.key()), row)) return false;
  }
  return true;
}

std::optional<size_t> Leaf::defragment(size_t number) {
  if (number >= shared_values_.size()) return std::nullopt;
  Value& value = shared_values_[number];
  const std::string_view bytes = value.bytes();
  if (bytes.size() < BlockPool::kLeastBlockBytes || bytes.size() != value.size()) return 0;
  size_t moved_bytes = 0;
  BlockPool::shared(BlockPool::Use::kDense).move_if_wasteful(bytes.data(), bytes.size(), [&] {
    // The checksum is kept, so that readers would still see damage.
    Value moved = Value::or_refused(
        bytes.size(), [&] { return Value::uninitialized(bytes.size(), value.checksum()); });
    if (moved.is_refused()) return;
    bytes.copy(moved.writable().data(), bytes.size());
    value = std::move(moved);
    value.note_stored();
    if (value.is_block() && value.intact()) value.sum_pieces();
    moved_bytes = bytes.size();
  });
  return moved_bytes;
}

void Leaf::append(uint64_t position, const Row& row) {
  reserve_one_more(index_);
  const uint32_t offset = make_room(row.record().size());
  write(offset, row.record(), row.packed() ? Value() : row.value());
  index_.push_back(tag_of(position) | offset);
}

void Leaf::reserve(size_t rows, size_t record_bytes) {
  index_.reserve(rows);
  arena_.reserve(record_bytes);
}

size_t Leaf::fill_percent() const {
  return std::max(100 * size() / kMaxRows, 100 * record_bytes() / Arena::kMaxBytes);
}

size_t Leaf::memory_bytes() const {
  return sizeof(Leaf) + 2 * kHeapOverheadBytes + arena_.memory_bytes() + memory_of(index_) +
         memory_of(shared_values_) + memory_of(unused_values_) + memory_of(holes_) +
         shared_memory_bytes_;
}

Leaf::Slot Leaf::tag_of(uint64_t position) const {
  return static_cast<Slot>((position << depth_) >> 32) & ~kOffsetMask;
}

Row Leaf::row_at(size_t index) const {
  return {arena_.data() + (index_[index] & kOffsetMask), shared_values_.data()};
}

// Tags are uniform, so the guess is usually within one cache line of the answer.
size_t Leaf::first_with(Slot tag) const {
  // Restores and copies store rows in order, and then the guess would be far too low.
  if (index_.empty() || index_.back() < tag) return size();
  size_t index = (uint64_t{tag} * size()) >> 32;
  constexpr size_t kNear = 64;
  if (index + kNear < size() && index_[index + kNear] < tag) {
    return std::ranges::lower_bound(index_, tag) - index_.begin();
  }
  while (index > 0 && index_[index - 1] >= tag) --index;
  while (index < size() && index_[index] < tag) ++index;
  return index;
}

Leaf::Place Leaf::locate(uint64_t position, std::string_view key) const {
  const Slot tag = tag_of(position);
  size_t index = first_with(tag);
  const size_t crowd = index + 4;  // By chance, hardly ever do more rows than this share a tag.
  for (; index < size() && (index_[index] & ~kOffsetMask) == tag; ++index) {
    if (index == crowd) return bisect(index, {position, key});
    const std::string_view other = row_at(index).key();
    if (other == key) return {index, true};
    if (Cursor{position_of(other), other} > Cursor{position, key}) break;
  }
  return {index, false};
}

Leaf::Place Leaf::bisect(size_t first, Cursor wanted) const {
  const auto found = std::partition_point(
      index_.begin() + static_cast<ptrdiff_t>(first), index_.end(),
      [&](const Slot& slot) { return Cursor::at(row_at(&slot - index_.data()).key()) < wanted; });
  const size_t index = found - index_.begin();
  return {index, index < size() && row_at(index).key() == wanted.key};
}

uint32_t Leaf::make_room(size_t size) {
  const auto best = std::ranges::min_element(
      holes_, {}, [&](Hole hole) { return hole.size < size ? UINT32_MAX : hole.size; });
  if (best != holes_.end() && best->size >= size) {
    hole_bytes_ -= size;
    best->size -= size;
    const uint32_t offset = best->offset + best->size;
    if (best->size == 0) holes_.erase(best);
    return offset;
  }
  const auto offset = static_cast<uint32_t>(arena_.size());
  arena_.resize(offset + size);
  return offset;
}

void Leaf::write(uint32_t offset, std::string_view record, const Value& value) {
  char* const out = arena_.data() + offset;
  record.copy(out, record.size());
  const Row row(out, nullptr);
  data_bytes_ += row.key().size() + row.value_size();
  if (row.packed()) return;

  auto number = static_cast<uint32_t>(shared_values_.size());
  if (unused_values_.empty()) {
    reserve_one_more(shared_values_);
    shared_values_.push_back(value);
  } else {
    number = unused_values_.back();
    unused_values_.pop_back();
    shared_values_[number] = value;
  }
  std::memcpy(out, &number, sizeof number);
  shared_memory_bytes_ += memory_of_shared(row.value_size());
}

void Leaf::forget(const Row& row) {
  data_bytes_ -= row.key().size() + row.value_size();
  if (row.packed()) return;
  shared_values_[row.word_] = Value();
  unused_values_.push_back(static_cast<uint16_t>(row.word_));
  shared_memory_bytes_ -= memory_of_shared(row.value_size());
}

void Leaf::add_hole(size_t offset, size_t size) {
  if (size == 0) return;
  holes_.push_back({static_cast<uint32_t>(offset), static_cast<uint32_t>(size)});
  hole_bytes_ += size;
}

void Leaf::make_hole(const Row& row) {
  add_hole(row.record().data() - arena_.data(), row.record().size());
  forget(row);
}

void Leaf::tidy() {
  if (hole_bytes_ * kHoleShare <= arena_.size() && holes_.size() < kMaxHoles) return;
  compact();
  if (index_.capacity() > size() + size() / 4 + 4) index_.shrink_to_fit();
}

void Leaf::compact() {
  std::vector<Hole> holes = std::exchange(holes_, {});
  std::ranges::sort(holes, {}, &Hole::offset);
  uint32_t shift = 0;
  for (size_t index = 0; index < holes.size(); ++index) {
    const size_t begin = holes[index].offset + holes[index].size;
    const size_t end = index + 1 < holes.size() ? holes[index + 1].offset : arena_.size();
    shift += holes[index].size;
    std::memmove(arena_.data() + begin - shift, arena_.data() + begin, end - begin);
  }
  if (holes.size() <= kMaxHoles) {
    // From the last hole back, since a slot that has moved stays behind all earlier holes. This
    // loop has no branch to mispredict, and is several times faster than a search for each slot.
    for (auto hole = holes.rbegin(); hole != holes.rend(); ++hole)
      move_slots(index_, hole->offset, hole->size);
  } else {
    // Each hole now stands for itself and all before it.
    for (size_t index = 1; index < holes.size(); ++index)
      holes[index].size += holes[index - 1].size;
    for (Slot& slot : index_) {
      const auto next = std::ranges::upper_bound(holes, slot & kOffsetMask, {}, &Hole::offset);
      if (next != holes.begin()) slot -= std::prev(next)->size;
    }
  }
  hole_bytes_ = 0;
  arena_.resize(arena_.size() - shift);
}

}  // namespace holdfast::core
