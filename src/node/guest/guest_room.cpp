#include "node/guest/guest_room.h"

#include <algorithm>

#include "base/value.h"

namespace holdfast::core {

bool GuestRoom::admits(const Sharer& guest, uint64_t bytes, uint64_t room) const {
  const uint64_t own = all_.of(guest.serial);
  if (own + bytes <= kMostLoggedBytes) return true;
  const uint64_t half = (room + 1) / 2;
  if (own >= half) return false;
  const uint64_t most = std::min(bytes, half);
  const auto host = by_host_.find(guest.host);
  const bool is_idle = host == by_host_.end();
  if (!guest.host && (is_idle || host->second.bytes() + bytes <= half)) return true;
  if (guest.host && !is_idle && host->second.counted_for(guest.serial, most) > half) return false;
  return all_.counted_for(guest.serial, most) < room;
}

void GuestRoom::take(const Sharer& guest, uint64_t bytes) {
  if (bytes > 0) set_part(guest, all_.of(guest.serial) + bytes);
}

void GuestRoom::give_back(const Sharer& guest, uint64_t bytes) {
  if (bytes > 0) set_part(guest, all_.of(guest.serial) - bytes);
}

void GuestRoom::set_part(const Sharer& guest, uint64_t bytes) {
  all_.set(guest.serial, bytes);
  Parts& of_host = by_host_[guest.host];
  of_host.set(guest.serial, bytes);
  if (of_host.bytes() == 0) by_host_.erase(guest.host);
}

uint64_t GuestRoom::Parts::of(uint64_t guest) const {
  const auto found = parts_.find(guest);
  return found == parts_.end() ? 0 : found->second;
}

uint64_t GuestRoom::Parts::counted_for(uint64_t guest, uint64_t most) const {
  uint64_t counted = bytes_;
  int discounts = 2;
  for (const auto& [part, other] : by_size_) {
    if (other == guest) continue;
    counted -= part - std::min(part, most);
    if (--discounts == 0) break;
  }
  return counted;
}

void GuestRoom::Parts::set(uint64_t guest, uint64_t bytes) {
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
