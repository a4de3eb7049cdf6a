#include "client/api/scope.h"

#include <fmt/format.h>

#include <stdexcept>

#include "client/recipes/hidden_keys.h"

namespace holdfast::core {

Scope Scope::narrowed(std::string_view prefix, bool is_read_only) const {
  if (prefix.size() >= kMaxNameBytes - prefix_.size()) {
    throw std::invalid_argument(
        fmt::format("a handle's prefix has under {} bytes, and this one would have {}",
                    kMaxNameBytes, prefix_.size() + prefix.size()));
  }
  // With one, the prefix and a key could together spell the mark of the library's own keys.
  if (prefix.find('\0') != std::string_view::npos) {
    throw std::invalid_argument("a handle's prefix must not contain a NUL byte");
  }
  Scope inner = *this;
  inner.prefix_ += prefix;
  inner.is_read_only_ |= is_read_only;
  return inner;
}

std::string Scope::full_name(std::string_view name) const {
  std::string full;
  if (name.empty()) return full;
  full.reserve(prefix_.size() + name.size());
  full.append(prefix_).append(name);
  return full;
}

}  // namespace holdfast::core
