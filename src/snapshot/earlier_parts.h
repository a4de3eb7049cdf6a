#pragma once

#include <optional>

#include "snapshot/format.h"

// The files whose blocks a save may share. Its asker chooses them, and lists them in a file of the
// partial directory. A list that is stale or damaged only makes a writer share less.
namespace holdfast::core {

inline constexpr std::string_view kEarlierPartsName = "earlier";

struct EarlierPart {
  std::string snapshot;  // Its name, beside the partial directory. Empty for that directory itself.
  SnapshotPart part;
  HOLDFAST_FIELDS(snapshot, part)
};
using EarlierParts = std::vector<std::optional<EarlierPart>>;  // By range.

// Which of the store's snapshots beside it a save shares with.
enum class SharingBase : uint8_t {
  kNone,
  kNewest,
  // Of those with numbers. The newest two then have no file in common, so one damaged or purged
  // file cannot break all that a series keeps.
  kBeforeNewest,
};

inline SharingBase base_in(const SeriesOptions& series) {
  return series.keep > 1 ? SharingBase::kBeforeNewest : SharingBase::kNewest;
}

// For the manifest. It shows that the store `launch` wrote this very folder. Versions repeat
// between stores, even if one was restored from the other. And a copy is the user's, may not be
// synced, and may be made of links.
uint64_t sharing_mark(uint64_t launch, const std::filesystem::path& folder);

// Those of a snapshot beside `staging` that has its owner and that mark. It reports no failure.
EarlierParts find_earlier_parts(const std::filesystem::path& staging, uint64_t launch,
                                size_t ranges, SharingBase base);

void list_earlier_parts(const std::filesystem::path& staging, const EarlierParts& parts);
std::optional<EarlierPart> earlier_part_of(const std::filesystem::path& staging, RangeId range);

}  // namespace holdfast::core
