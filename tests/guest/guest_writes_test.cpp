#include "node/guest/guest_writes.h"

#include <gmock/gmock.h>

namespace holdfast::core {
namespace {

TEST(GuestWrites, AnOldTicketIsForgottenOnlyOnceItIsSettled) {
  constexpr size_t kPromised = 262'144;
  GuestWrites writes;
  const uint64_t first = writes.doubt({}, "first");
  const uint64_t second = writes.doubt({}, "second");
  for (size_t later = 0; later < kPromised; ++later) writes.doubt({}, "later");
  ASSERT_THAT(writes.take_old_tickets(), testing::ElementsAre(first, second));
  EXPECT_THAT(writes.take_old_tickets(), testing::IsEmpty());
  writes.give_back_old_ticket(first, /*is_settled=*/false);
  writes.give_back_old_ticket(second, /*is_settled=*/true);
  EXPECT_TRUE(writes.settlement(first));
  EXPECT_FALSE(writes.settlement(second));
  EXPECT_THAT(writes.take_old_tickets(), testing::ElementsAre(first));

  EXPECT_TRUE(writes.has_room_for_doubt());
  for (size_t later = 0; later < kPromised; ++later) writes.doubt({}, "later");
  EXPECT_FALSE(writes.has_room_for_doubt());
}

}  // namespace
}  // namespace holdfast::core
