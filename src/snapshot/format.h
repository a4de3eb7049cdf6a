#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "snapshot/file.h"
#include "wire/call.h"
#include "wire/saving.h"

// The files of a snapshot. docs/snapshot-format.md gives their bytes.
namespace holdfast::core {

inline constexpr uint32_t kSnapshotFormat = 1;
inline constexpr std::string_view kManifestName = "manifest";
inline constexpr std::string_view kPartPrefix = "range-";
inline constexpr std::string_view kOriginName = "origin";
inline constexpr std::string_view kTenantName = "tenant";
inline constexpr std::string_view kOwnerName = "owner";
inline constexpr std::string_view kLeaversName = "leavers";
inline constexpr std::string_view kResetName = "reset";
inline constexpr std::string_view kResetRangesName = "reset-ranges";
inline constexpr std::string_view kInterruptedName = "interrupted";

// One range's file.
struct SnapshotPart {
  std::string name;
  uint64_t keys = 0;
  uint64_t bytes = 0;
  uint64_t hash = 0;  // Of the whole file.
  HOLDFAST_FIELDS(name, keys, bytes, hash)
};

struct SnapshotManifest {
  Generation generation;  // No version that the job had given out is of a later one.
  std::vector<SnapshotPart> parts;
  HOLDFAST_FIELDS(generation, parts)
};

// Who saved a snapshot of a series. The manifest does not list this file.
struct SnapshotOrigin {
  Lineage lineage;
  uint64_t number = 0;  // That it was given, whatever it is called now.
  bool by_jobs_saver = false;
  uint64_t sealed_in = 0;  // If it was to be the job's last, the number of the view that said so.
  HOLDFAST_FIELDS(lineage, number, by_jobs_saver, sealed_in)
};

// Writes a new file. Like everything here, it throws SnapshotError.
class SnapshotFileWriter {
 public:
  explicit SnapshotFileWriter(const std::filesystem::path& path);

  void add(const std::vector<Item>& items);
  void add(const SnapshotManifest& manifest);
  void add(const SnapshotOrigin& origin);
  void add(const Tenant& tenant);
  void add(const StoreOwner& owner);
  void add(const std::vector<Member>& leavers);
  void add(uint64_t last_reset);
  void add(const std::vector<ResetRanges>& reset);
  void sync_if_due() { file_.sync_if_due(); }
  SnapshotPart finish();  // Syncs and closes the file.

  [[nodiscard]] uint64_t bytes() const { return part_.bytes; }

 private:
  template <class T>
  void add_frame(const T& item);
  void write(std::string_view bytes);

  File file_;
  RunningHash hash_;
  SnapshotPart part_;
};

SnapshotManifest read_manifest(const std::filesystem::path& directory);
// The same for every copy of one snapshot, and for no other. Never 0.
uint64_t id_of(const SnapshotManifest& manifest);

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

// Resets::last of the job that saved it. If that is unknown, a value that no reset has.
uint64_t read_last_reset(const std::filesystem::path& directory, const SnapshotManifest& manifest);
void write_last_reset(const std::filesystem::path& directory, uint64_t last_reset);

// None if its data has had no reset, or if an earlier release saved it.
std::vector<ResetRanges> read_reset_ranges(const std::filesystem::path& directory);
void write_reset_ranges(const std::filesystem::path& directory,
                        const std::vector<ResetRanges>& reset);

// Hands over the items a page at a time, each checked first. Only the end of the file shows whether
// it is the one that the manifest lists, so the items count for nothing if this throws.
void read_part(const std::filesystem::path& directory, const SnapshotPart& part,
               absl::FunctionRef<void(std::vector<Item>&&)> visit);

// Where a value lies in a file.
struct SavedValue {
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
};

// Like read_part, but hands over each item with the place of its value.
void list_part(const std::filesystem::path& directory, const SnapshotPart& part,
               absl::FunctionRef<void(Item&&, SavedValue)> visit);
Value read_value(const std::filesystem::path& directory, const SnapshotPart& part,
                 SavedValue place);

}  // namespace holdfast::core
