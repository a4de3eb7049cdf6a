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

// Those of the newest snapshot that the store `launch` has saved in `directory`. Versions repeat
// between stores, even if one was restored from the other. It reports no failure.
EarlierParts find_earlier_parts(const std::filesystem::path& directory, uint64_t launch,
                                size_t ranges);

void list_earlier_parts(const std::filesystem::path& staging, const EarlierParts& parts);
std::optional<EarlierPart> earlier_part_of(const std::filesystem::path& staging, RangeId range);

}  // namespace holdfast::core
