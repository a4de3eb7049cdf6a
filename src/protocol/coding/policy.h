#pragma once

#include "protocol/kademlia/codes.h"
#include "protocol/kademlia/price.h"
#include "protocol/membership/context.h"

// The rules and figures that primaries, coders and keepers share.
namespace holdfast::core {

// A rank codes or decodes so much, and then looks at its sockets again.
inline constexpr int64_t kCodedBytesPerTurn = kCacheStepBytes;
// Runs an encoder or a decoder while some of that `work` is left. Returns whether it is done.
bool run_steps(auto& coder, int64_t& work) {
  while (work > 0) {
    work -= kCacheStepBytes;
    if (coder.step()) return true;
  }
  return false;
}

// A keeper tells the coder so often that a fragment still waits for its turn.
inline constexpr Duration kWaitingReportPeriod = kHoldUp;
// A block that many read stays whole at its primary for so long after its last read.
inline constexpr Duration kHotBlockLife = seconds(10);

// How a new block of the range is coded. Nothing if it is kept in whole copies.
inline std::optional<CodeChoice> code_in(const View& view, RangeId range) {
  if (!view.codes_blocks()) return std::nullopt;
  return choose_code(view.layout(), range, [&](Rank rank) { return view.takes_roles(rank); });
}

inline Keepers keepers_in(const Head& head, RowSet rows) {
  Keepers keepers;
  for (uint32_t row = 0; row < head.rows.size(); ++row) {
    if (rows.has(row)) keepers.push_back(head.rows[row].keeper.rank);
  }
  return keepers;
}

// With just those rows, whether or not their keepers count.
inline Level level_of(const Layout& layout, const Head& head, RowSet rows) {
  return level_of(layout, head.data_rows, keepers_in(head, rows));
}

// Whether the keeper is up and staying. One that is leaving stores no new fragment.
inline bool counts_in(const View& view, Member keeper) {
  return view.is_current(keeper) && view.takes_roles(keeper.rank);
}

inline RowSet rows_that_count(const View& view, const Head& head, RowSet rows) {
  return head.rows_where(
      [&](uint32_t row) { return rows.has(row) && counts_in(view, head.rows[row].keeper); });
}

// Those of `rows` that are up, and would still be if leavers went in the order in which they began
// to leave, up to `keeper`. So the block never relies on one that has earlier been told it may go.
inline RowSet rows_that_outstay(const View& view, const Head& head, RowSet rows, Member keeper) {
  const auto turn = [&](Member who) { return std::pair(view.state(who.rank).leaving_since, who); };
  const bool has_turn = view.is_up(keeper) && view.is_leaving(keeper.rank);
  return head.rows_where([&](uint32_t row) {
    const Member other = head.rows[row].keeper;
    return rows.has(row) && view.is_up(other) &&
           (!view.is_leaving(other.rank) || (has_turn && turn(other) > turn(keeper)));
  });
}

inline Level level_in(const View& view, const Head& head, RowSet confirmed) {
  return level_of(view.layout(), head, rows_that_count(view, head, confirmed));
}

// Whether promise 1 holds for it.
inline bool is_safe(const View& view, const Head& head, RowSet confirmed) {
  return level_in(view, head, confirmed) >= Level::kThin;
}

// What a put is acknowledged at. A restore must fit into the memory that its snapshot came from,
// and its blocks are still on disk, so it leaves the odds to repair.
inline Level level_of_puts(const View& view) {
  return view.restoring() ? Level::kThin : Level::kFull;
}

// An origin offers to scatter or gather, unless it has lately failed to reach enough keepers,
// doubts its links, or has been told to ask alone for a block that many want.
inline Coder coder_for(const Context& context, const ReturnPath& path, bool is_repeat) {
  if (context.now < context.keepers_missed_at + 2 * kPromisedBound || path.by_hops ||
      path.asks_alone() || !context.view->is_up(context.self)) {
    return Coder::kPrimary;
  }
  return is_repeat ? Coder::kOriginAgain : Coder::kOrigin;
}

}  // namespace holdfast::core
