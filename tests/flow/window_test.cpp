#include "protocol/flow/window.h"

#include <gtest/gtest.h>

#include <queue>

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

// Senders that always have more, and share one port that serves them in order.
struct Port {
  struct Result {
    double busy_share = 0;
    Duration longest_queue{};
    std::vector<uint64_t> carried;
  };

  // Measures the second half of the run.
  [[nodiscard]] Result run() const {
    const Time end(20s);
    Lateness lateness;
    for (int wake = 0; wake < 100; ++wake) lateness.note(wake_up, {});
    std::deque<Window> windows;
    for (uint32_t index = 0; index < senders; ++index)
      windows.emplace_back(senders, 4, lateness, Time{});
    std::queue<std::tuple<Time, uint32_t, Window::Ticket>> answers;
    Result result{.carried = std::vector<uint64_t>(senders)};
    const Duration sending(bytes / bytes_per_microsecond);
    Time free_at;
    for (Time now; now < end; now += 100us) {
      for (; !answers.empty() && std::get<0>(answers.front()) <= now; answers.pop()) {
        auto& [when, index, ticket] = answers.front();
        windows[index].on_answer(ticket, now);
        if (now < Time(10s)) continue;
        result.carried[index] += bytes;
        result.busy_share += std::chrono::duration<double>(sending) / 10s;
        result.longest_queue = std::max(result.longest_queue, free_at - now);
      }
      for (uint32_t index = 0; index < senders; ++index) {
        Window& window = windows[index];
        for (window.review(now); window.room_at(Track::kSmall, bytes) <= now;) {
          free_at = std::max(free_at, now) + sending;
          answers.emplace(free_at + latency + 4 * wake_up, index, window.take({bytes}, 0, now));
        }
      }
    }
    return result;
  }

  uint32_t senders = 1;
  uint64_t bytes_per_microsecond = 125;
  uint64_t bytes = 16'000;
  Duration latency = 200us;
  Duration wake_up{};
};

TEST(Window, KeepsAPortBusyAndItsQueueShort) {
  for (const uint32_t senders : {1, 8, 64}) {
    const Port::Result result = Port{.senders = senders}.run();
    EXPECT_GT(result.busy_share, 0.95) << senders;
    EXPECT_LT(result.longest_queue, 80ms) << senders;
    const auto [least, most] = std::ranges::minmax(result.carried);
    EXPECT_GT(least * 3, most * 2) << senders;
  }
}

TEST(Window, ALostMessageAmongPromptAnswersDoesNotHoldUpALargeOne) {
  const Lateness lateness;
  Window window(/*ranks_per_node=*/32, 4, lateness, Time{});
  Window::Ticket first = window.take({100}, 0, Time{});
  // These two form the second round.
  window.take({100}, 1, Time{});
  Window::Ticket large = window.take({16'000}, 0, Time{});
  window.on_answer(first, Time(1ms));
  window.on_answer(large, Time(2ms));
  window.review(Time(400ms));
  EXPECT_LE(window.room_at(Track::kSmall, 16'000), Time(400ms));
}

TEST(Window, SendsLessThanOneMessageARoundTripIfItMust) {
  // One message from each would take 340 ms.
  const Port::Result result = Port{.senders = 256, .bytes_per_microsecond = 12}.run();
  EXPECT_GT(result.busy_share, 0.8);
  EXPECT_LT(result.longest_queue, 300ms);
}

TEST(Window, StaysOpenOnALongPath) { EXPECT_GT((Port{.latency = 40ms}.run().busy_share), 0.95); }

TEST(Window, StaysOpenOnABusyProcessor) {
  EXPECT_GT((Port{.wake_up = 20ms}.run().busy_share), 0.95);
}

class OneWindow : public testing::Test {
 protected:
  Lateness lateness;
  Window window{1, 4, lateness, {}};
  const uint64_t initial = window.size();
};

TEST_F(OneWindow, AFullBulkLaneLeavesRoomForSmallMessages) {
  window.take({.bulk = initial}, 0, {});
  EXPECT_EQ(window.room_at(Track::kBulk, 1), kNever);
  EXPECT_LE(window.room_at(Track::kSmall, initial), Time{});
}

TEST_F(OneWindow, OverdueFlightsCountAgainstTheirDestinationAlone) {
  Window::Ticket ticket = window.take({initial}, 7, {});
  const Time overdue = window.review({});
  EXPECT_FALSE(window.is_stuck(7));
  window.review(overdue);
  EXPECT_LE(window.room_at(Track::kSmall, 1), overdue);
  EXPECT_TRUE(window.is_stuck(7));
  EXPECT_FALSE(window.is_stuck(8));
  window.on_answer(ticket, overdue);
  EXPECT_FALSE(window.is_stuck(7));
}

// Returns the window after 100 rounds, each of a whole window over that path.
uint64_t fill(Window& window, Time& now, BaseDelays::Path path, Duration delay) {
  for (int round = 0; round < 100; ++round) {
    window.review(now);
    Window::Ticket ticket =
        window.take({std::min<uint64_t>(window.size(), 64 << 20)}, 0, now, path);
    window.on_answer(ticket, now += delay);
  }
  return window.size();
}

TEST_F(OneWindow, ALongerPathIsNotTakenForAQueue) {
  Time now;
  EXPECT_GE(fill(window, now, 1, 200us), 64 << 20);
  EXPECT_GE(fill(window, now, 2, 25ms), 64 << 20);
}

TEST_F(OneWindow, APathThatHasBecomeLongerIsRelearnt) {
  Time now;
  fill(window, now, 1, 200us);
  EXPECT_LT(fill(window, now, 1, 25ms), 1 << 20);
  while (now < Time(25s)) fill(window, now, 1, 25ms);
  EXPECT_GE(window.size(), 64 << 20);
}

TEST_F(OneWindow, GrowsOnlyWithUseAndFadesWithout) {
  Time now;
  const auto exchange = [&](uint64_t bytes) {
    for (int round = 0; round < 100; ++round) {
      Window::Ticket ticket = window.take({bytes}, 0, now);
      window.on_answer(ticket, now += 100us);
    }
  };
  exchange(100);
  EXPECT_EQ(window.size(), initial);
  exchange(8 * initial);
  EXPECT_GE(window.size(), 16 * initial);
  window.review(now + 10s);
  EXPECT_EQ(window.size(), initial);
}

}  // namespace
}  // namespace holdfast::core
