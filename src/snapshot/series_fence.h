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
//
// A series can be moved or removed with all that shows a takeover. So the new store also leaves a
// notice in the old one's HOLDFAST_DIR. That counts unless the series shows that the claim behind
// it is void.
namespace holdfast::core {

// Scripts that list a series know to pass over what is partial.
inline constexpr std::string_view kClaimPrefix = ".tenant.partial-";

std::vector<std::filesystem::path> claims_in(const std::filesystem::path& series);

class SeriesTakenOver : public SnapshotError {
 public:
  using SnapshotError::SnapshotError;
};

void leave_notice(const Tenant& earlier, const Tenant& own);  // Throws std::runtime_error.
std::vector<std::filesystem::path> notices_to(const Tenant& tenant);

// These throw SnapshotError.
std::vector<uint64_t> launches_in(const std::filesystem::path& series);
void end_others_saves(const std::filesystem::path& series, const Tenant& own);
void refuse_if_taken_over(const std::filesystem::path& series, const SavePlan& plan);
// For a saver whose partial directory has its last name.
void check_right_to_publish(const std::filesystem::path& series, const SavePlan& plan);

}  // namespace holdfast::core
