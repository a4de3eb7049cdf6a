#pragma once

#include <deque>

#include "replication/records.h"
#include "storage/table.h"
#include "wire/codec.h"

namespace holdfast::core {

constexpr bool stores(Effect effect) {
  return effect == Effect::kStore || effect == Effect::kStoreStaged || effect == Effect::kStoreAll;
}
inline size_t bytes_of(const Entry& entry) {
  return sizeof(Entry) + entry.key.size() + entry.value.size();
}
// The restored keys that an entry stores together; none unless its effect is kStoreAll.
inline std::vector<Item> parcel_of(const Entry& entry) {
  if (entry.effect != Effect::kStoreAll) return {};
  return decode_value<std::vector<Item>>(entry.value).value_or(std::vector<Item>{});
}

// One rank's copy of a range: what is committed, and the tail of the log that may not be.
// It outlives generations and roles.
class Replica {
 public:
  Table table;
  Records records;

  [[nodiscard]] Sequence committed() const { return committed_; }
  [[nodiscard]] Sequence last() const { return committed_ + tail_.size(); }
  // For committed() < sequence <= last().
  [[nodiscard]] const Entry& at(Sequence sequence) const {
    return tail_[sequence - committed_ - 1];
  }
  [[nodiscard]] const std::deque<Entry>& tail() const { return tail_; }
  [[nodiscard]] size_t tail_bytes() const { return tail_bytes_; }
  [[nodiscard]] size_t memory_bytes() const { return table.memory_bytes() + tail_bytes_; }

  void append(Entry&& entry) {
    tail_bytes_ += bytes_of(entry);
    tail_.push_back(std::move(entry));
  }

  void truncate_after(Sequence sequence) {
    while (!tail_.empty() && last() > sequence) {
      tail_bytes_ -= bytes_of(tail_.back());
      tail_.pop_back();
    }
  }

  // Applies the first entry of the tail.
  void commit_next() {
    const Entry& entry = tail_.front();
    if (entry.effect == Effect::kStoreAll) {
      for (const Item& item : parcel_of(entry)) table.store(item.key, item.version, item.value);
    } else if (stores(entry.effect)) {
      table.store(entry.key, entry.result.version, entry.value);
    }
    if (entry.effect == Effect::kErase) table.erase(entry.key);
    records.add(entry);
    tail_bytes_ -= bytes_of(entry);
    tail_.pop_front();
    ++committed_;
  }

  // Takes up the log at another place. The table stays, to be corrected by the copy.
  void restart(const CopyStart& start) {
    truncate_after(committed_);
    committed_ = start.committed;
    records = Records(start.records);
  }

 private:
  Sequence committed_ = 0;
  std::deque<Entry> tail_;
  size_t tail_bytes_ = 0;
};

}  // namespace holdfast::core
