#pragma once

#include <optional>
#include <string>

#include "wire/call.h"
#include "wire/replication_messages.h"

namespace holdfast::core {

// A small get that visits one rank on the node of each member of its range's list. See
// peer/walker.h.
struct Walk {
  Member origin;
  uint64_t number = 0;  // As in ReturnPath.
  Term term;
  Rank entry;              // The first rank that it visits. It ends there too.
  uint32_t plane = 0;      // Picks the rank that it visits on each other node.
  uint32_t confirmed = 0;  // A bit for each member of the list, in its order.
  bool is_reversed = false;
  uint64_t stamp = 0;       // When it left the entry. 0 if it has waited since, or is not timed.
  bool is_crowded = false;  // As in Sharing.
  std::string key;          // Until there is an answer.
  std::optional<Outcome> answer;  // It counts once every member is confirmed.
  uint32_t benched =
      0;  // Like `confirmed`: those that it leaves out. The leader has the last word.
  HOLDFAST_FIELDS(origin, number, term, entry, plane, confirmed, is_reversed, stamp, is_crowded,
                  key, answer, benched)
};

}  // namespace holdfast::core
