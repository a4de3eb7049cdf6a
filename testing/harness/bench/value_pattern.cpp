#include "testing/harness/bench/value_pattern.h"

#include <algorithm>
#include <cstring>
#include <random>

namespace holdfast::bench {
namespace {

constexpr size_t kPageBytes = 4096;

Stamp page_head(Stamp stamp, size_t at) {
  stamp.number += uint64_t{at} << 32;
  return stamp;
}

}  // namespace

ValuePattern::ValuePattern(size_t size) : size_(size), page_(kPageBytes, '\0') {
  std::mt19937 random(size);
  std::ranges::generate(page_, [&] { return static_cast<char>(random()); });
}

void ValuePattern::fill(std::string& value, Stamp stamp) const {
  value.reserve(size_);
  while (value.size() < size_) value.append(page_, 0, size_ - value.size());
  for (size_t at = 0; at < size_; at += kPageBytes) {
    const Stamp head = page_head(stamp, at);
    std::memcpy(&value[at], &head, std::min(sizeof head, size_ - at));
  }
}

std::optional<Stamp> ValuePattern::check(std::string_view value) const {
  if (value.size() != size_) return std::nullopt;
  Stamp stamp;
  std::memcpy(&stamp, value.data(), sizeof stamp);
  for (size_t at = 0; at < size_; at += kPageBytes) {
    const Stamp head = page_head(stamp, at);
    const std::string_view page = value.substr(at, kPageBytes);
    const size_t head_size = std::min(sizeof head, page.size());
    if (std::memcmp(page.data(), &head, head_size) != 0 ||
        !std::string_view(page_).substr(head_size).starts_with(page.substr(head_size))) {
      return std::nullopt;
    }
  }
  return stamp;
}

}  // namespace holdfast::bench
