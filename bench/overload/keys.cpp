#include "bench/overload/keys.h"

#include "testing/harness/load/workload.h"

namespace holdfast::bench {

std::string value_of(std::string_view key, size_t size) {
  std::string value(std::max(size, harness::kStampBytes), '\0');
  harness::fill_value(value, key, 0);
  value.erase(0, value.size() - size);  // The end of a stamp is the part that depends on the key.
  return value;
}

Keys::Keys(std::vector<std::string> key_names, size_t size)
    : names(std::move(key_names)), value_size(size) {
  for (const std::string& name : names) values.push_back(value_of(name, size));
}

}  // namespace holdfast::bench
