#include "guest/link_credit.h"

#include <gtest/gtest.h>

#include <vector>

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

// Senders that always have more share one link, which has a queue without end.
TEST(LinkCredit, SendersFillALinkOfAnySpeedAndLengthShareItAndKeepItsQueueShort) {
  constexpr uint64_t kPiece = RateWindow::kLeastBytes / 2;
  constexpr uint64_t kSenders = 3;
  for (const Duration per_piece : {1300us, 130us, 13us}) {  // About 0.1, 1 and 10 Gbit/s.
    for (const Duration round_trip : {100us, 50'000us}) {
      std::vector<LinkCredit> senders(kSenders);
      std::vector<double> carried(kSenders);
      std::deque<std::pair<Time, size_t>> arrivals;
      Time now{1h};
      Time link_free = now;
      Duration longest_queue{};
      for (const Time start = now; now < start + 20s;) {
        for (size_t index = 0; index < kSenders; ++index) {
          while (now >= start + index * 1s && senders[index].room(now) >= kPiece) {
            senders[index].take(kPiece, now);
            link_free = std::max(link_free, now) + per_piece;
            arrivals.emplace_back(link_free + round_trip, index);
          }
        }
        const auto [when, index] = arrivals.front();
        arrivals.pop_front();
        senders[index].give_back(now = when);
        if (now < start + 10s) continue;
        ++carried[index];
        longest_queue = std::max(longest_queue, link_free - now);
      }
      const auto capacity = static_cast<double>(10s / per_piece);
      EXPECT_GE(carried[0] + carried[1] + carried[2], 0.95 * capacity);
      EXPECT_GE(std::ranges::min(carried), 0.1 * capacity) << per_piece.count();
      EXPECT_LE(longest_queue, 50ms + round_trip) << per_piece.count() << " " << round_trip.count();
    }
  }
}

}  // namespace
}  // namespace holdfast::core
