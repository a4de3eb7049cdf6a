#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>
#include <vector>

namespace holdfast::core {

// A set of keys in the order of their bytes. Each key is stored as its difference from the one
// before it, which for most programs' keys is a few bytes. See journal/listings.md.
class KeyIndex {
 public:
  void add(std::string_view key);
  void remove(std::string_view key);
  // Visits the keys from `from` on, until `visit` returns false. Returns false if it did.
  bool walk(std::string_view from, absl::FunctionRef<bool(std::string_view)> visit) const;

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] size_t memory_bytes() const { return memory_bytes_; }

 private:
  // For each key: how many bytes it shares with the one before, how many follow, and those.
  using Run = std::vector<char>;
  // By a bound that is above all keys of earlier runs, and above none of its own.
  using Runs = absl::btree_map<std::string, Run, std::less<>>;

  void replace(Run& run, size_t begin, size_t end, std::string_view with);
  void adopt(std::string_view bound, std::string_view entries);
  void discard(Runs::iterator run);
  void split(Runs::iterator run);
  void join_with_next(Runs::iterator run);

  Runs runs_;  // The first one's bound is empty.
  size_t size_ = 0;
  size_t memory_bytes_ = 0;
};

}  // namespace holdfast::core
