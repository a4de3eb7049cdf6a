#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <string>
#include <vector>

#include "wire/head.h"

namespace holdfast::core {

// Finds the heads of a table without a look at its other rows.
class HeadIndex {
 public:
  using Keys = absl::btree_map<StripeName, std::string>;

  // Both do nothing unless `value` is a head.
  void add(std::string_view key, Version version, const Value& value) {
    const std::optional<Head> head = head_in(value);
    if (!head || !keys_.emplace(head->name, key).second) return;
    by_version_.emplace(version, head->name);
    memory_bytes_ += kEntryBytes + key.size();
    coded_bytes_ += head->size;
    head_bytes_ += value.size();
  }
  void remove(std::string_view key, Version version, const Value& value) {
    const std::optional<Head> head = head_in(value);
    if (!head || by_version_.erase({version, head->name}) == 0) return;
    memory_bytes_ -= kEntryBytes + key.size();
    coded_bytes_ -= head->size;
    head_bytes_ -= value.size();
    keys_.erase(head->name);
  }

  [[nodiscard]] const Keys& keys() const { return keys_; }
  // Restored keys may share a version.
  [[nodiscard]] std::vector<StripeName> of_version(Version version) const {
    std::vector<StripeName> names;
    for (auto each = by_version_.lower_bound({version, {}});
         each != by_version_.end() && each->first == version; ++each) {
      names.push_back(each->second);
    }
    return names;
  }
  [[nodiscard]] bool empty() const { return keys_.empty(); }
  [[nodiscard]] size_t memory_bytes() const { return memory_bytes_; }  // Of the index alone.
  [[nodiscard]] size_t coded_bytes() const { return coded_bytes_; }    // Of the blocks.
  [[nodiscard]] size_t head_bytes() const { return head_bytes_; }

 private:
  static constexpr size_t kEntryBytes = 112;  // Beside the key.

  Keys keys_;
  absl::btree_set<std::pair<Version, StripeName>> by_version_;
  size_t memory_bytes_ = 0;
  size_t coded_bytes_ = 0;
  size_t head_bytes_ = 0;
};

}  // namespace holdfast::core
