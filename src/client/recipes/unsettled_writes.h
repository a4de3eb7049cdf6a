#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

namespace holdfast::core {

// The tickets of writes that ended Unknown, by key. Keys are hashed, as a collision only settles a
// write early. Thread-safe.
class UnsettledWrites {
 public:
  static constexpr size_t kMostKept = size_t{1} << 18;
  using Entry = std::pair<size_t, uint64_t>;  // A key's hash, and a ticket.

  static size_t hash_of(std::string_view key) { return std::hash<std::string_view>()(key); }

  void add(size_t key_hash, uint64_t ticket) {
    const std::scoped_lock lock(mutex_);
    by_key_.insert({key_hash, ticket});
  }

  // One to settle before the next write, if there is no room for that write's ticket. They take
  // turns, as some may be in a range that is down.
  std::optional<Entry> next_if_full() {
    const std::scoped_lock lock(mutex_);
    if (by_key_.size() < kMostKept) return std::nullopt;
    const auto next = by_key_.upper_bound(last_given_);
    return last_given_ = next != by_key_.end() ? *next : *by_key_.begin();
  }

  void remove(size_t key_hash, uint64_t ticket) {
    const std::scoped_lock lock(mutex_);
    by_key_.erase({key_hash, ticket});
  }

  std::vector<uint64_t> tickets_of(size_t key_hash) {
    const std::scoped_lock lock(mutex_);
    std::vector<uint64_t> tickets;
    for (auto entry = by_key_.lower_bound({key_hash, 0});
         entry != by_key_.end() && entry->first == key_hash; ++entry) {
      tickets.push_back(entry->second);
    }
    return tickets;
  }

  // Counts the writes that can no longer be settled, and so may still happen.
  void note_forgotten() { ++forgotten_; }
  [[nodiscard]] uint64_t forgotten() const { return forgotten_; }

 private:
  std::atomic<uint64_t> forgotten_ = 0;
  std::mutex mutex_;
  std::set<Entry> by_key_;
  Entry last_given_;
};

}  // namespace holdfast::core
