#include "harness/bench_data.h"

#include <algorithm>
#include <cstring>
#include <random>

namespace holdfast::bench {
namespace {

constexpr size_t kPageBytes = 4096;

}  // namespace

ValuePattern::ValuePattern(size_t size) : bytes_(size, '\0') {
  std::mt19937_64 random(size);
  for (size_t at = 0; at < size; at += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(&bytes_[at], &word, std::min(sizeof word, size - at));
  }
}

void ValuePattern::fill(std::string& value, Stamp stamp) const {
  if (value.empty()) value = bytes_;
  for (size_t at = 0; at < size(); at += kPageBytes) {
    std::memcpy(&value[at], &stamp, std::min(sizeof stamp, size() - at));
  }
}

std::optional<Stamp> ValuePattern::check(std::string_view value) const {
  if (value.size() != size()) return std::nullopt;
  Stamp stamp;
  std::memcpy(&stamp, value.data(), sizeof stamp);
  for (size_t at = 0; at < size(); at += kPageBytes) {
    const size_t page = std::min(kPageBytes, size() - at);
    const size_t head = std::min(sizeof stamp, page);
    if (std::memcmp(&value[at], &stamp, head) != 0 ||
        value.compare(at + head, page - head, bytes_, at + head, page - head) != 0) {
      return std::nullopt;
    }
  }
  return stamp;
}

void name_key(std::string& name, char family, uint32_t key) {
  name.assign("load/?0000000000", kKeyBytes);
  name[5] = family;
  for (size_t at = kKeyBytes; key != 0; key /= 10) name[--at] = static_cast<char>('0' + key % 10);
}

}  // namespace holdfast::bench
