#include "protocol/peer/tickets.h"

#include "tests/replication/one_rank.h"

namespace holdfast::core {
namespace {

class OldTickets : public OneRank {};

// A settle that waits has a deadline, and one that is refused has none.
TEST_F(OldTickets, AreForgottenOnlyOnceTheyAreSettled) {
  Tickets tickets(context, 1);
  const uint64_t first = tickets.issue(0);
  for (uint64_t number = 1; number <= 262'144; ++number) tickets.issue(number);
  const Time deadline = context.now + std::chrono::seconds(1);
  tickets.settle(1, first, deadline, /*is_patient=*/false);
  EXPECT_EQ(tickets.tick({}), deadline);
  tickets.resolve(0, {Status::kCancelled});
  tickets.settle(2, first, deadline, /*is_patient=*/false);
  EXPECT_EQ(tickets.tick({}), kNever);
}

}  // namespace
}  // namespace holdfast::core
