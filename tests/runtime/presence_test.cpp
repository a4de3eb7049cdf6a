#include "runtime/presence.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace holdfast::core {
namespace {

std::string own_name() { return "holdfast-test/" + std::to_string(getpid()); }

TEST(Presence, IsSeenWhileItIsHeldHoweverOftenThatIsAsked) {
  const PresenceWatch watch(own_name());
  for (int life = 0; life < 2; ++life) {
    EXPECT_FALSE(watch.exists());
    const Presence presence(own_name());
    for (int look = 0; look < 10'000; ++look) ASSERT_TRUE(watch.exists());
  }
}

TEST(Presence, AnotherUsersDoesNotCount) {
  constexpr uid_t kNobody = 65534;
  if (geteuid() != 0 || seteuid(kNobody) != 0) GTEST_SKIP() << "it needs root";
  const Presence theirs(own_name());
  ASSERT_EQ(seteuid(0), 0);
  EXPECT_FALSE(PresenceWatch(own_name()).exists());
}

}  // namespace
}  // namespace holdfast::core
