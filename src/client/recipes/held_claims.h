#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>

namespace holdfast::core {

class Client;

// The claims that a guest may hold. No view shows that a guest has ended, so it gives them back
// itself. Thread-safe.
class HeldClaims {
 public:
  void add(uint64_t claim, const std::string& page_key);
  void remove(uint64_t claim);
  [[nodiscard]] bool empty();
  // Ends their leases. If a call throws, the rest stay for a repeat.
  // With `has_crashed`, the same write counts that, as the gateway learns of it only later.
  void give_back(Client& client, bool has_crashed);

 private:
  static constexpr size_t kMostKept = 65536;  // A further one is left to its lease.

  std::mutex mutex_;
  std::map<uint64_t, std::string> pages_;  // By claim.
};

}  // namespace holdfast::core
