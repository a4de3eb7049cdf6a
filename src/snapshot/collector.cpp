#include "snapshot/collector.h"

#include <fmt/format.h>

#include <thread>

#include "protocol/flow/timing.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr size_t kPollWindow = 1024;
constexpr size_t kMostStandIns = 64;  // Each has a thread.

void remove_part(const std::filesystem::path& staging, const SnapshotPart& part) {
  std::error_code ignored;
  for (const auto& [name, bytes] : part.files()) remove(staging / name, ignored);
}

}  // namespace

PartCollector::PartCollector(Endpoint& endpoint, const std::string& staging, const ViewImage& view,
                             Duration patience, const SaveHooks& hooks, SaveProgress& progress)
    : endpoint_(endpoint),
      staging_(staging),
      view_(view),
      patience_(patience),
      hooks_(hooks),
      progress_(progress),
      cut_(endpoint, staging, view.ranges.size(), hooks.on_step),
      stall_(patience) {
  cut_.take(patience, progress.cuts++);
  progress.written.resize(view.ranges.size());
  std::vector<RangeId> unchanged;
  for (RangeId range; range.value < view.ranges.size(); range = range.next()) {
    // A guest may have moved to a rank that lacks the seal, and so have reached a primary that
    // still takes writes.
    needs_new_cut_ |=
        is_sealed() && generation_of(cut_.version_of(range)) < view.ranges[range.value].generation;
    std::optional<PartReport>& earlier = progress.written[range.value];
    if (earlier && earlier->cut == cut_.version_of(range)) {
      unchanged.push_back(range);
      continue;
    }
    if (earlier && earlier->part.packs.empty()) remove_part(staging, earlier->part);
    earlier.reset();
    progress.written_here.erase(range);
    pending_.push_back({range, Retrier(patience)});
    if (progress.troubled.contains(range)) start_stand_in(pending_.back());
  }
  cut_.release(unchanged);
  stall_.renew();
}

bool PartCollector::collect() {
  for (Retrier pace(Duration::max()); !pace.exhausted();) {
    for (size_t first = 0; first < pending_.size(); first += kPollWindow) {
      hooks_.on_step();
      poll(std::span(pending_).subspan(first, std::min(kPollWindow, pending_.size() - first)));
    }
    if (!pending_.empty() && stall_.exhausted()) review_stall();
    std::erase_if(pending_, [](const Pending& pending) { return pending.is_over; });
    // A sealed store takes no writes, so the files that are under way will serve the next cut too.
    if (needs_new_cut_ && !is_sealed()) {
      progress_.written.clear();
      return false;
    }
    if (pending_.empty()) break;
    std::this_thread::sleep_for(pace.rest());
  }
  cut_.forget();
  return !needs_new_cut_;
}

void PartCollector::poll(std::span<Pending> window) {
  std::vector<Call> calls;
  for (const Pending& pending : window) {
    calls.push_back({.op = Op::kSnapshot,
                     .key = staging_,
                     .value = cut_.owner_of(pending.range),
                     .argument = cut_.version_of(pending.range),
                     .target = pending.range.value});
  }
  std::vector<Outcome> outcomes(calls.size());
  endpoint_.run(calls, outcomes);
  std::vector<RangeId> over;
  for (size_t index = 0; index < window.size(); ++index) {
    record(window[index], outcomes[index]);
    if (window[index].is_over) over.push_back(window[index].range);
  }
  cut_.release(over);
  if (!over.empty()) stall_.renew();
}

