#pragma once

#include <algorithm>

#include "client/recipes/arrays.h"
#include "testing/sim/ensemble/program.h"

// What the programs of the ensemble's trials share.
namespace holdfast::sim {

// As an application would: every recipe may be repeated after an error.
template <class Step>
auto surely(const Step& step) {
  while (true) {
    try {
      return step();
    } catch (const CallFailed& failed) {
      const Status status = failed.outcome.status;
      if (status != Status::kUnavailable && status != Status::kUnknown) throw;
    }
  }
}

inline void require(bool holds, std::string_view property, const std::string& detail) {
  if (!holds) throw Violation(property, detail);
}

// Every element of an array is its stamp, so a torn one shows.
struct Stamped {
  uint64_t stamp = 0;
  Version version = 0;
  bool operator==(const Stamped&) const = default;
};

inline Stamped read_stamped(absl::FunctionRef<Version(const ArrayRead&)> get) {
  std::vector<uint64_t> elements;
  const auto place = [&](const ArrayShape& shape) {
    elements.assign(shape.extents.at(0), 0);
    return reinterpret_cast<char*>(elements.data());
  };
  const Version version = surely([&] { return get({{}, {}, place}); });
  if (version == 0) return {};
  require(std::ranges::count(elements, elements[0]) == std::ssize(elements), "array", "it is torn");
  return {elements[0], version};
}

}  // namespace holdfast::sim
