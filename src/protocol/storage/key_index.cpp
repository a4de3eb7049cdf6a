#include "protocol/storage/key_index.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <cstring>

namespace holdfast::core {
namespace {

// A run is searched from its start, so a longer one saves memory and costs time.
constexpr size_t kMostRunBytes = 384;
constexpr size_t kLeastKeysToSplit = 16;  // Or long keys would each be stored whole.
constexpr size_t kGrowthBytes = 48;
constexpr size_t kBytesBesideRun = 96;  // Its place in the tree, and the heap's own.

struct Difference {
  size_t shared = 0;
  std::string_view rest;
  size_t end = 0;  // In its run.
};

// A length takes one byte, or two from 128 on.
size_t next_length(const char*& next) {
  const size_t first = static_cast<uint8_t>(*next++);
  return first < 0x80 ? first : (first - 0x80) << 8U | static_cast<uint8_t>(*next++);
}

Difference difference_at(const std::vector<char>& run, size_t offset) {
  const char* next = run.data() + offset;
  const size_t shared = next_length(next);
  const size_t size = next_length(next);
  return {shared, {next, size}, static_cast<size_t>(next - run.data()) + size};
}

class Differences {
 public:
  Differences& add(size_t shared, std::string_view rest, std::string_view more = {}) {
    for (const size_t length : {shared, rest.size() + more.size()}) {
      if (length >= 0x80) bytes_.push_back(static_cast<char>(0x80 + (length >> 8U)));
      bytes_.push_back(static_cast<char>(length));
    }
    return append(rest).append(more);
  }
  Differences& append(std::string_view bytes) {
    bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
    return *this;
  }
  [[nodiscard]] std::string_view bytes() const { return {bytes_.data(), bytes_.size()}; }

