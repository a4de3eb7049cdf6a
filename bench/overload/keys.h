#pragma once

#include <string>
#include <vector>

namespace holdfast::bench {

// The one value that `key` ever has at this size.
std::string value_of(std::string_view key, size_t size);

// Keys with their values. They are made before the load starts, so that offering a call costs the
// caller next to nothing, and a get is checked by comparing.
struct Keys {
  Keys(std::vector<std::string> key_names, size_t size);

  std::vector<std::string> names;
  std::vector<std::string> values;
  size_t value_size;
};

}  // namespace holdfast::bench
