#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "base/types.h"

namespace holdfast::core {

// Shares a gateway's room for large values among its guests.
//
// A guest begins a call only while it has less than half of the room. A value may be larger than
// all of it, and its guest slow. So the two others that have most count only as much as the new
// call, and for half of the room at most. All stays below 2.5 times the room and two values, and
// one value for each guest that is no block.
//
// The guests of another host share its link, and so are slow together. Counted in the same way,
// they begin no call while they have over half of the room. However many hosts are slow, the
// gateway's own may have half a room, or one value, beside theirs.
class GuestRoom {
 public:
  using Host = decltype(Address::ip);
  struct Sharer {
    uint64_t serial = 0;
    std::optional<Host> host{};  // Unless it is the gateway's.
  };

  [[nodiscard]] bool admits(const Sharer& guest, uint64_t bytes, uint64_t room) const;
  [[nodiscard]] uint64_t bytes() const { return all_.bytes(); }
  void take(const Sharer& guest, uint64_t bytes);
  void give_back(const Sharer& guest, uint64_t bytes);

 private:
  class Parts {
   public:
    [[nodiscard]] uint64_t bytes() const { return bytes_; }
    [[nodiscard]] uint64_t of(uint64_t guest) const;
    // The sum, in which the two largest parts of others count as `most` at most.
    [[nodiscard]] uint64_t counted_for(uint64_t guest, uint64_t most) const;
    void set(uint64_t guest, uint64_t bytes);

   private:
    absl::flat_hash_map<uint64_t, uint64_t> parts_;
    absl::btree_set<std::pair<uint64_t, uint64_t>, std::greater<>> by_size_;  // Bytes and guest.
    uint64_t bytes_ = 0;
  };

  void set_part(const Sharer& guest, uint64_t bytes);

  Parts all_;
  std::map<std::optional<Host>, Parts> by_host_;
};

}  // namespace holdfast::core
