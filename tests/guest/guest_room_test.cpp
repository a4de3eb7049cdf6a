#include "node/guest/guest_room.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "base/types.h"
#include "base/value.h"

namespace holdfast::core {
namespace {

constexpr uint64_t kSharedRoom = uint64_t{32} << 20;

TEST(GuestRoom, OneGuestHoldsUpNoOther) {
  GuestRoom room;
  while (room.admits({1}, kMaxValueBytes, kSharedRoom)) room.take({1}, kMaxValueBytes);
  EXPECT_TRUE(room.admits({2}, kMaxValueBytes, kSharedRoom));
  room.take({2}, kMaxValueBytes);
  EXPECT_FALSE(room.admits({3}, kMaxValueBytes, kSharedRoom));
  EXPECT_TRUE(room.admits({3}, kSharedRoom / 4, kSharedRoom));
}

TEST(GuestRoom, OneHostLeavesRoomForOthers) {
  for (uint64_t bytes = kMostLoggedBytes + 1; bytes < kSharedRoom / 2; bytes += bytes / 8) {
    GuestRoom room;
    GuestRoom::Sharer slow{1, GuestRoom::Host{1}};
    for (; room.admits(slow, bytes, kSharedRoom); ++slow.serial) room.take(slow, bytes);
    EXPECT_TRUE(room.admits({0, GuestRoom::Host{2}}, bytes, kSharedRoom)) << bytes;
  }
}

// Returns whether `other` may still begin a call.
bool leave_room_for(const GuestRoom::Sharer& other) {
  constexpr uint64_t kBytes = kSharedRoom / 4;
  GuestRoom room;
  for (uint8_t host = 1; host < 100; ++host) {
    const GuestRoom::Sharer slow{host, GuestRoom::Host{host}};
    if (room.admits(slow, kBytes, kSharedRoom)) room.take(slow, kBytes);
  }
  return room.admits(other, kBytes, kSharedRoom);
}

TEST(GuestRoom, ManyHostsLeaveRoomForTheGatewaysOwn) { EXPECT_TRUE(leave_room_for({0})); }

TEST(GuestRoom, ManyHostsLeaveRoomForAnother) {
  ASSERT_FALSE(leave_room_for({0, GuestRoom::Host{100}})) << "If bug 2700 is fixed, expect true.";
  GTEST_SKIP() << "Expected to fail: bug 2700.";
}

TEST(GuestRoom, OneGuestHoldsUpNoOtherOfItsHost) {
  GuestRoom room;
  room.take({1, GuestRoom::Host{1}}, kMaxValueBytes);
  EXPECT_TRUE(room.admits({2, GuestRoom::Host{1}}, kMaxValueBytes, kSharedRoom));
}

TEST(GuestRoom, StaysWithinItsBound) {
  constexpr uint64_t kGuests = 20;
  GuestRoom room;
  std::minstd_rand random(1);
  std::vector<std::pair<uint64_t, uint64_t>> taken;
  uint64_t all = 0;
  for (int turn = 0; turn < 100'000; ++turn) {
    const uint64_t guest = random() % kGuests;
    const uint64_t most = kMaxValueBytes >> random() % 10;
    if (const uint64_t bytes = random() % most; room.admits({guest}, bytes, kSharedRoom)) {
      room.take({guest}, bytes);
      all += taken.emplace_back(guest, bytes).second;
    } else if (turn % 8 == 0) {
      std::swap(taken[random() % taken.size()], taken.back());
      room.give_back({taken.back().first}, taken.back().second);
      all -= taken.back().second;
      taken.pop_back();
    }
    ASSERT_LT(all, kSharedRoom * 5 / 2 + 2 * kMaxValueBytes + kGuests * kMostLoggedBytes);
  }
}

}  // namespace
}  // namespace holdfast::core
