#pragma once

#include "client/recipes/checkpoint_record.h"
#include "client/recipes/client.h"

namespace holdfast::core {

// Counts the stored parts of one save by adds, so that no writer waits for another or tries again.
// A few parts share a counter, in which each has a bit. Whoever finds such a counter full adds to a
// total, and whoever finds the total high enough reads all counters. The total may be too high, as
// a put may be repeated, and that only costs such a read.
class PartTally {
 public:
  PartTally(Client& client, std::string_view name, const SavedStep& save);

  // Returns about the bytes of all parts, if all are stored now. Only the part's one writer may
  // call it, with `is_again` if it has tried before.
  std::optional<uint64_t> mark(uint32_t part, uint64_t bytes, bool is_again);
  // Appends the keys that the marks of these parts make.
  void list_keys(uint32_t first_part, uint32_t count, std::vector<std::string>& keys) const;

 private:
  [[nodiscard]] std::string key_of(uint32_t counter) const;
  [[nodiscard]] uint32_t counters() const;
  [[nodiscard]] bool is_full(uint32_t counter, uint64_t value) const;
  std::optional<uint64_t> read_all();

  Client& client_;
  std::string total_key_;
  uint32_t parts_;
};

}  // namespace holdfast::core
