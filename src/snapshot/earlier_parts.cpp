#include "snapshot/earlier_parts.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/checksum.h"
#include "snapshot/folder.h"
#include "snapshot/series_entries.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

// The directory may be one with very many other entries.
constexpr std::chrono::seconds kLongestSearch{2};
constexpr size_t kMostManifestsRead = 16;

using Length = std::array<char, sizeof(uint32_t)>;

std::string length_of(size_t bytes) {
  const auto length = std::bit_cast<Length>(static_cast<uint32_t>(bytes));
  return {length.data(), length.size()};
}

uint32_t read_length(File& file) {
  Length length{};
  file.read(length);
  return std::bit_cast<uint32_t>(length);
}

// Newest first. A link or a mount leads to another file system, which may hang. The owner is
// compared with that of `staging`, as a file server may map this process to another user.
std::vector<fs::path> snapshots_beside(const fs::path& staging, bool only_numbered) {
  std::vector<std::pair<fs::file_time_type, fs::path>> found;
  const auto deadline = std::chrono::steady_clock::now() + kLongestSearch;
  const FolderIdentity own = identify_folder(staging).value_or(FolderIdentity{});
  std::error_code error;
  for (fs::directory_iterator entry(staging.parent_path(), error);
       entry != end(entry) && std::chrono::steady_clock::now() < deadline; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.find(kPartialMark) != std::string::npos || (only_numbered && !series_number(name))) {
      continue;
    }
    const std::optional<FolderIdentity> folder = identify_folder(*entry);
    if (!folder || folder->device != own.device || folder->owner != own.owner) continue;
    const fs::file_time_type saved = last_write_time(entry->path() / kManifestName, error);
    if (!error) found.emplace_back(saved, entry->path());
  }
  std::ranges::sort(found, std::greater{});
  found.resize(std::min(found.size(), kMostManifestsRead));
  std::vector<fs::path> paths;
  for (auto& [time, path] : found) paths.push_back(std::move(path));
  return paths;
}

}  // namespace

uint64_t sharing_mark(uint64_t launch, const fs::path& folder) {
  const std::optional<FolderIdentity> identity = identify_folder(folder);
  return launch != 0 && identity ? hash_of(encode(std::pair(launch, identity->inode))) | 1 : 0;
}

EarlierParts find_earlier_parts(const fs::path& staging, uint64_t launch, size_t ranges,
                                SharingBase base) {
  EarlierParts parts(ranges);
  if (launch == 0 || base == SharingBase::kNone) return parts;
  bool skips_next = base == SharingBase::kBeforeNewest;
  for (const fs::path& snapshot : snapshots_beside(staging, skips_next)) {
    SnapshotManifest manifest;
    try {
      manifest = read_manifest(snapshot);
    } catch (const SnapshotError&) {
      continue;
    }
    if (manifest.shares_with == 0 || manifest.shares_with != sharing_mark(launch, snapshot) ||
        manifest.parts.size() != ranges || std::exchange(skips_next, false)) {
      continue;
    }
    for (size_t range = 0; range < ranges; ++range) {
      SnapshotPart& part = manifest.parts[range];
      if (!part.packs.empty()) parts[range] = {snapshot.filename(), std::move(part)};
    }
    break;
  }
  return parts;
}

// All records have the width that the file begins with, so each writer reads only its own.
void list_earlier_parts(const fs::path& staging, const EarlierParts& parts) {
  if (std::ranges::none_of(parts, &std::optional<EarlierPart>::has_value)) return;
  size_t width = 0;
  for (const auto& part : parts) width = std::max(width, sizeof(Length) + encoded_size(part));
  std::string bytes = length_of(width);
  for (const auto& part : parts) {
    std::string record = length_of(encoded_size(part)) + encode(part);
    record.resize(width);
    bytes += record;
  }
  std::error_code ignored;
  remove(staging / kEarlierPartsName, ignored);
  File file(staging / kEarlierPartsName, File::Mode::kCreate);
  file.write(bytes);
  file.close();  // Other nodes see it only now. It does not outlast the save.
}

std::optional<EarlierPart> earlier_part_of(const fs::path& staging, RangeId range) {
  try {
    File file(staging / kEarlierPartsName, File::Mode::kRead);
    file.seek(sizeof(Length) + uint64_t{read_length(file)} * range.value);
    std::string record(std::min<uint64_t>(read_length(file), file.size()), '\0');
    record.resize(file.read(record));
    return decode<std::optional<EarlierPart>>(record).value_or(std::nullopt);
  } catch (const SnapshotError&) {
    return std::nullopt;
  }
}

}  // namespace holdfast::core
