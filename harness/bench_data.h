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

// Values of one size: incompressible bytes with the stamp at the head of every page, so that a
// value pieced together from two puts is noticed.
class ValuePattern {
 public:
  explicit ValuePattern(size_t size);  // At least sizeof(Stamp).

  // `value` is empty, or was filled by this pattern before.
  void fill(std::string& value, Stamp stamp) const;
  // Compares every byte. Returns nothing unless fill() could have made `value`.
  [[nodiscard]] std::optional<Stamp> check(std::string_view value) const;
  [[nodiscard]] size_t size() const { return bytes_.size(); }

 private:
  std::string bytes_;
};

inline constexpr size_t kKeyBytes = 16;
// Writes the name of key number `key`, of kKeyBytes bytes. `family` keeps workloads apart.
void name_key(std::string& name, char family, uint32_t key);

}  // namespace holdfast::bench
