#include "snapshot/format.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>

#include "membership/view/reset.h"
#include "wire/codec.h"
#include "wire/frame.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

struct Preamble {
  std::array<char, 8> magic{'H', 'O', 'L', 'D', 'F', 'A', 'S', 'T'};
  uint32_t format = kSnapshotFormat;
};
using PreambleBytes = std::array<char, sizeof(Preamble)>;

// Leaves the restored job half of the generations that a version can hold.
constexpr uint32_t kMaxGeneration = uint32_t{1} << (63 - kSequenceBits);

[[noreturn]] void refuse(const fs::path& path, std::string_view fault) {
  throw BrokenSnapshot(
      fmt::format("the snapshot file {} is damaged: {}; restore from another "
                  "snapshot, or from a good copy of this one",
                  quoted_path(path), fault));
}

// Reads a file whose frames are all T. Returns its size and hash.
template <class T>
SnapshotPart read_frames(const fs::path& path, absl::FunctionRef<void(T&&)> visit) {
  File file(path, File::Mode::kRead);
  PreambleBytes start{};
  SnapshotPart found{.bytes = file.read(start)};
  const auto preamble = std::bit_cast<Preamble>(start);
  if (found.bytes != start.size() || preamble.magic != Preamble().magic) {
    refuse(path, "it does not start as a snapshot file does");
  }
  if (preamble.format != kSnapshotFormat) {
    throw SnapshotError(fmt::format(
        "the snapshot file {} has format {}, and this Holdfast reads format {}; use the version "
        "that wrote it",
        quoted_path(path), preamble.format, kSnapshotFormat));
  }
  RunningHash hash;
  hash.add({start.data(), start.size()});
  FrameReader<T> reader;
  std::string scratch(kCacheStepBytes, '\0');
  while (true) {
    const std::span<char> buffer = reader.next_buffer(scratch);
    const size_t count = file.read(buffer);
    if (count == 0) break;
    hash.add({buffer.data(), count});
    found.bytes += count;
    if (!reader.received(buffer.first(count), visit)) {
      refuse(path, fmt::format("a check failed within its first {} bytes", found.bytes));
    }
  }
  if (reader.mid_frame()) refuse(path, "it ends in the middle of a record");
  found.hash = hash.result();
  return found;
}

bool is_plain_name(const SnapshotPart& part) {
  return !part.name.empty() && part.name.find_first_of({'/', '\0'}) == std::string::npos;
}

bool is_storable(const Item& item) {
  return !item.key.empty() && item.key.size() <= kMaxKeyBytes && item.version != 0 &&
         item.value.size() <= kMaxValueBytes;
}

bool is_possible(const ResetRanges& reset) {
  return !reset.ranges.empty() && std::ranges::is_sorted(reset.ranges) &&
         reset.ranges.back().value < reset.job_size;
}

template <class Record>
void write_record(const fs::path& path, const Record& record) {
  SnapshotFileWriter file(path);
  file.add(record);
  file.finish();
}

