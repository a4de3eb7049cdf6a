#include "snapshot/save.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "snapshot/cut.h"
#include "snapshot/retrier.h"
#include "snapshot/writer.h"
#include "wire/codec.h"
#include "wire/view_image.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPollWindow = 1024;
constexpr int kMaxCutsLost = 32;

void refuse_if_taken(const fs::path& target) {
  std::error_code ignored;
  if (!exists(symlink_status(target, ignored))) return;
  throw std::invalid_argument(fmt::format(
      "{} exists, and a snapshot replaces nothing; name a new directory", quoted_path(target)));
}

// Absolute, because other ranks may have other working directories.
fs::path target_of(const std::string& path) {
  if (path.empty() || path.find('\0') != std::string::npos) {
    throw std::invalid_argument("a snapshot's path must not be empty or hold a zero byte");
  }
  fs::path target = fs::absolute(path);
  if (!target.has_filename()) target = target.parent_path();
  refuse_if_taken(target);
  return target;
}

fs::path make_staging(const fs::path& target) {
  fs::path staging = target.native() + ".partial-" + unique_suffix();
  if (staging.native().size() > kMaxKeyBytes) {
    throw std::invalid_argument(fmt::format(
        "a snapshot's absolute path may have at most {} bytes, and this one has {}",
        kMaxKeyBytes + target.native().size() - staging.native().size(), target.native().size()));
  }
  std::error_code error;
  create_directory(staging, error);
  if (error) throw SnapshotError("create a snapshot in", target.parent_path(), error);
  return staging;
}

size_t count_ranges(Endpoint& endpoint, Retrier retrier) {
  while (true) {
    const Outcome outcome = endpoint.run({.op = Op::kView});
    refuse_if_closed(outcome);
    if (const auto view = decode_value<ViewImage>(outcome.value)) return view->ranges.size();
    if (retrier.exhausted()) throw SnapshotError("the job does not answer; is it still running?");
    std::this_thread::sleep_for(retrier.rest());
  }
}

// Takes a cut, and polls each range's primary until it has written its part of it.
class Collector {
 public:
  Collector(Endpoint& endpoint, const std::string& staging, size_t ranges, Duration patience)
      : endpoint_(endpoint), staging_(staging), cut_(endpoint, staging, ranges) {
    cut_.take(patience);
    manifest_.parts.resize(ranges);
    for (uint32_t range = 0; range < ranges; ++range) {
      pending_.push_back({{range}, Retrier(patience)});
    }
  }

  // Returns nothing if a range lost its cut, as it does with its primary, before it was written.
  std::optional<SnapshotManifest> collect() {
    for (Retrier pace(Duration::max()); !pace.exhausted();) {
      for (size_t first = 0; first < pending_.size(); first += kPollWindow) {
        poll(std::span(pending_).subspan(first, std::min(kPollWindow, pending_.size() - first)));
      }
      if (cut_lost_) return std::nullopt;
      std::erase_if(pending_, [](const Pending& pending) { return pending.written; });
      if (pending_.empty()) break;
      std::this_thread::sleep_for(pace.rest());
    }
    cut_.forget();
    return std::move(manifest_);
  }

 private:
  struct Pending {
    RangeId range;
    Retrier retrier;
    bool written = false;
  };

  void poll(std::span<Pending> window) {
    std::vector<Call> calls;
    for (const Pending& pending : window) {
      calls.push_back({.op = Op::kSnapshot, .key = staging_, .target = pending.range.value});
    }
    std::vector<Outcome> outcomes(calls.size());
    endpoint_.run(calls, outcomes);
    for (size_t index = 0; index < window.size(); ++index) record(window[index], outcomes[index]);
  }

  void record(Pending& pending, const Outcome& outcome) {
    refuse_if_closed(outcome);
    std::optional<PartReport> report = decode_value<PartReport>(outcome.value);
    if (!report) {
      if (pending.retrier.exhausted()) throw unavailable_range(pending.range);
      return;
    }
    pending.retrier.renew();
    if (report->state == PartState::kFailed) {
      throw SnapshotError(fmt::format("saving range {}: {}", pending.range.value, report->error));
    }
    if (report->state == PartState::kWriting) return;
    if (report->state == PartState::kCutLost || report->cut != cut_.version_of(pending.range)) {
      cut_lost_ = true;
      return;
    }
    pending.written = true;
    manifest_.generation = std::max(manifest_.generation, report->generation);
    manifest_.parts[pending.range.value] = std::move(report->part);
  }

  Endpoint& endpoint_;
  std::string staging_;
  StoreCut cut_;
  bool cut_lost_ = false;
  std::vector<Pending> pending_;
  SnapshotManifest manifest_;
};

// Removes what deposed primaries wrote, and makes sure that this node sees every listed file.
void sweep(const fs::path& staging, const SnapshotManifest& manifest) {
  std::set<std::string> unseen;
  for (const SnapshotPart& part : manifest.parts) unseen.insert(part.name);
  std::error_code ignored;
  for (const fs::path& file : fs::directory_iterator(staging)) {
    if (unseen.erase(file.filename()) == 0) remove(file, ignored);
  }
  // Opening a file gets past a network file system's cached listing.
  for (const std::string& name : unseen) const File file(staging / name, File::Mode::kRead);
}

void publish(const fs::path& staging, const fs::path& target, const SnapshotManifest& manifest) {
  SnapshotFileWriter file(staging / kManifestName);
  file.add(manifest);
  file.finish();
  File(staging, File::Mode::kRead).sync_and_close();
  // A rename never replaces a file or a directory with contents, so a racing snapshot is safe.
  std::error_code error;
  rename(staging, target, error);
  // NFS may report a failure for a rename that happened. A part's name is this snapshot's alone.
  if (std::error_code ignored; error && !exists(target / manifest.parts.front().name, ignored)) {
    refuse_if_taken(target);
    throw SnapshotError("create", target, error);
  }
  File(target.parent_path(), File::Mode::kRead).sync_and_close();
}

// Renamed first, so that no primary adds a file while the directory is being emptied.
void discard(const fs::path& staging) {
  std::error_code error;
  fs::path doomed = staging.native() + "x";
  rename(staging, doomed, error);
  remove_all(error ? staging : doomed, error);
}

SnapshotSummary summary_of(const fs::path& target, const SnapshotManifest& manifest) {
  SnapshotSummary summary{target};
  for (const SnapshotPart& part : manifest.parts) {
    summary.keys += part.keys;
    summary.bytes += part.bytes;
  }
  return summary;
}

}  // namespace

SnapshotSummary take_snapshot(Endpoint& endpoint, const std::string& path, Duration patience) {
  const fs::path target = target_of(path);
  for (int cuts = 0; cuts < kMaxCutsLost; ++cuts) {
    const fs::path staging = make_staging(target);
    absl::Cleanup abandon = [&] { discard(staging); };
    const size_t ranges = count_ranges(endpoint, Retrier(patience));
    const auto manifest = Collector(endpoint, staging, ranges, patience).collect();
    if (!manifest) continue;
    sweep(staging, *manifest);
    publish(staging, target, *manifest);
    std::move(abandon).Cancel();
    return summary_of(target, *manifest);
  }
  throw SnapshotError(fmt::format(
      "the snapshot began again {} times, as primaries kept changing or ran out of memory while "
      "they wrote it; see `holdfast status`",
      kMaxCutsLost));
}

}  // namespace holdfast::core
