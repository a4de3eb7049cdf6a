#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace holdfast::bench {

// Names one put. No two puts of a run carry the same bytes.
struct Stamp {
  uint32_t key = 0;
  uint32_t writer = 0;
  uint64_t number = 0;  // Counts the writer's puts from 1. The first fill of the store has 0.
  bool operator==(const Stamp&) const = default;
};

// Values of one size. Every page starts with the stamp and its own place, so a value pieced
// together wrongly is noticed. The rest repeats one random page, so a put rewrites little and a
// check reads little but the value. The workload's own values would slow large puts by 6 to 9%.
class ValuePattern {
 public:
  explicit ValuePattern(size_t size);  // At least sizeof(Stamp).

  // `value` is empty, or was filled by this pattern before.
  void fill(std::string& value, Stamp stamp) const;
  // Compares every byte. Returns nothing unless fill() could have made `value`.
  [[nodiscard]] std::optional<Stamp> check(std::string_view value) const;
  [[nodiscard]] size_t size() const { return size_; }

 private:
  size_t size_;
  std::string page_;
};

}  // namespace holdfast::bench