 private:
  absl::InlinedVector<char, 256> bytes_;
};

std::string_view bytes_from(const std::vector<char>& run, size_t offset) {
  return std::string_view(run.data(), run.size()).substr(offset);
}

// Where a key is in a run, or else where it belongs.
struct Spot {
  size_t offset = 0;
  size_t shared_with_last = 0;
  size_t shared_with_next = 0;
  bool is_found = false;
};

// Only a key that shares as much with the one before it as `key` does needs to be compared.
Spot spot_of(const std::vector<char>& run, std::string_view key) {
  size_t matched = 0;
  for (size_t offset = 0; offset < run.size();) {
    const Difference next = difference_at(run, offset);
    if (next.shared < matched) return {offset, matched, next.shared};
    if (next.shared == matched) {
      const std::string_view rest = key.substr(matched);
      const auto [ours, theirs] = std::ranges::mismatch(rest, next.rest);
      const size_t shared = matched + (ours - rest.begin());
      if (ours == rest.end()) return {offset, matched, shared, theirs == next.rest.end()};
      if (theirs != next.rest.end() && static_cast<uint8_t>(*ours) < static_cast<uint8_t>(*theirs))
        return {offset, matched, shared};
      matched = shared;
    }
    offset = next.end;
  }
  return {run.size(), matched};
}

size_t memory_of_run(std::string_view bound, const std::vector<char>& run) {
  constexpr size_t kInlineStringBytes = 15;
  constexpr size_t kHeapOverheadBytes = 16;
  return kBytesBesideRun + run.capacity() +
         (bound.size() > kInlineStringBytes ? bound.size() + kHeapOverheadBytes : 0);
}

}  // namespace

void KeyIndex::add(std::string_view key) {
  if (runs_.empty()) adopt("", "");
  const auto found = std::prev(runs_.upper_bound(key));
  Run& run = found->second;
  const Spot spot = spot_of(run, key);
  if (spot.is_found) return;
  Differences added;
  added.add(spot.shared_with_last, key.substr(spot.shared_with_last));
  size_t end = spot.offset;
  if (end < run.size()) {
    const Difference next = difference_at(run, end);
    added.add(spot.shared_with_next, next.rest.substr(spot.shared_with_next - next.shared));
    end = next.end;
  }
  replace(run, spot.offset, end, added.bytes());
  ++size_;
  if (run.size() > kMostRunBytes) split(found);
}

void KeyIndex::remove(std::string_view key) {
  if (runs_.empty()) return;
  const auto found = std::prev(runs_.upper_bound(key));
  Run& run = found->second;
  const Spot spot = spot_of(run, key);
  if (!spot.is_found) return;
  const Difference removed = difference_at(run, spot.offset);
  Differences kept;
  size_t end = removed.end;
  if (end < run.size()) {
    const Difference next = difference_at(run, end);
    const size_t shared = std::min(removed.shared, next.shared);
    kept.add(shared, removed.rest.substr(0, next.shared - shared), next.rest);
    end = next.end;
  }
  replace(run, spot.offset, end, kept.bytes());
  --size_;
  if (run.empty() && found != runs_.begin()) return discard(found);
  if (run.size() < kMostRunBytes / 4) join_with_next(found);
}

bool KeyIndex::walk(std::string_view from, absl::FunctionRef<bool(std::string_view)> visit) const {
  if (runs_.empty()) return true;
  auto run = std::prev(runs_.upper_bound(from));
  // The first key that is not below `from` shares no more with the one before than with `from`.
  size_t offset = spot_of(run->second, from).offset;
  for (std::string key(from); run != runs_.end(); ++run, offset = 0) {
    while (offset < run->second.size()) {
      const Difference next = difference_at(run->second, offset);
      key.resize(next.shared);
      if (!visit(key.append(next.rest))) return false;
      offset = next.end;
    }
  }
  return true;
}

// A vector left to itself would double, and never shrink.
void KeyIndex::replace(Run& run, size_t begin, size_t end, std::string_view with) {
  const size_t after = run.size() - end;
  const size_t size = begin + with.size() + after;
  if (size > run.capacity() || size + 3 * kGrowthBytes < run.capacity()) {
    Run moved;
    moved.reserve(std::max(size + kGrowthBytes, run.size()));
    moved.assign(run.begin(), run.end());
    memory_bytes_ = memory_bytes_ - run.capacity() + moved.capacity();
    run = std::move(moved);
  }
  if (size > run.size()) run.resize(size);
  if (after > 0) std::memmove(&run[size - after], &run[end], after);
  std::ranges::copy(with, run.data() + begin);
  run.resize(size);
}

void KeyIndex::adopt(std::string_view bound, std::string_view entries) {
  const auto run = runs_.emplace(bound, Run(entries.begin(), entries.end())).first;
  memory_bytes_ += memory_of_run(bound, run->second);
}

void KeyIndex::discard(Runs::iterator run) {
  memory_bytes_ -= memory_of_run(run->first, run->second);
  runs_.erase(run);
}

void KeyIndex::split(Runs::iterator run) {
  Run& low = run->second;
  size_t keys = 0;
  for (size_t offset = 0; offset < low.size(); ++keys) offset = difference_at(low, offset).end;
  if (keys < kLeastKeysToSplit) return;

  std::string middle;
  Difference last;
  size_t low_bytes = 0;
  for (size_t index = 0; index <= keys / 2; ++index) {
    low_bytes = last.end;
    last = difference_at(low, low_bytes);
    middle.resize(last.shared);
    middle.append(last.rest);
  }
  Differences high;
  high.add(0, middle).append(bytes_from(low, last.end));
  memory_bytes_ -= low.capacity();
  low = Run(low.data(), low.data() + low_bytes);
  memory_bytes_ += low.capacity();
  adopt(std::string_view(middle).substr(0, last.shared + 1), high.bytes());
}

void KeyIndex::join_with_next(Runs::iterator run) {
  const auto next = std::next(run);
  Run& low = run->second;
  if (next == runs_.end() || low.size() + next->second.size() > kMostRunBytes * 3 / 4) return;
  const Difference first = difference_at(next->second, 0);
  const size_t shared = spot_of(low, first.rest).shared_with_last;
  Differences high;
  high.add(shared, first.rest.substr(shared)).append(bytes_from(next->second, first.end));
  replace(low, low.size(), low.size(), high.bytes());
  discard(next);
}

}  // namespace holdfast::core
