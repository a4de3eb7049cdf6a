#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <utility>

namespace holdfast::core {

// Shares a gateway's room for large values among its guests, which it knows by their serials.
//
// A guest begins a call only while it has less than half of the room. A value may be larger than
// all of it, and its guest slow. So the two others that have most count only as much as the new
// call, and for half of the room at most. All stays below 2.5 times the room and two values, and
// one value for each guest that is no block.
class GuestRoom {
 public:
  [[nodiscard]] bool admits(uint64_t guest, uint64_t bytes, uint64_t room) const;
  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  void take(uint64_t guest, uint64_t bytes);
  void give_back(uint64_t guest, uint64_t bytes);

 private:
  [[nodiscard]] uint64_t part_of(uint64_t guest) const;
  void set_part(uint64_t guest, uint64_t bytes);

  absl::flat_hash_map<uint64_t, uint64_t> parts_;
  absl::btree_set<std::pair<uint64_t, uint64_t>, std::greater<>> by_size_;  // Bytes and guest.
  uint64_t bytes_ = 0;
};

}  // namespace holdfast::core
