#pragma once

#include <string>
#include <vector>

#include "node/runtime/exposed_socket.h"

namespace holdfast::core {

// A switch that processes on this host can read if they have its key, and that nobody else can
// turn. It needs no proof of anybody's user, which a user namespace may deny.
//
// Each turn takes one more local name, which only the key foretells. All are kept, so that those
// who have seen one cannot take it.
class SecretSwitch {
 public:
  SecretSwitch();                                                   // Off.
  explicit SecretSwitch(std::string key) : key_(std::move(key)) {}  // It must be as secret.
  [[nodiscard]] const std::string& key() const { return key_; }
  void turn(bool is_on);

  [[nodiscard]] static size_t turns_of(const std::string& key);
  [[nodiscard]] static bool is_on(const std::string& key) { return turns_of(key) % 2 == 1; }

 private:
  const std::string key_;
  std::vector<ExposedSocket> turns_;
};

}  // namespace holdfast::core