template <class Record>
std::optional<Record> record_if_present(const fs::path& path) {
  if (std::error_code error; !exists(path, error) && !error) return std::nullopt;
  std::optional<Record> record;
  read_frames<Record>(path, [&](Record&& found) { record = std::move(found); });
  if (!record) refuse(path, "it ends before its record");
  return record;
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

SnapshotFileWriter::SnapshotFileWriter(const fs::path& path)
    : file_(path, File::Mode::kCreate), part_{.name = path.filename()} {
  const auto start = std::bit_cast<PreambleBytes>(Preamble());
  write({start.data(), start.size()});
}

void SnapshotFileWriter::add(const std::vector<Item>& items) {
  if (!items.empty()) add_frame(items);
  part_.keys += items.size();
}

void SnapshotFileWriter::add(const SnapshotManifest& manifest) { add_frame(manifest); }

void SnapshotFileWriter::add(const SnapshotOrigin& origin) { add_frame(origin); }

void SnapshotFileWriter::add(const Tenant& tenant) { add_frame(tenant); }
void SnapshotFileWriter::add(const StoreOwner& owner) { add_frame(owner); }

void SnapshotFileWriter::add(const std::vector<Member>& leavers) { add_frame(leavers); }

void SnapshotFileWriter::add(uint64_t last_reset) { add_frame(last_reset); }

void SnapshotFileWriter::add(const std::vector<ResetRanges>& reset) { add_frame(reset); }

SnapshotPart SnapshotFileWriter::finish() {
  file_.sync_and_close();
  part_.hash = hash_.result();
  return part_;
}

template <class T>
void SnapshotFileWriter::add_frame(const T& item) {
  FrameWriter frame;
  if (!frame.push(item))
    throw SnapshotError("a record is too large for " + quoted_path(part_.name));
  for (iovec piece{}; frame.gather({&piece, 1}) > 0; frame.consume(piece.iov_len)) {
    write({static_cast<const char*>(piece.iov_base), piece.iov_len});
  }
}

void SnapshotFileWriter::write(std::string_view bytes) {
  hash_.add(bytes);
  file_.write(bytes);
  part_.bytes += bytes.size();
}

SnapshotManifest read_manifest(const fs::path& directory) {
  const fs::path path = directory / kManifestName;
  std::optional<SnapshotManifest> manifest;
  read_frames<SnapshotManifest>(path, [&](SnapshotManifest&& found) {
    if (manifest) refuse(path, "it goes on after its list of files");
    manifest = std::move(found);
  });
  if (!manifest) refuse(path, "it ends before its list of files");
  if (manifest->parts.empty()) refuse(path, "it lists no files");
  if (manifest->generation.value >= kMaxGeneration) refuse(path, "its generation is out of range");
  if (!std::ranges::all_of(manifest->parts, is_plain_name)) {
    refuse(path, "it lists a file outside the snapshot");
  }
  return *std::move(manifest);
}

// The manifest has the hash of every file.
uint64_t id_of(const SnapshotManifest& manifest) { return hash_of(encode(manifest)) | 1; }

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

uint64_t read_last_reset(const fs::path& directory, const SnapshotManifest& manifest) {
  if (manifest.generation.value < kLeastGenerationOfReset) return 0;
  return record_if_readable<uint64_t>(directory / kResetName).value_or(1);
}

void write_last_reset(const fs::path& directory, uint64_t last_reset) {
  write_record(directory / kResetName, last_reset);
}

std::vector<ResetRanges> read_reset_ranges(const fs::path& directory) {
  using List = std::vector<ResetRanges>;
  const fs::path path = directory / kResetRangesName;
  List reset = record_if_present<List>(path).value_or(List{});
  if (!std::ranges::all_of(reset, is_possible)) refuse(path, "it lists an impossible range");
  return reset;
}

void write_reset_ranges(const fs::path& directory, const std::vector<ResetRanges>& reset) {
  write_record(directory / kResetRangesName, reset);
}

void read_part(const fs::path& directory, const SnapshotPart& part,
               absl::FunctionRef<void(std::vector<Item>&&)> visit) {
  const fs::path path = directory / part.name;
  const SnapshotPart found = read_frames<std::vector<Item>>(path, [&](std::vector<Item>&& items) {
    if (!std::ranges::all_of(items, is_storable)) refuse(path, "it holds an impossible key");
    if (std::ranges::any_of(items, &Value::is_refused, &Item::value)) {
      throw SnapshotError(
          fmt::format("the system refused the memory to read {}; raise `ulimit -v` and `ulimit -d`",
                      quoted_path(path)));
    }
    visit(std::move(items));
  });
  if (found.bytes != part.bytes) {
    refuse(path, fmt::format("it has {} bytes, and the manifest says {}", found.bytes, part.bytes));
  }
  if (found.hash != part.hash) refuse(path, "its checksum is not the one in the manifest");
}

// A small value ends its item. The large ones follow the frame's body, in order.
void list_part(const fs::path& directory, const SnapshotPart& part,
               absl::FunctionRef<void(Item&&, SavedValue)> visit) {
  uint64_t frame_end = sizeof(Preamble);
  read_part(directory, part, [&](std::vector<Item>&& page) {
    const auto attached = [](const Item& item) {
      return item.value.size() - inline_size(item.value);
    };
    uint64_t in_body = frame_end + sizeof(FrameHeader) + encoded_size(uint64_t{page.size()});
    uint64_t in_attachments = frame_end += sizeof(FrameHeader) + encoded_size(page);
    for (const Item& item : page) in_attachments -= attached(item);
    for (Item& item : page) {
      in_body += encoded_size(item) - attached(item);
      in_attachments += attached(item);
      const auto size = static_cast<uint32_t>(item.value.size());
      const SavedValue place{(item.value.large() ? in_attachments : in_body) - size, size,
                             item.value.checksum()};
      visit(std::move(item), place);
    }
  });
}

Value read_value(const fs::path& directory, const SnapshotPart& part, SavedValue place) {
  if (place.size == 0) return {};
  const fs::path path = directory / part.name;
  File file(path, File::Mode::kRead);
  file.seek(place.offset);
  size_t count = 0;
  Value value = Value::written_by(place.size, [&](char* out) {
    count = file.read({out, place.size});
  });
  if (count != place.size || value.checksum() != place.checksum) {
    refuse(path, fmt::format("a check failed after its first {} bytes", place.offset));
  }
  return value;
}

}  // namespace holdfast::core
