#include "snapshot/format.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "protocol/membership/view/reset.h"
#include "snapshot/frames.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

// The files beside the manifest are as they were, so that any release can list a series.
constexpr uint32_t kLabelFormat = 1;

struct FirstManifest {
  struct Part {
    std::string name;
    uint64_t keys = 0;
    uint64_t bytes = 0;
    uint64_t hash = 0;
    HOLDFAST_FIELDS(name, keys, bytes, hash)
  };
  Generation generation;
  std::vector<Part> parts;
  HOLDFAST_FIELDS(generation, parts)
};

// The file `reset`, if `reset-ranges` belongs beside it. Otherwise it has only the first field.
struct ListedReset {
  uint64_t last = 0;
  uint64_t job_sizes = 0;
  HOLDFAST_FIELDS(last, job_sizes)
};

// Leaves the restored job half of the generations that a version can hold.
constexpr uint32_t kMaxGeneration = uint32_t{1} << (63 - kSequenceBits);

bool has_plain_names(const SnapshotPart& part) {
  return std::ranges::all_of(part.files(), [](const auto& file) {
    return !file.first.empty() && file.first.find_first_of({'/', '\0'}) == std::string::npos;
  });
}

bool has_possible_root(const SnapshotPart& part) {
  return part.has_index() && part.root_bytes <= std::min<uint64_t>(part.bytes, kMaxValueBytes);
}

bool is_possible(const ResetRanges& reset) {
  return !reset.ranges.empty() && std::ranges::is_sorted(reset.ranges) &&
         reset.ranges.back().value < reset.job_size;
}

template <class Record>
void write_record(const fs::path& path, const Record& record, uint32_t format = kLabelFormat) {
  FrameWriter frame;
  if (!frame.push(record)) throw SnapshotError("a record is too large for " + quoted_path(path));
  File file(path, File::Mode::kCreate);
  file.write(preamble_of(format));
  for (iovec piece{}; frame.gather({&piece, 1}) > 0; frame.consume(piece.iov_len)) {
    file.write({static_cast<const char*>(piece.iov_base), piece.iov_len});
  }
  file.sync_and_close();
}

template <class Record>
Record read_record(File& file, uint32_t format) {
  std::optional<Record> record;
  read_frames<Record>(file, format, [&](Record&& found) {
    if (record) refuse_as_damaged(file.path(), "it goes on after its record");
    record = std::move(found);
  });
  if (!record) refuse_as_damaged(file.path(), "it ends before its record");
  return *std::move(record);
}

template <class Record>
std::optional<Record> record_if_present(const fs::path& path) {
  if (std::error_code error; !exists(path, error) && !error) return std::nullopt;
  File file(path, File::Mode::kRead);
  return read_record<Record>(file, read_preamble(file, kLabelFormat, kLabelFormat));
}

template <class Record>
std::optional<Record> record_if_readable(const fs::path& path) {
  try {
    return record_if_present<Record>(path);
  } catch (const SnapshotError&) {
    return std::nullopt;
  }
}

}  // namespace

std::vector<std::pair<std::string, uint64_t>> SnapshotPart::files() const {
  std::vector<std::pair<std::string, uint64_t>> all{{name, bytes}};
  for (const SnapshotPack& pack : packs) all.emplace_back(pack.name, pack.bytes);
  return all;
}

std::string unique_suffix() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

std::string new_part_name(RangeId range) {
  return fmt::format("{}{}-{}", kPartPrefix, range.value, unique_suffix());
}

SnapshotError damaged_in_memory() {
  return SnapshotError{"a value in memory fails its checksum; check the node's memory"};
}

SnapshotManifest read_manifest(const fs::path& directory) {
  File file(directory / kManifestName, File::Mode::kRead);
  const auto check = [&](bool holds, std::string_view fault) {
    if (!holds) refuse_as_damaged(file.path(), fault);
  };
  SnapshotManifest manifest;
  if (const uint32_t format = read_preamble(file, 1, kSnapshotFormat); format == 1) {
    const auto first = read_record<FirstManifest>(file, format);
    manifest.generation = first.generation;
    for (const FirstManifest::Part& part : first.parts) {
      manifest.parts.push_back({part.name, part.keys, part.bytes, part.hash});
    }
  } else {
    manifest = read_record<SnapshotManifest>(file, format);
    check(std::ranges::all_of(manifest.parts, has_possible_root), "it lists an impossible index");
  }
  check(!manifest.parts.empty(), "it lists no files");
  check(manifest.generation.value < kMaxGeneration, "its generation is out of range");
  check(std::ranges::all_of(manifest.parts, has_plain_names),
        "it lists a file outside the snapshot");
  return manifest;
}

