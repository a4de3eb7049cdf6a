#include "snapshot/saved_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <mutex>
#include <thread>

#include "protocol/kademlia/layout.h"
#include "protocol/membership/view/crew_image.h"
#include "snapshot/part_reader.h"
#include "snapshot/series_entries.h"
#include "wire/codec.h"
#include "wire/excerpt.h"
#include "wire/scan.h"
#include "wire/uncut_values.h"
#include "wire/usage.h"
#include "wire/view_image.h"

namespace holdfast::core {
namespace {

constexpr size_t kKeysPerScanPage = 4096;

// Keys can be read without this record, so damage to it only makes each absence doubtful.
std::vector<ResetRanges> reset_ranges_or_all(const std::filesystem::path& directory,
                                             const SnapshotManifest& manifest) {
  try {
    return read_reset_ranges(directory, manifest);
  } catch (const SnapshotError&) {
    return {{.job_size = 1, .ranges = {RangeId{}}}};
  }
}

// What the saving job knew of resets. It is read at once, as the snapshot may be removed later.
CrewNews crew_of_snapshot(const std::filesystem::path& directory,
                          const SnapshotManifest& manifest) {
  CrewNews news{.crew = {.copies = 1, .domains = 1}, .stretches = {Stretch{}}};
  news.crew.size = manifest.parts.size();
  news.crew.resets.last = read_last_reset(directory, manifest);
  news.crew.reset_ranges = reset_ranges_or_all(directory, manifest);
  // That number is not stored, so after a reset no summary is trusted. Nor is one of format 1,
  // whose releases could leave a record without its keys.
  const bool is_in_doubt = news.crew.resets.last != 0 || !manifest.parts.front().has_index();
  news.crew.resets.losses = is_in_doubt ? UINT64_MAX : 0;
  return news;
}

class SavedStore final : public Endpoint {
 public:
  SavedStore(std::filesystem::path directory, const SnapshotManifest& manifest)
      : directory_(std::move(directory)),
        parts_(manifest.parts),
        crew_(encode_value(crew_of_snapshot(directory_, manifest))),
        readers_(parts_.size()) {}

  void run(std::span<Call> calls, std::span<Outcome> outcomes) override {
    const std::scoped_lock lock(mutex_);
    std::ranges::transform(calls, outcomes.begin(), [&](const Call& call) { return answer(call); });
  }

  void start(const CallSource& source, std::function<void(size_t, Outcome&&)> done) override {
    const std::scoped_lock lock(mutex_);
    std::vector<Outcome> outcomes(source.count);
    for (size_t index = 0; index < source.count; ++index) {
      outcomes[index] = answer(source.copy(index));
    }
    for (size_t index = 0; index < source.count; ++index) done(index, std::move(outcomes[index]));
  }

  void cancel_waits(const void* /*owner*/) override {}

  // Every call has ended by the time that it has started.
  bool drive(const std::function<bool()>& ready, Duration /*timeout*/) override {
    const std::scoped_lock lock(mutex_);
    return ready();
  }

  void shutdown() override {}

 private:
  Outcome answer(const Call& call) {
    if (call.op == Op::kGet) return get(call.key, Excerpt::asked_by(call.value));
    if (call.op == Op::kScan) return scan(call);
    if (call.op == Op::kUsage) return usage(call.target, call.key);
    if (call.op != Op::kCrew) {
      throw std::invalid_argument(
          "a snapshot can only be read and scanned; for other calls, restore it into a job");
    }
    return {.value = crew_};
  }

  // Format 1 lets a key be in any file, though a job saved it in that of its range.
  Outcome get(const std::string& key, const std::optional<Excerpt>& excerpt) {
    const size_t own = Layout::range_of(key, static_cast<uint32_t>(parts_.size())).value;
    for (size_t tried = 0; tried < (parts_[own].has_index() ? 1 : parts_.size()); ++tried) {
      PartReader& reader = reader_of((own + tried) % parts_.size());
      if (const std::optional<SavedRow> row = reader.find(key)) return read(reader, *row, excerpt);
    }
    return {Status::kNotFound};
  }

