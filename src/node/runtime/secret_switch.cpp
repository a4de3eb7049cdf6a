#include "node/runtime/secret_switch.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "node/runtime/local_socket.h"

namespace holdfast::core {
namespace {

std::string name_of_turn(const std::string& key, size_t turn) {
  return fmt::format("holdfast-switch/{:02x}",
                     fmt::join(secret_from(fmt::format("{}/{}", key, turn)), ""));
}

}  // namespace

SecretSwitch::SecretSwitch() : key_(fmt::format("{:02x}", fmt::join(random_secret(), ""))) {}

// With no descriptor left for a turn, the switch is off.
void SecretSwitch::turn(bool is_on) {
  if ((turns_.size() % 2 == 1) == is_on) return;
  if (!turns_.emplace_back(mark_locally(name_of_turn(key_, turns_.size())))) turns_.clear();
}

size_t SecretSwitch::turns_of(const std::string& key) {
  size_t turns = 0;
  while (!key.empty() && is_marked_locally(name_of_turn(key, turns))) ++turns;
  return turns;
}

}  // namespace holdfast::core