void write_manifest(const fs::path& directory, const SnapshotManifest& manifest) {
  write_record(directory / kManifestName, manifest, kSnapshotFormat);
}

// The manifest's hashes cover every file.
uint64_t id_of(const SnapshotManifest& manifest) { return hash_of(encode(manifest)) | 1; }

std::string read_prefix(const fs::path& staging) {
  if (!staging.native().ends_with(kPrefixMark)) return {};
  File file(staging / kPrefixName, File::Mode::kRead);
  return read_record<std::string>(file, read_preamble(file, kLabelFormat, kLabelFormat));
}

void write_prefix(const fs::path& staging, const std::string& prefix) {
  write_record(staging / kPrefixName, prefix);
}

std::optional<SnapshotOrigin> read_origin(const fs::path& directory) {
  return record_if_present<SnapshotOrigin>(directory / kOriginName);
}

void write_origin(const fs::path& directory, const SnapshotOrigin& origin) {
  write_record(directory / kOriginName, origin);
}

std::optional<Tenant> read_tenant(const fs::path& directory) {
  return record_if_readable<Tenant>(directory / kTenantName);
}

void write_tenant(const fs::path& directory, const Tenant& tenant) {
  write_record(directory / kTenantName, tenant);
}

std::optional<StoreOwner> read_owner(const fs::path& directory) {
  return record_if_present<StoreOwner>(directory / kOwnerName);
}

void write_owner(const fs::path& directory, const StoreOwner& owner) {
  write_record(directory / kOwnerName, owner);
}

std::vector<Member> read_leavers(const fs::path& directory) {
  using Leavers = std::vector<Member>;
  return record_if_readable<Leavers>(directory / kLeaversName).value_or(Leavers{});
}

void write_leavers(const fs::path& directory, const std::vector<Member>& leavers) {
  write_record(directory / kLeaversName, leavers);
}

bool was_interrupted(const fs::path& directory) {
  return record_if_readable<uint64_t>(directory / kInterruptedName).has_value();
}

void write_interrupted(const fs::path& directory, uint64_t working_ranks) {
  write_record(directory / kInterruptedName, working_ranks);
}

std::optional<uint64_t> read_time(const fs::path& directory) {
  return record_if_readable<uint64_t>(directory / kTimeName);
}

void write_time(const fs::path& directory) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  write_record(directory / kTimeName, static_cast<uint64_t>(now / std::chrono::microseconds(1)));
}

uint64_t read_last_reset(const fs::path& directory, const SnapshotManifest& manifest) {
  if (manifest.generation.value < kLeastGenerationOfReset) return 0;
  if (const auto listed = record_if_readable<ListedReset>(directory / kResetName)) {
    return listed->last;
  }
  return record_if_readable<uint64_t>(directory / kResetName).value_or(1);
}

std::vector<ResetRanges> read_reset_ranges(const fs::path& directory,
                                           const SnapshotManifest& manifest) {
  using List = std::vector<ResetRanges>;
  const fs::path path = directory / kResetRangesName;
  if (std::optional<List> reset = record_if_present<List>(path)) {
    if (std::ranges::all_of(*reset, is_possible)) return *std::move(reset);
    refuse_as_damaged(path, "it lists an impossible range");
  }
  if (manifest.generation.value < kLeastGenerationOfReset || !manifest.parts.front().has_index()) {
    return {};
  }
  // The manifest lists neither file, but format 2 has always had the first.
  File file(directory / kResetName, File::Mode::kRead);
  if (record_if_readable<ListedReset>(file.path())) {
    throw BrokenSnapshot(quoted_path(path) + " is missing");
  }
  read_record<uint64_t>(file, read_preamble(file, kLabelFormat, kLabelFormat));
  return {};
}

void write_resets(const fs::path& directory, uint64_t last_reset,
                  const std::vector<ResetRanges>& ranges) {
  if (ranges.empty()) return write_record(directory / kResetName, last_reset);
  write_record(directory / kResetName, ListedReset{last_reset, ranges.size()});
  write_record(directory / kResetRangesName, ranges);
}

}  // namespace holdfast::core
