#include "node/runtime/presence.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <optional>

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

TEST(Presence, IsHeldByOneProcessThoughAnotherUserTookTheNameFirst) {
  constexpr uid_t kOther = 54321;
  if (geteuid() != 0 || seteuid(kOther) != 0) GTEST_SKIP() << "it needs root";
  std::optional<Presence> theirs(own_name());
  ASSERT_EQ(seteuid(0), 0);
  const Presence ours(own_name());
  EXPECT_TRUE(ours.is_held());
  for (int turn = 0; turn < 2; ++turn, theirs.reset()) {
    EXPECT_TRUE(PresenceWatch(own_name()).exists());
    EXPECT_FALSE(Presence(own_name()).is_held());
  }
}

TEST(Presence, IsSeenWithAFullBacklog) {
  const Presence presence(own_name());
  for (int look = 0; look < SOMAXCONN + 10; ++look) ASSERT_TRUE(PresenceWatch(own_name()).exists());
}

}  // namespace
}  // namespace holdfast::core
