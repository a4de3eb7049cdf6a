#include "snapshot/series_numbers.h"

#include <fmt/format.h>

#include <algorithm>

#include "snapshot/save_news.h"
#include "snapshot/series_entries.h"
#include "snapshot/series_fence.h"

namespace holdfast::core {

// The names are read first, as a number is noted only once it has been among them.
uint64_t SeriesNumbers::highest() const {
  const uint64_t published = newest_published(series_);
  if (!claims_in(series_).empty()) return std::max(published, highest_marked(series_));
  return std::max(published, exchange_highest_number(endpoint_, view_.ranges.size(), 0));
}

uint64_t SeriesNumbers::next() const {
  const uint64_t above_present = next_number(series_, view_.plan.lineage);
  const uint64_t above_past = highest() + 1;
  if (above_present == 0 || above_past == 0) {
    throw SnapshotError(fmt::format("{} has had snapshot {}, the last number; save elsewhere",
                                    quoted_path(series_), UINT64_MAX));
  }
  return std::max(above_present, above_past);
}

// A save that is under way shows an earlier instant. One with the same number may be a dead try at
// this very snapshot, and if it is not, only the first of the two is published.
void SeriesNumbers::refuse_if_passed(uint64_t number) const {
  uint64_t passed = highest();
  for (const SeriesEntry& entry : list_series(series_)) {
    if (entry.number > number && is_saved_by(entry, view_.plan.lineage.launch)) {
      passed = std::max(passed, entry.number);
    }
  }
  if (passed == 0 || number > passed) return;
  throw std::invalid_argument(fmt::format(
      "{} has had snapshot {}, so a resume could pass over snapshot {}; give it a higher number, "
      "or save it outside HOLDFAST_SNAPSHOT_DIR",
      quoted_path(series_), passed, number));
}

void SeriesNumbers::refuse_if_taken(uint64_t number) const {
  for (const SeriesEntry& entry : list_series(series_)) {
    if (entry.is_partial || entry.number != number) continue;
    throw std::invalid_argument(
        fmt::format("{} exists, and no two snapshots may have one number; give a higher number",
                    quoted_path(entry.path)));
  }
}

void SeriesNumbers::note(uint64_t number) const {
  if (!claims_in(series_).empty()) return mark_number(series_, number);
  exchange_highest_number(endpoint_, view_.ranges.size(), number);
}

}  // namespace holdfast::core
