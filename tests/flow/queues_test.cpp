#include "flow/queues.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

constexpr Time kThaw{seconds(10)};

TEST(Queues, PausesAreNone) {
  Queues queues;
  for (const Time thaw : {kThaw, kThaw + seconds(1)}) {
    for (const int waited : {500, 400, 300}) queues.note(milliseconds(waited), thaw);
    queues.note(milliseconds(1), thaw + milliseconds(1));
    EXPECT_FALSE(queues.stand(thaw + milliseconds(1)));
  }
}

TEST(Queues, OneStandsForASecondOnceWhatWasSentAfterASlowAnswerIsSlowToo) {
  Queues queues;
  queues.note(milliseconds(200), kThaw);
  queues.note(milliseconds(200), kThaw + milliseconds(190));
  queues.note(milliseconds(200), kThaw + milliseconds(210));
  EXPECT_TRUE(queues.stand(kThaw + milliseconds(1200)));
  EXPECT_FALSE(queues.stand(kThaw + milliseconds(1210)));
}

}  // namespace
}  // namespace holdfast::core
