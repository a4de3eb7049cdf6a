#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <set>
#include <string_view>
#include <vector>

namespace holdfast::core {

// The tickets of writes that ended Unknown, by key. Keys are hashed, as a collision only settles a
// write early. Thread-safe.
class UnsettledWrites {
 public:
  static size_t hash_of(std::string_view key) { return std::hash<std::string_view>()(key); }

  void add(size_t key_hash, uint64_t ticket) {
    const std::scoped_lock lock(mutex_);
    by_key_.insert(by_age_.emplace_back(key_hash, ticket));
    if (by_age_.size() <= kMostKept) return;
    forgotten_ += by_key_.erase(by_age_.front());
    by_age_.pop_front();
  }

  void remove(size_t key_hash, uint64_t ticket) {
    const std::scoped_lock lock(mutex_);
    by_key_.erase({key_hash, ticket});
    if (by_key_.empty()) by_age_.clear();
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
  static constexpr size_t kMostKept = size_t{1} << 18;  // An older ticket can no longer be settled.
  using Entry = std::pair<size_t, uint64_t>;

  std::atomic<uint64_t> forgotten_ = 0;
  std::mutex mutex_;
  std::set<Entry> by_key_;
  std::deque<Entry> by_age_;
};

}  // namespace holdfast::core
