#include "snapshot/collector.h"

#include <fmt/format.h>

#include <thread>

#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr size_t kPollWindow = 1024;
constexpr size_t kMostStandIns = 64;  // Each has a thread.
// A large sync on a busy file system shows no progress for minutes, so a stall is only logged until
// it has lasted so many times the patience.
constexpr int kMostStalls = 10;

}  // namespace

PartCollector::PartCollector(Endpoint& endpoint, const std::string& staging, const ViewImage& view,
                             Duration patience, const SaveHooks& hooks, std::set<RangeId>& stalled)
    : endpoint_(endpoint),
      staging_(staging),
      view_(view),
      patience_(patience),
      hooks_(hooks),
      stalled_(stalled),
      cut_(endpoint, staging, view.ranges.size(), hooks.on_step),
      stall_(patience) {
  cut_.take(patience);
  manifest_.parts.resize(view.ranges.size());
  for (RangeId range; range.value < view.ranges.size(); range = range.next()) {
    pending_.push_back({range, Retrier(patience)});
  }
  for (const RangeId range : stalled) stand_ins_[range].start(endpoint);
  stall_.renew();
}

std::optional<SnapshotManifest> PartCollector::collect() {
  for (Retrier pace(Duration::max()); !pace.exhausted();) {
    for (size_t first = 0; first < pending_.size(); first += kPollWindow) {
      hooks_.on_step();
      poll(std::span(pending_).subspan(first, std::min(kPollWindow, pending_.size() - first)));
    }
    std::erase_if(pending_, [](const Pending& pending) { return pending.written; });
    if (pending_.empty()) break;
    if (!needs_new_cut_ && stall_.exhausted()) review_stall();
    if (needs_new_cut_) return std::nullopt;
    std::this_thread::sleep_for(pace.rest());
  }
  cut_.forget();
  return std::move(manifest_);
}

void PartCollector::poll(std::span<Pending> window) {
  std::vector<Call> calls;
  std::vector<Pending*> asked;
  for (Pending& pending : window) {
    if (const auto own = stand_ins_.find(pending.range); own != stand_ins_.end()) {
      const Generation generation = generation_of(cut_.version_of(pending.range));
      record(pending, own->second.answer(pending.range, generation, staging_));
    } else {
      calls.push_back({.op = Op::kSnapshot, .key = staging_, .target = pending.range.value});
      asked.push_back(&pending);
    }
  }
  std::vector<Outcome> outcomes(calls.size());
  if (!calls.empty()) endpoint_.run(calls, outcomes);
  for (size_t index = 0; index < asked.size(); ++index) record(*asked[index], outcomes[index]);
}

void PartCollector::record(Pending& pending, const Outcome& outcome) {
  refuse_if_closed(outcome);
  std::optional<PartReport> report = decode_value<PartReport>(outcome.value);
  if (!report) {
    if (pending.silence.exhausted()) throw unavailable_range(pending.range);
    stall_.renew();
    return;
  }
  pending.silence.renew();
  if (report->state == PartState::kFailed) {
    throw SnapshotError(fmt::format("saving range {}: {}", pending.range.value, report->error));
  }
  const bool is_writing = report->state == PartState::kWriting;
  if (std::exchange(pending.progress, report->progress) != report->progress || !is_writing) {
    stall_.renew();
    stalls_ = 0;
  }
  if (is_writing) return;
  if (report->state == PartState::kCutLost || report->cut != cut_.version_of(pending.range)) {
    needs_new_cut_ = true;
    return;
  }
  pending.written = true;
  manifest_.generation = std::max(manifest_.generation, report->generation);
  manifest_.parts[pending.range.value] = std::move(report->part);
}

void PartCollector::review_stall() {
  stall_.renew_limit();
  const RangeId first = pending_.front().range;
  const Members& holders = view_.ranges[first.value].holders;
  const bool is_remote = !stalled_.contains(first) && !holders.empty();
  const std::string trouble = fmt::format(
      "for {:.0f} s nothing has been written of {} of the snapshot's files, such as that of range "
      "{} by {}",
      std::chrono::duration<double>(++stalls_ * patience_).count(), pending_.size(), first.value,
      is_remote ? fmt::format("rank {}", holders.front().rank.value) : "the process that asked");
  if (stalls_ == kMostStalls) throw SnapshotError(trouble + "; check that node's file system");
  if (2 * pending_.size() < view_.ranges.size() &&
      stalled_.size() + pending_.size() <= kMostStandIns) {
    for (const Pending& pending : pending_) needs_new_cut_ |= stalled_.insert(pending.range).second;
  }
  if (!hooks_.log) return;
  hooks_.log(fmt::format("the save has stalled: {}; {}", trouble,
                         needs_new_cut_ ? "it begins again, and writes those files from here"
                                        : "check that node's file system"));
}

}  // namespace holdfast::core
