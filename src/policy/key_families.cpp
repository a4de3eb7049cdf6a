#include "policy/key_families.h"

#include <algorithm>

namespace holdfast::core {
namespace {

constexpr size_t kMostFamilies = 8;
constexpr size_t kLongestPattern = 128;
constexpr char kAnyNumber = '\0';

enum class Kinship : uint8_t { kNone, kOtherNumbers, kCovered };

std::string_view take_digits(std::string_view& text) {
  const auto is_numeral = [](char each) {
    return each == kAnyNumber || (each >= '0' && each <= '9');
  };
  const std::string_view number(text.begin(), std::ranges::find_if_not(text, is_numeral));
  text.remove_prefix(number.size());
  return number;
}

// If they are kin, `widened` gets the pattern that covers both.
Kinship compare(std::string_view pattern, std::string_view key, std::string* widened = nullptr) {
  constexpr std::string_view kAny(&kAnyNumber, 1);
  for (Kinship found = Kinship::kCovered;; pattern.remove_prefix(1), key.remove_prefix(1)) {
    const std::string_view known = take_digits(pattern);
    const std::string_view given = take_digits(key);
    if (known.empty() != given.empty()) return Kinship::kNone;
    if (known != given && known != kAny) found = Kinship::kOtherNumbers;
    if (widened != nullptr) *widened += known == given ? known : kAny;
    if (pattern.empty() || key.empty()) return pattern == key ? found : Kinship::kNone;
    if (pattern.front() != key.front()) return Kinship::kNone;
    if (widened != nullptr) *widened += key.front();
  }
}

}  // namespace

void KeyFamilies::add(std::string_view key) {
  if (key.size() > kLongestPattern) return;
  for (std::string& pattern : patterns) {
    const Kinship kinship = compare(pattern, key);
    if (kinship == Kinship::kOtherNumbers) {
      std::string widened;
      compare(pattern, key, &widened);
      pattern = std::move(widened);
    }
    if (kinship != Kinship::kNone) return;
  }
  if (patterns.size() < kMostFamilies) patterns.emplace_back(key);
}

bool KeyFamilies::has(std::string_view key) const {
  return std::ranges::any_of(patterns, [&](const std::string& pattern) {
    return pattern != key && compare(pattern, key) == Kinship::kCovered;
  });
}

}  // namespace holdfast::core
