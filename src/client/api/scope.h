#pragma once

#include <string>
#include <string_view>

namespace holdfast::core {

// What one handle of a store may touch. A handle cannot name anything outside its prefix, as every
// key and name that it is given gets the prefix in front. See journal/confined-handles.md.
class Scope {
 public:
  static constexpr const char* kReadOnly =
      "this handle is read-only, and nothing changed; write through one that is not";

  // Never wider than this one. Throws std::invalid_argument for a prefix that no handle may have.
  [[nodiscard]] Scope narrowed(std::string_view prefix, bool is_read_only) const;

  [[nodiscard]] const std::string& prefix() const { return prefix_; }
  [[nodiscard]] bool is_read_only() const { return is_read_only_; }
  // What the store calls a key or a name. An empty one stays empty, so that it is refused as usual.
  [[nodiscard]] std::string full_name(std::string_view name) const;

 private:
  std::string prefix_;
  bool is_read_only_ = false;
};

}  // namespace holdfast::core
