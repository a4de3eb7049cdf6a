#pragma once

#include <deque>

#include "base/log_keys.h"
#include "protocol/replication/cuts.h"
#include "protocol/replication/decide.h"
#include "protocol/replication/recent_keys.h"
#include "protocol/replication/records.h"
#include "protocol/storage/table.h"
#include "wire/codec.h"
#include "wire/view_image.h"

namespace holdfast::core {

constexpr bool stores(Effect effect) {
  return effect == Effect::kStore || effect == Effect::kStoreStaged ||
         effect == Effect::kStoreAll || effect == Effect::kStoreRecord;
}
inline size_t bytes_of(const Entry& entry) {
  return sizeof(Entry) + entry.key.size() + entry.value.size();
}
inline uint64_t stored_bytes_of(const Entry& entry) {
  return stores(entry.effect) ? entry.key.size() + entry.value.size() : 0;
}

// What an entry adds to a table, and what it takes away. At least one of the two is 0.
inline uint64_t growth_of(const Entry& entry) {
  return std::max(stored_bytes_of(entry), entry.replaced_bytes) - entry.replaced_bytes;
}
inline uint64_t shrinkage_of(const Entry& entry) {
  return entry.replaced_bytes - std::min(stored_bytes_of(entry), entry.replaced_bytes);
}

// The restored keys that an entry stores together; none unless its effect is kStoreAll.
inline std::vector<Item> parcel_of(const Entry& entry) {
  if (entry.effect != Effect::kStoreAll) return {};
  return decode_value<std::vector<Item>>(entry.value).value_or(std::vector<Item>{});
}
// The keys that an entry erases together; none unless its effect is kEraseAll. They point into its
// value.
inline std::vector<std::string_view> erased_by(const Entry& entry) {
  using Keys = std::vector<std::string_view>;
  if (entry.effect != Effect::kEraseAll) return {};
  return decode_value<Keys>(entry.value).value_or(Keys{});
}
// Visits each key that an entry changes, some perhaps twice.
template <class Visit>
void for_each_key(const Entry& entry, Visit visit) {
  if (entry.effect != Effect::kNone && entry.effect != Effect::kEraseAll) visit(entry.key);
  if (entry.effect == Effect::kStoreRecord) visit(std::string(length_key_of(entry.key)));
  for (const Item& item : parcel_of(entry)) visit(item.key);
  for (const std::string_view key : erased_by(entry)) visit(std::string(key));
}

inline void apply_to(Table& table, const Entry& entry) {
  if (entry.effect == Effect::kStoreAll) {
    for (const Item& item : parcel_of(entry)) table.store(item.key, item.version, item.value);
  } else if (stores(entry.effect)) {
    table.store(entry.key, entry.result.version, entry.value);
  }
  if (entry.effect == Effect::kStoreRecord) {
    table.store(length_key_of(entry.key), entry.result.version, length_after(entry));
  }
  if (entry.effect == Effect::kErase) table.erase(entry.key);
  if (entry.effect == Effect::kEraseAll) table.erase_all(erased_by(entry));
}

// One rank's copy of a range: what is committed, and the tail of the log that may not be.
// It outlives generations and roles.
class Replica {
 public:
  Table table;
  Records records;
  Cuts cuts;
  std::optional<RecentKeys> recent;  // Only while the copy is, or may become, a filler's.
  // Only while the list is thin: the keys written from `first` on. They let a member that keeps
  // only the log hand its part over.
  struct ThinLog {
    Sequence first = 0;
    RecentKeys keys;
  };
  std::optional<ThinLog> thin_log;

  // Whether the table is right about `key`, in a copy that has every write from `first` on.
  [[nodiscard]] bool knows(std::string_view key, Sequence first) const {
    return first == kWholeLog || (recent && recent->has(key, first));
  }

