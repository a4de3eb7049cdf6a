#pragma once

#include <span>

#include "testing/harness/history/history.h"

namespace holdfast::harness {

struct SearchResult {
  enum class Kind : uint8_t { kFound, kNone, kGaveUp };
  Kind kind = Kind::kFound;
  const Record* stuck = nullptr;  // With kNone, the latest answer that an order got as far as.
};

// Looks for an order of one key's calls that explains every answer, in which each write whose
// result stayed unknown happens at most once. KeyOrder cannot tell which of those did what. This is
// exact, but can take exponential time, so it gives up after a number of steps that is linear in
// the calls. `calls` are as for KeyOrder.
SearchResult search_order(std::span<const Record> calls);

}  // namespace holdfast::harness