void PartCollector::record(Pending& pending, const Outcome& outcome) {
  refuse_if_closed(outcome);
  if (outcome.status == Status::kConflict || outcome.status == Status::kTimeout) {
    if (outcome.status == Status::kConflict || !awaits_owner(pending)) {
      needs_new_cut_ = pending.is_over = true;
    }
    pending.silence.renew();
    stall_.renew();
    return;
  }
  std::optional<PartReport> primarys = decode_value<PartReport>(outcome.value);
  if (!primarys) {
    if (pending.silence.exhausted()) throw unavailable_range(pending.range);
    stall_.renew();
    return;
  }
  pending.silence.renew();
  pending.absence.reset();
  const Version cut = cut_.version_of(pending.range);
  std::vector<PartReport> reports{*std::move(primarys)};
  if (pending.stand_in) {
    const Outcome own =
        pending.stand_in->answer(pending.range, view_.ranges.size(), generation_of(cut), staging_);
    reports.push_back(decode_value<PartReport>(own.value).value_or(PartReport{}));
  }
  uint64_t progress = 0;
  bool is_writing = false;
  for (const PartReport& report : reports) {
    if (report.state == PartState::kWritten && report.cut == cut) {
      keep(pending.range, report);
      if (&report != reports.data()) progress_.written_here.insert(pending.range);
      pending.is_over = true;
      stalls_ = 0;
      return;
    }
    progress += report.progress;
    is_writing |= report.state == PartState::kWriting;
    pending.has_lost_cut |=
        report.state == PartState::kCutLost || report.state == PartState::kWritten;
  }
  if (std::exchange(pending.progress, progress) != progress || !is_writing) {
    stall_.renew();
    stalls_ = 0;
  }
  if (is_writing) return;
  if (!pending.has_lost_cut) return on_failure(pending, reports.front().error);
  needs_new_cut_ = pending.is_over = true;
}

// The files of a hasty save are not synced, so they may die with their writer's node.
void PartCollector::keep(RangeId range, const PartReport& report) {
  progress_.written[range.value] = report;
  if (is_hasty(staging_)) return;
  std::optional<EarlierPart>& earlier = progress_.earlier[range.value];
  if (earlier && report.has_met_damage && progress_.damaged.empty()) {
    progress_.damaged = earlier->snapshot;
  }
  if (earlier && earlier->snapshot.empty()) remove_part(staging_, earlier->part);
  earlier.reset();
  if (!report.part.packs.empty()) earlier = {"", report.part};
}

// A sealed store keeps its finished files, so a new cut costs it less than a wait.
bool PartCollector::awaits_owner(Pending& pending) const {
  if (!pending.absence) {
    const auto spent =
        std::chrono::duration_cast<Duration>(Retrier::Clock::now() - progress_.began);
    pending.absence.emplace(std::min(spent, kExpectedBack));
  }
  return !is_sealed() && !pending.absence->exhausted();
}

void PartCollector::on_failure(Pending& pending, const std::string& error) {
  if (pending.stand_in || !may_stand_in_for(1)) {
    throw SnapshotError(fmt::format("saving range {}: {}", pending.range.value, error));
  }
  start_stand_in(pending);
}

// If half of the writers are in trouble, the cause is the file system and not their nodes.
bool PartCollector::may_stand_in_for(size_t ranges) const {
  const size_t total = progress_.troubled.size() + ranges;
  return 2 * total < view_.ranges.size() && total <= kMostStandIns;
}

void PartCollector::start_stand_in(Pending& pending) {
  progress_.troubled.insert(pending.range);
  pending.stand_in = std::make_unique<SnapshotWriter>();
  pending.stand_in->start(endpoint_);
}

void PartCollector::review_stall() {
  stall_.renew_limit();
  const RangeId first = pending_.front().range;
  const Members& holders = view_.ranges[first.value].holders;
  const std::string trouble = fmt::format(
      "for {:.0f} s nothing has been written of {} of the snapshot's files, such as that of range "
      "{} by {}",
      std::chrono::duration<double>(++stalls_ * patience_).count(), pending_.size(), first.value,
      holders.empty() ? "its primary" : fmt::format("rank {}", holders.front().rank.value));
  if (stalls_ == kMostStalls) throw SnapshotError(trouble + "; check that node's file system");
  const auto alone = static_cast<size_t>(
      std::ranges::count_if(pending_, [](const Pending& pending) { return !pending.stand_in; }));
  const bool stands_in = alone > 0 && may_stand_in_for(alone);
  for (Pending& pending : pending_) {
    if (stands_in && !pending.stand_in) start_stand_in(pending);
    // The writer that still has this cut is the one that has stalled.
    if (pending.has_lost_cut) needs_new_cut_ = pending.is_over = true;
  }
  if (!hooks_.log) return;
  hooks_.log(fmt::format(
      "the save has stalled: {}; {}", trouble,
      stands_in ? "it writes those files from here too" : "check that node's file system"));
}

}  // namespace holdfast::core
