#include "protocol/flow/patience.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

// After waits of 5 ms, of which one in `period` takes `slow` instead.
Duration limit_after(Patience& patience, int period, Duration slow) {
  for (int wait = 1; wait <= 400; ++wait)
    patience.note(wait % period == 0 ? slow : milliseconds(5));
  return patience.limit();
}

TEST(Patience, DoesNotLearnToSitOutRarePauses) {
  Patience patience(milliseconds(8), milliseconds(100));
  EXPECT_EQ(patience.limit(), milliseconds(100));
  EXPECT_EQ(limit_after(patience, 30, milliseconds(500)), milliseconds(10));
}

TEST(Patience, OutlastsWaitsThatAreCommonForAsLongAsTheyAre) {
  Patience patience(milliseconds(8), milliseconds(8));
  EXPECT_EQ(limit_after(patience, 10, milliseconds(200)), milliseconds(400));
  EXPECT_EQ(limit_after(patience, 1, milliseconds(1)), milliseconds(8));
}

}  // namespace
}  // namespace holdfast::core
