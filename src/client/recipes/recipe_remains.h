#pragma once

#include <map>
#include <set>
#include <string>

#include "client/recipes/client.h"

namespace holdfast::core {

// Ends the ledgers, checkpoints and logs of which erase_prefix may have taken a key. It spares keys
// that are written meanwhile, and a record that stayed would name others that are gone.
class RecipeRemains {
 public:
  explicit RecipeRemains(std::string prefix) : prefix_(std::move(prefix)) {}

  // For each key of the first scan. Returns whether it must wait for a second: a ledger's reader
  // takes a missing page for an empty one as long as the header stands, a model resumes from a
  // step as long as its record does, and a log with a length must have no gap.
  bool defers(std::string_view key, Version version);
  [[nodiscard]] bool has_deferred() const { return !folders_.empty() || !logs_.empty(); }
  [[nodiscard]] bool was_deferred(std::string_view key, Version version) const;

  // These two may be repeated after a failure.
  void erase_roots(Client& client);         // After the first scan's last erase.
  void erase_strays(Client& client) const;  // After the second's.

 private:
  std::string prefix_;
  std::set<std::string> roots_;  // The key of each that says what the others are.
  std::set<std::string, std::less<>> folders_;
  // By length key, the newest version that is to go. A later log has the same keys.
  std::map<std::string, Version, std::less<>> logs_;
  bool has_ledger_ = false;
};

}  // namespace holdfast::core
