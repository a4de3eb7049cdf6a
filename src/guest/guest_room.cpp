#include "guest/guest_room.h"

#include <algorithm>

#include "base/value.h"

namespace holdfast::core {

bool GuestRoom::admits(uint64_t guest, uint64_t bytes, uint64_t room) const {
  const uint64_t own = part_of(guest);
  if (own + bytes <= kMostLoggedBytes) return true;
  const uint64_t half = (room + 1) / 2;
  if (own >= half) return false;
  uint64_t counted = bytes_;
  int discounts = 2;
  for (const auto& [part, other] : by_size_) {
    if (other == guest) continue;
    counted -= part - std::min({part, bytes, half});
    if (--discounts == 0) break;
  }
  return counted < room;
}

void GuestRoom::take(uint64_t guest, uint64_t bytes) {
  if (bytes > 0) set_part(guest, part_of(guest) + bytes);
}

void GuestRoom::give_back(uint64_t guest, uint64_t bytes) {
  if (bytes > 0) set_part(guest, part_of(guest) - bytes);
}

uint64_t GuestRoom::part_of(uint64_t guest) const {
  const auto found = parts_.find(guest);
  return found == parts_.end() ? 0 : found->second;
}

void GuestRoom::set_part(uint64_t guest, uint64_t bytes) {
  if (const auto old = parts_.extract(guest)) {
    by_size_.erase({old.mapped(), guest});
    bytes_ -= old.mapped();
  }
  if (bytes == 0) return;
  parts_[guest] = bytes;
  by_size_.emplace(bytes, guest);
  bytes_ += bytes;
}

}  // namespace holdfast::core
