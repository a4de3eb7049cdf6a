#pragma once

#include <map>
#include <set>
#include <string>

#include "base/log_keys.h"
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

  // A log's keys all count for the erasure that takes its length, as a later log may overwrite some
  // before the second scan. So that scan's erases of records must not be counted.
  [[nodiscard]] int64_t keys_of_ended_logs() const;

  // These two may be repeated after a failure.
  void erase_roots(Client& client);         // After the first scan's last erase.
  void erase_strays(Client& client) const;  // After the second's.

 private:
  struct Log {
    Version newest = 0;               // That is to go. A later log has the same keys.
    int64_t first = kMostLogRecords;  // Of the records that it still has.
    std::map<int64_t, int64_t> keys;  // By the tag of each length that may have been erased.

    void count(int64_t counter);
  };

  void end_logs(Client& client);

  std::string prefix_;
  std::set<std::string> roots_;  // The key of each that says what the others are.
  std::set<std::string, std::less<>> folders_;
  std::map<std::string, Log, std::less<>> logs_;  // By length key.
  bool has_ledger_ = false;
};

}  // namespace holdfast::core
