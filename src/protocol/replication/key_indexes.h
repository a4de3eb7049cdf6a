#pragma once

#include <memory>
#include <span>

#include "protocol/replication/services.h"

namespace holdfast::core {

class Range;

// Chooses which of a rank's tables have an index of their keys. Only a primary answers scans, so
// only its table has one. It is a cache: it never makes a store full, and without it a scan is
// only slower. See journal/listings.md.
class KeyIndexes {
 public:
  explicit KeyIndexes(const Services& services) : services_(services) {}

  // Returns when it next has work.
  Time tend(std::span<const std::unique_ptr<Range>> ranges);

 private:
  [[nodiscard]] bool has_room_for(const Table& table) const;
  void give_way(std::span<const std::unique_ptr<Range>> ranges);

  const Services& services_;
  MemoryAccount::Charge charge_{services_.context.memory, MemoryAccount::Use::kCached};
  Time build_at_{};
  uint64_t bytes_for_each_key_ = 0;  // In the last index that gave way.
};

}  // namespace holdfast::core
