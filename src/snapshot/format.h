#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "snapshot/file.h"
#include "wire/call.h"
#include "wire/saving.h"

// The files of a snapshot. docs/snapshot-format.md gives their bytes.
namespace holdfast::core {

inline constexpr uint32_t kSnapshotFormat = 2;
inline constexpr std::string_view kManifestName = "manifest";
inline constexpr std::string_view kPartPrefix = "range-";
inline constexpr std::string_view kPackSuffix = ".blocks";
inline constexpr std::string_view kPrefixName = "prefix";
inline constexpr std::string_view kOriginName = "origin";
inline constexpr std::string_view kTenantName = "tenant";
inline constexpr std::string_view kOwnerName = "owner";
inline constexpr std::string_view kLeaversName = "leavers";
inline constexpr std::string_view kResetName = "reset";
inline constexpr std::string_view kResetRangesName = "reset-ranges";
inline constexpr std::string_view kInterruptedName = "interrupted";
inline constexpr std::string_view kTimeName = "time";

// A file of blocks, which several snapshots may share.
struct SnapshotPack {
  std::string name;
  uint64_t bytes = 0;
  uint32_t shares = 0;  // How many snapshots have had it before this one.
  HOLDFAST_FIELDS(name, bytes, shares)
};

// One range's file, and the packs of its blocks.
struct SnapshotPart {
  std::string name;
  uint64_t keys = 0;
  uint64_t bytes = 0;
  uint64_t hash = 0;        // Of its index's root. In format 1, of the whole file.
  uint64_t root_bytes = 0;  // The file ends with these. Format 1 has none.
  std::vector<SnapshotPack> packs;
  HOLDFAST_FIELDS(name, keys, bytes, hash, root_bytes, packs)

  [[nodiscard]] bool has_index() const { return root_bytes != 0; }
  [[nodiscard]] std::vector<std::pair<std::string, uint64_t>> files() const;  // With their lengths.
};

struct SnapshotManifest {
  Generation generation;  // No version that the job had given out is of a later one.
  std::vector<SnapshotPart> parts;
  uint64_t shares_with = 0;  // 0 if no later snapshot may share its packs; see sharing_mark.
  std::string prefix;  // If it is not empty, the snapshot has only the keys that start with it.
  HOLDFAST_FIELDS(generation, parts, shares_with, prefix)
};

// Who saved a snapshot of a series. The manifest does not list this file.
struct SnapshotOrigin {
  Lineage lineage;
  uint64_t number = 0;  // That it was given, whatever it is called now.
  bool by_jobs_saver = false;
  uint64_t sealed_in = 0;  // If it was to be the job's last, the number of the view that said so.
  HOLDFAST_FIELDS(lineage, number, by_jobs_saver, sealed_in)
};

// For names that no other process picks. Its bytes are hexadecimal digits.
inline constexpr size_t kUniqueSuffixBytes = 16;
std::string unique_suffix();
// A deposed primary may still be writing the range, so each attempt has names of its own.
std::string new_part_name(RangeId range);
SnapshotError damaged_in_memory();

// All of these throw SnapshotError.

SnapshotManifest read_manifest(const std::filesystem::path& directory);
void write_manifest(const std::filesystem::path& directory, const SnapshotManifest& manifest);
// The same for every copy of one snapshot, and for no other. Never 0.
uint64_t id_of(const SnapshotManifest& manifest);

// What the writers of a partial directory are to save. Empty for every key.
std::string read_prefix(const std::filesystem::path& staging);
void write_prefix(const std::filesystem::path& staging, const std::string& prefix);

std::optional<SnapshotOrigin> read_origin(const std::filesystem::path& directory);
void write_origin(const std::filesystem::path& directory, const SnapshotOrigin& origin);

std::optional<Tenant> read_tenant(const std::filesystem::path& directory);  // If it can be read.
void write_tenant(const std::filesystem::path& directory, const Tenant& tenant);

std::optional<StoreOwner> read_owner(const std::filesystem::path& directory);
void write_owner(const std::filesystem::path& directory, const StoreOwner& owner);

// The processes that had left the store before the snapshot's instant. None if it cannot be read.
std::vector<Member> read_leavers(const std::filesystem::path& directory);
void write_leavers(const std::filesystem::path& directory, const std::vector<Member>& leavers);

// Whether it is a last snapshot for which the store was sealed while its program still worked.
bool was_interrupted(const std::filesystem::path& directory);
void write_interrupted(const std::filesystem::path& directory, uint64_t working_ranks);

// When its save began, in microseconds since 1970. Unlike a file's date, a copy keeps it.
std::optional<uint64_t> read_time(const std::filesystem::path& directory);  // If it can be read.
void write_time(const std::filesystem::path& directory);

// Resets::last of the job that saved it. If that is unknown, a value that no reset has.
uint64_t read_last_reset(const std::filesystem::path& directory, const SnapshotManifest& manifest);
// None if its data has had no reset, or if an earlier release saved it. Throws BrokenSnapshot if
// the other files show that the list is missing.
std::vector<ResetRanges> read_reset_ranges(const std::filesystem::path& directory,
                                           const SnapshotManifest& manifest);
void write_resets(const std::filesystem::path& directory, uint64_t last_reset,
                  const std::vector<ResetRanges>& ranges);

}  // namespace holdfast::core