  [[nodiscard]] Sequence committed() const { return committed_; }
  [[nodiscard]] Sequence last() const { return committed_ + tail_.size(); }
  // Every member of the list has the log up to here. The later entries are kept for the benched.
  [[nodiscard]] Sequence stable() const { return committed_ - kept_.size(); }
  // For stable() < sequence <= last().
  [[nodiscard]] const Entry& at(Sequence sequence) const {
    if (sequence <= committed_) [[unlikely]]
      return kept_[sequence - stable() - 1];
    return tail_[sequence - committed_ - 1];
  }
  [[nodiscard]] const std::deque<Entry>& tail() const { return tail_; }
  // What the range will take once its tail is committed, at most. Overwrites that are under way
  // must not make a store seem full.
  [[nodiscard]] size_t memory_bytes() const {
    return table.memory_bytes() + tail_growth_ + (recent ? recent->memory_bytes() : 0) +
           (thin_log ? thin_log->keys.memory_bytes() : 0);
  }
  // How much of that the tail's erases and shorter values will free.
  [[nodiscard]] size_t freeing_bytes() const { return tail_shrinkage_; }
  [[nodiscard]] size_t largest_value() const { return largest_value_; }  // That was ever appended.
  [[nodiscard]] size_t kept_bytes() const { return kept_bytes_; }

  // Says how much of the log every member of the list has, committed or not.
  void keep_after(Sequence sequence) {
    keeps_after_ = sequence;
    for (; !kept_.empty() && stable() < sequence; kept_.pop_front()) {
      kept_bytes_ -= bytes_of(kept_.front());
    }
  }

  void append(Entry&& entry) {
    largest_value_ = std::max(largest_value_, entry.value.size());
    tail_growth_ += growth_of(entry);
    tail_shrinkage_ += shrinkage_of(entry);
    tail_.push_back(std::move(entry));
  }

  void truncate_after(Sequence sequence) {
    while (!tail_.empty() && last() > sequence) {
      uncount(tail_.back());
      tail_.pop_back();
    }
  }

  // Applies the first entry of the tail.
  void commit_next() {
    const Entry& entry = tail_.front();
    cuts.before_commit(entry, table);
    apply_to(table, entry);
    if (recent) {
      for_each_key(entry, [&](const std::string& key) { recent->note(key, committed_ + 1); });
    }
    if (thin_log) {
      for_each_key(entry,
                   [&](const std::string& key) { thin_log->keys.note(key, committed_ + 1); });
    }
    records.add(entry);
    uncount(entry);
    if (committed_ >= keeps_after_)
      kept_bytes_ += bytes_of(kept_.emplace_back(std::move(tail_.front())));
    tail_.pop_front();
    ++committed_;
  }

  // Leaves only the keys that were written from `first` on. Returns the table as it was.
  Table keep_only_from(Sequence first) {
    Table old = std::exchange(table, {});
    if (!recent || first == kNoLog) return old;
    recent->walk({}, [&](std::string_view key, Sequence place) {
      const std::optional<Row> row = place >= first ? old.find(key) : std::nullopt;
      if (row) table.store(key, row->version(), row->value());
      return true;
    });
    return old;
  }

  // Takes up the log at another place. The copy corrects the table, and brings the records.
  void restart_after(Sequence sequence) {
    if (sequence < committed_) cuts = {};  // Their rows would be written again.
    truncate_after(committed_);
    keep_after(kNoLog);
    committed_ = sequence;
    records = {};
    thin_log.reset();
  }

 private:
  void uncount(const Entry& entry) {
    tail_growth_ -= growth_of(entry);
    tail_shrinkage_ -= shrinkage_of(entry);
  }

  Sequence committed_ = 0;
  std::deque<Entry> tail_;
  std::deque<Entry> kept_;
  size_t kept_bytes_ = 0;
  Sequence keeps_after_ = kNoLog;
  size_t largest_value_ = 0;
  size_t tail_growth_ = 0;
  size_t tail_shrinkage_ = 0;
};

}  // namespace holdfast::core