  // A value has one checksum, so all of it is read for any of its bytes.
  static Outcome read(PartReader& reader, const SavedRow& row,
                      const std::optional<Excerpt>& excerpt) {
    Outcome got{.version = row.version};
    const bool is_cut = excerpt && row.size > kMostUncutBytes;
    if (is_cut && excerpt->most_bytes() == 0) {
      got.number = row.size;
      return got;
    }
    got.value = reader.value_of(row);
    if (is_cut) excerpt->apply_to(got);
    return got;
  }

  // A place's position is a run of the index.
  Outcome scan(const Call& call) {
    PartReader& reader = reader_of(call.target);
    ScanPlace place = ScanPlace::in(call.argument, call.value).value();
    Page page;
    while (place.position < reader.runs() && page.items.size() < kKeysPerScanPage) {
      if (!read_on(reader, call.key, place, page)) ++place.position;
    }
    page.last = place.position >= reader.runs();
    page.next_key = encode(place);
    return {.value = encode_value(page)};
  }

  // Reads until the page is full, or there are keys to skip. Returns false at the run's end.
  static bool read_on(PartReader& reader, const std::string& prefix, ScanPlace& place, Page& page) {
    const std::string from = std::max(prefix, std::exchange(place.least_key, {}));
    reader.walk(place.position, from, [&](SavedRow&& row) {
      if (!row.key.starts_with(prefix)) return false;
      if (page.items.size() == kKeysPerScanPage) {
        place.least_key = std::move(row.key);
        return false;
      }
      const ListedKey listed(row.key, prefix, place.listed);
      if (listed.kind == ListedKey::Kind::kKey) {
        page.items.push_back({std::move(row.key), row.version});
        return true;
      }
      if (listed.kind == ListedKey::Kind::kFolder) page.items.push_back({std::string(listed.name)});
      place.least_key = listed.end();
      return false;
    });
    return !place.least_key.empty();
  }

  // It keeps no reader, so its memory does not grow with the snapshot.
  [[nodiscard]] Outcome usage(size_t file, const std::string& prefix) const {
    std::map<std::string, Usage> groups;
    PartReader reader(directory_, parts_[file]);
    for (size_t run = 0; run < reader.runs(); ++run) {
      reader.walk(run, prefix, [&](SavedRow&& row) {
        if (!row.key.starts_with(prefix)) return false;
        groups[std::string(usage_group(row.key, prefix))].add(
            {.keys = 1, .bytes = row.key.size() + row.size});
        return true;
      });
    }
    UsagePage page{.last = true};
    for (const auto& [name, sum] : groups) page.groups.push_back({name, sum.keys, sum.bytes});
    return {.value = encode_value(page)};
  }

  PartReader& reader_of(size_t file) {
    return readers_[file] ? *readers_[file] : readers_[file].emplace(directory_, parts_[file]);
  }

  const std::filesystem::path directory_;
  const std::vector<SnapshotPart> parts_;
  const Value crew_;
  std::mutex mutex_;
  std::vector<std::optional<PartReader>> readers_;
};

}  // namespace

std::filesystem::path snapshot_to_read(const std::filesystem::path& path) {
  const std::filesystem::path given = std::filesystem::absolute(path);
  const auto log = [](std::string_view line) {
    std::fputs(fmt::format("holdfast: {}\n", line).c_str(), stderr);
  };
  // A link such as `latest` may move on while the snapshot is being read.
  return weakly_canonical(newest_of_all(given, log).value_or(given));
}

std::unique_ptr<Endpoint> open_saved_store(const std::filesystem::path& path) {
  const std::filesystem::path directory = snapshot_to_read(path);
  return std::make_unique<SavedStore>(directory, read_manifest(directory));
}

}  // namespace holdfast::core
