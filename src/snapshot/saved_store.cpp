#include "snapshot/saved_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <mutex>
#include <thread>

#include "base/placed_as.h"
#include "membership/view/crew_image.h"
#include "snapshot/format.h"
#include "snapshot/series_entries.h"
#include "wire/codec.h"
#include "wire/excerpt.h"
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
        indexes_(parts_.size()) {}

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
  struct Place {
    std::string key;
    Version version = 0;
    SavedValue value;
  };
  using Index = std::vector<Place>;  // By key.

  Outcome answer(const Call& call) {
    if (call.op == Op::kGet) {
      Outcome got = get(call.key);
      const auto excerpt = Excerpt::asked_by(call.value);
      if (excerpt && got.value.size() > kMostUncutBytes) excerpt->apply_to(got);
      return got;
    }
    if (call.op == Op::kScan) return scan(call.target, call.key, call.argument);
    if (call.op == Op::kUsage) return usage(call.target, call.key);
    if (call.op != Op::kCrew) {
      throw std::invalid_argument(
          "a snapshot can only be read and scanned; for other calls, restore it into a job");
    }
    CrewNews news;
    news.crew.size = parts_.size();
    return {.value = encode_value(news)};
  }

  // The format lets a key be in any file, but a job saves it in that of its range.
  Outcome get(const std::string& key) {
    for (size_t tried = 0; tried < parts_.size(); ++tried) {
      const size_t file = (hash_of(placed_as(key)) % parts_.size() + tried) % parts_.size();
      const Index& index = index_of(file);
      const auto place = std::ranges::lower_bound(index, key, {}, &Place::key);
      if (place == index.end() || place->key != key) continue;
      return {.version = place->version,
              .value = read_value(directory_, parts_[file], place->value)};
    }
    return {Status::kNotFound};
  }

  Outcome scan(size_t file, const std::string& prefix, uint64_t from) {
    const Index& index = index_of(file);
    const auto first = std::ranges::lower_bound(index, prefix, {}, &Place::key);
    Page page{.next = from + kKeysPerScanPage};
    for (auto place = first + static_cast<ptrdiff_t>(from); page.items.size() < kKeysPerScanPage;
         ++place) {
      page.last = place == index.end() || !place->key.starts_with(prefix);
      if (page.last) break;
      page.items.push_back({place->key, place->version});
    }
    return {.value = encode_value(page)};
  }

  // It keeps no index, so its memory does not grow with the snapshot.
  [[nodiscard]] Outcome usage(size_t file, const std::string& prefix) const {
    std::map<std::string, Usage> groups;
    list_part(directory_, parts_[file], [&](const Item& item, SavedValue value) {
      if (!item.key.starts_with(prefix)) return;
      groups[std::string(usage_group(item.key, prefix))].add(
          {.keys = 1, .bytes = item.key.size() + value.size});
    });
    UsagePage page{.last = true};
    for (const auto& [name, sum] : groups) page.groups.push_back({name, sum.keys, sum.bytes});
    return {.value = encode_value(page)};
  }

  const Index& index_of(size_t file) {
    if (indexes_[file]) return *indexes_[file];
    Index index;
    list_part(directory_, parts_[file], [&](Item&& item, SavedValue value) {
      index.push_back({std::move(item.key), item.version, value});
    });
    std::ranges::sort(index, {}, &Place::key);
    return indexes_[file].emplace(std::move(index));
  }

  const std::filesystem::path directory_;
  const std::vector<SnapshotPart> parts_;
  std::mutex mutex_;
  std::vector<std::optional<Index>> indexes_;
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
