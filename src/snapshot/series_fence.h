#pragma once

#include <filesystem>
#include <vector>

#include "snapshot/file.h"
#include "wire/saving.h"

// Only the store that took a series last can add to it, however long an earlier one was silent.
//
// A store that starts makes its claim, removes other stores' partial snapshots, and only then
// chooses what to resume from. A saver makes its partial directory, looks for a successor, and only
// then renames it. So either the new store has that snapshot, or the save fails.
//
// A claim holds its store's record, and lasts until the last snapshot. It stops others only from
// that store's launch until its death is proved.
namespace holdfast::core {

// Scripts that list a series know to pass over what is partial.
inline constexpr std::string_view kClaimPrefix = ".tenant.partial-";

std::vector<std::filesystem::path> claims_in(const std::filesystem::path& series);

class SeriesTakenOver : public SnapshotError {
 public:
  using SnapshotError::SnapshotError;
};

// These throw SnapshotError.
std::vector<uint64_t> launches_in(const std::filesystem::path& series);
void end_others_saves(const std::filesystem::path& series, const Tenant& own);
void refuse_if_taken_over(const std::filesystem::path& series, const SavePlan& plan);
// For a saver whose partial directory has its last name.
void check_right_to_publish(const std::filesystem::path& series, const SavePlan& plan);

}  // namespace holdfast::core
