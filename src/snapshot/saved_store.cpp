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

class SavedStore final : public Endpoint {
 public:
  explicit SavedStore(std::filesystem::path directory)
      : directory_(std::move(directory)),
        parts_(read_manifest(directory_).parts),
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
    if (call.op == Op::kGet) {
      Outcome got = get(call.key);
      const auto excerpt = Excerpt::asked_by(call.value);
      if (excerpt && got.value.size() > kMostUncutBytes) excerpt->apply_to(got);
      return got;
    }
    if (call.op == Op::kScan) return scan(call);
    if (call.op == Op::kUsage) return usage(call.target, call.key);
    if (call.op != Op::kCrew) {
      throw std::invalid_argument(
          "a snapshot can only be read and scanned; for other calls, restore it into a job");
    }
    CrewNews news;
    news.crew.size = parts_.size();
    return {.value = encode_value(news)};
  }

  // Format 1 lets a key be in any file, though a job saved it in that of its range.
  Outcome get(const std::string& key) {
    const size_t own = Layout::range_of(key, static_cast<uint32_t>(parts_.size())).value;
    for (size_t tried = 0; tried < (parts_[own].has_index() ? 1 : parts_.size()); ++tried) {
      PartReader& reader = reader_of((own + tried) % parts_.size());
      if (const std::optional<SavedRow> row = reader.find(key)) {
        return {.version = row->version, .value = reader.value_of(*row)};
      }
    }
    return {Status::kNotFound};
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
  return std::make_unique<SavedStore>(snapshot_to_read(path));
}

}  // namespace holdfast::core
