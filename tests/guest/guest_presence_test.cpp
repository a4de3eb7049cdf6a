#include "node/guest/guest_presence.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

// A packet comes every 200 ms, and each has been 3 s on its way.
Time hear_old_packets(GuestPresence& presence, Time now, Duration span) {
  for (const Time end = now + span; now < end;) {
    now += 200ms;
    presence.on_packet(now);
    presence.on_date(now - 3s, now);
  }
  return now;
}

TEST(GuestPresence, AnAnswerHoldsBehindALongQueueButNotAcrossAGap) {
  GuestPresence presence;
  const Time asked = hear_old_packets(presence, Time(1h), 1s);
  ASSERT_TRUE(presence.should_ask(asked));
  Time now = hear_old_packets(presence, asked, 3s);
  EXPECT_FALSE(presence.is_present(now));
  EXPECT_FALSE(presence.should_ask(now));
  presence.on_answer(asked, now);
  now = hear_old_packets(presence, now, 10s);
  EXPECT_TRUE(presence.is_present(now));

  now = hear_old_packets(presence, now + 20s, 200ms);
  presence.on_answer(asked, now);
  EXPECT_FALSE(presence.is_present(now));
  presence.on_date(now + 1s, now);
  EXPECT_FALSE(presence.is_present(now));
  presence.on_date(now, now);
  EXPECT_TRUE(presence.is_present(now));
}

}  // namespace
}  // namespace holdfast::core
