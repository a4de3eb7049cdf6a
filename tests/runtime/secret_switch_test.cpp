#include "node/runtime/secret_switch.h"

#include <gtest/gtest.h>

#include <fstream>
#include <set>

#include "node/runtime/local_socket.h"

namespace holdfast::core {
namespace {

// As any user can see them.
std::set<std::string> names_of_switches() {
  std::set<std::string> names;
  std::ifstream sockets("/proc/net/unix");
  for (std::string word; sockets >> word;) {
    if (word.starts_with("@holdfast-switch/")) names.insert(word.substr(1, word.find('@', 1) - 1));
  }
  return names;
}

TEST(SecretSwitch, ShowsItsLastTurnUntilItEnds) {
  std::optional<SecretSwitch> own(std::in_place);
  const SecretSwitch other;
  const std::string key = own->key();
  for (const bool is_on : {false, true, true, false, false, true}) {
    own->turn(is_on);
    EXPECT_EQ(SecretSwitch::is_on(key), is_on);
    EXPECT_FALSE(SecretSwitch::is_on(other.key()));
  }
  own.reset();
  EXPECT_FALSE(SecretSwitch::is_on(key));
}

TEST(SecretSwitch, IsNotTurnedByThoseWhoHaveSeenIt) {
  SecretSwitch own;
  own.turn(true);
  const std::set<std::string> seen = names_of_switches();
  ASSERT_FALSE(seen.empty());
  own.turn(false);
  std::vector<ExposedSocket> taken;
  taken.reserve(seen.size());
  for (const std::string& name : seen) taken.push_back(mark_locally(name));
  EXPECT_FALSE(SecretSwitch::is_on(own.key()));
}

}  // namespace
}  // namespace holdfast::core
