#pragma once

#include <bit>
#include <cstdint>

namespace holdfast::core::models {

using Set = uint8_t;  // A bit for each member.

constexpr Set only(int member) { return 1U << member; }
constexpr Set the_first(int members) { return only(members) - 1; }
constexpr Set except(Set set, Set others) { return set & ~others; }
constexpr bool has(Set set, int member) { return (set & only(member)) != 0; }
constexpr int count_of(Set set) { return std::popcount(set); }

template <class Predicate>
Set those_of(Set set, Predicate is_chosen) {
  Set chosen = 0;
  for (int member = 0; set >> member != 0; ++member) {
    if (has(set, member) && is_chosen(member)) chosen |= only(member);
  }
  return chosen;
}

template <class Visit>
void for_each_member(Set set, Visit visit) {
  for (int member = 0; set >> member != 0; ++member) {
    if (has(set, member)) visit(member);
  }
}

template <class Visit>
void for_each_subset(Set set, Visit visit) {
  for (Set part = set;; part = (part - 1) & set) {
    visit(part);
    if (part == 0) return;
  }
}

}  // namespace holdfast::core::models
