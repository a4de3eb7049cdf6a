#include "snapshot/earlier_parts.h"

#include <algorithm>
#include <array>
#include <bit>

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

// Newest first. A link may lead to another file system, which may hang.
std::vector<fs::path> snapshots_in(const fs::path& directory) {
  std::vector<std::pair<fs::file_time_type, fs::path>> found;
  const auto deadline = std::chrono::steady_clock::now() + kLongestSearch;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error);
       entry != end(entry) && std::chrono::steady_clock::now() < deadline; entry.increment(error)) {
    if (entry->is_symlink(error) || !entry->is_directory(error) ||
        entry->path().filename().native().find(kPartialMark) != std::string::npos) {
      continue;
    }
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

EarlierParts find_earlier_parts(const fs::path& directory, uint64_t launch, size_t ranges) {
  EarlierParts parts(ranges);
  if (launch == 0) return parts;
  for (const fs::path& snapshot : snapshots_in(directory)) {
    SnapshotManifest manifest;
    try {
      manifest = read_manifest(snapshot);
    } catch (const SnapshotError&) {
      continue;
    }
    if (manifest.shares_with != launch || manifest.parts.size() != ranges) continue;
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
  file.sync_and_close();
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
