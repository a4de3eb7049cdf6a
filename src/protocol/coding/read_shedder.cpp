#include "protocol/coding/read_shedder.h"

#include <array>

#include "base/checksum.h"

namespace holdfast::core {
namespace {

// Half of the reads are declined while one served fragment in so many is passed over. The odds go
// with the square of that share, so the few that any busy keeper misses cost next to nothing.
constexpr uint64_t kServedPerPassAtEvenOdds = 32;

}  // namespace

bool ReadShedder::declines(Member reader, BlockId fragment, uint64_t bytes, Time now) const {
  const uint64_t passed_over = passed_over_.at(now);
  if (passed_over == 0) return false;
  const double lateness = static_cast<double>(kServedPerPassAtEvenOdds * passed_over) /
                          static_cast<double>(served_.at(now) + bytes);
  const double odds = lateness * lateness;
  const std::array<uint64_t, 3> read{reader.rank.value, fragment.first_sender.rank.value,
                                     fragment.number};
  const uint64_t lot = hash_of({reinterpret_cast<const char*>(read.data()), sizeof(read)});
  return static_cast<double>(lot) * 0x1p-64 < odds / (1 + odds);
}

}  // namespace holdfast::core
