#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/prefix_limit.h"
#include "protocol/storage/row.h"

namespace holdfast::core {

// The job's memory that some rows take under each limited prefix, with all copies and fragments.
class PrefixTally {
 public:
  struct Change {
    uint32_t prefixes = 0;  // Those that it counts for, as a mask.
    int64_t bytes = 0;

    [[nodiscard]] bool concerns(size_t prefix) const { return (prefixes >> prefix & 1U) != 0; }
  };

  PrefixTally(std::span<const PrefixLimit> limits, uint32_t copies);

  [[nodiscard]] uint32_t prefixes_of(std::string_view key) const;
  [[nodiscard]] int64_t cost_of(std::string_view key, const Value& value) const;
  [[nodiscard]] int64_t cost_of(const std::optional<Row>& row) const;

  void add(Change change);
  [[nodiscard]] int64_t bytes(size_t prefix) const { return sums_[prefix].bytes; }

 private:
  struct Sum {
    std::string prefix;
    int64_t bytes = 0;
  };

  [[nodiscard]] int64_t cost_of(size_t row_bytes, const std::optional<Head>& head) const;

  std::vector<Sum> sums_;
  uint32_t copies_;
};

}  // namespace holdfast::core
