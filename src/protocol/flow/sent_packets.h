#pragma once

#include <cstdint>
#include <map>

#include "base/types.h"

namespace holdfast::core {

// TCP's own count of the packets with data that a connection has sent.
struct SentPackets {
  uint32_t all = 0;
  uint32_t lost = 0;  // Sent again, and not reported by the other end as duplicates.
};

using SentByPeer = std::map<Member, SentPackets>;

}  // namespace holdfast::core
