#include "api/autosaver.h"

#include <fmt/format.h>

#include <algorithm>

#include "flow/timing.h"
#include "peer/peer.h"

namespace holdfast::core {
namespace {

constexpr Duration kSurveyInterval = seconds(1);
constexpr Duration kClosingSurveyInterval = milliseconds(20);
constexpr uint32_t kMostFailedProbes = 20;  // They take longer together than kExpectedBack.

}  // namespace

Autosaver::Autosaver(LocalRank& rank, SeriesOptions series, Log log)
    : rank_(rank),
      series_(std::move(series)),
      log_(std::move(log)),
      thread_("holdfast-saver", [this] { work(); }) {}

void Autosaver::stop() {
  {
    const std::scoped_lock lock(mutex_);
    stopped_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

// A rank that is paused or cut off may still write, so it is waited for as close waits for it.
bool Autosaver::may_still_write(const Peer& peer, Rank rank) {
  const View& view = peer.view();
  const RankState& state = view.state(rank);
  const bool is_absent = !view.is_up(rank) && !state.is_gone && !peer.has_exited(view.member(rank));
  if (is_absent && state.since > last_silence_) {
    last_silence_ = state.since;
    silent_until_ = peer.awake() + kExpectedBack;
  }
  return !state.is_down() || (is_absent && peer.awake() < silent_until_);
}

Autosaver::Survey Autosaver::survey(const Peer& peer) {
  const Rank self = rank_.self().rank;
  const View& view = peer.view();
  const bool is_out = peer.replaced() || peer.job_ended();
  Survey found{.is_lowest = !is_out && !view.state(self).is_down()};
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    const RankState& state = view.state(rank);
    if (rank < self && !state.is_down()) found.is_lowest = false;
    if (state.finished) continue;
    if (!found.lowest_open && (rank == self ? !is_out : !state.is_down())) found.lowest_open = rank;
    if (rank == self) continue;
    if (found.lowest_open.value_or(self) < self) break;
    found.others_are_open |= may_still_write(peer, rank);
  }
  return found;
}

// Without a council no view can say that the others have closed, and the dead seats' ranges stay
// down, so no snapshot could be whole.
bool Autosaver::has_lost_council() {
  const Instant now = std::chrono::steady_clock::now();
  if (now < next_probe_) return false;
  next_probe_ = now + kSurveyInterval;
  std::vector<Call> probes;
  rank_.inspect([&](const Peer& peer) {
    for (const Member seat : peer.view().council()) {
      probes.push_back({.op = Op::kStats, .target = seat.rank.value});
    }
  });
  std::vector<Outcome> outcomes(probes.size());
  rank_.run(probes, outcomes);
  const auto answers =
      static_cast<size_t>(std::ranges::count(outcomes, Status::kOk, &Outcome::status));
  failed_probes_ = 2 * answers > outcomes.size() ? 0 : failed_probes_ + 1;
  return failed_probes_ >= kMostFailedProbes;
}

std::string Autosaver::save() {
  const Instant began = std::chrono::steady_clock::now();
  try {
    const SnapshotSummary saved = extend_series(rank_, series_);
    const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
    log_(fmt::format("saved {} keys in {} ({:.1f} MB, {:.1f} s)", saved.keys,
                     quoted_path(saved.path), static_cast<double>(saved.bytes) / 1e6,
                     took.count()));
    return {};
  } catch (const std::exception& error) {
    log_(fmt::format("the job could not save itself: {}", error.what()));
    return error.what();
  }
}

void Autosaver::work() {
  const bool is_periodic = series_.every > Duration{};
  const Duration rest = is_periodic ? std::min(series_.every, kSurveyInterval) : kSurveyInterval;
  Instant due = std::chrono::steady_clock::now() + series_.every;
  std::unique_lock lock(mutex_);
  while (!stopped_ && !last_save_) {
    const bool holds_close = closing_ && !may_close_;
    lock.unlock();
    Survey found;
    rank_.inspect([&](const Peer& peer) { found = survey(peer); });
    const bool saves_last = found.lowest_open == rank_.self().rank;
    std::optional<std::string> last;
    if (holds_close && saves_last && !found.others_are_open) {
      last = save();
    } else if (holds_close && saves_last && has_lost_council()) {
      last = "most of the council's ranks do not answer";
    } else if (is_periodic && found.is_lowest && std::chrono::steady_clock::now() >= due) {
      save();
      due = std::chrono::steady_clock::now() + series_.every;
    }
    lock.lock();
    last_save_ = last;
    if (holds_close && (last || !saves_last)) {
      may_close_ = true;
      awaited_ = found.lowest_open;
    }
    changed_.notify_all();
    if (last) break;
    changed_.wait_for(lock, holds_close && !may_close_ ? kClosingSurveyInterval : rest,
                      [&] { return stopped_ || (closing_ && !may_close_ && !holds_close); });
  }
}

bool Autosaver::may_close(Duration wait) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(closing_, true)) changed_.notify_all();
  return changed_.wait_for(lock, wait, [this] { return may_close_; });
}

void Autosaver::check_last_snapshot() {
  const std::scoped_lock lock(mutex_);
  if (last_save_ && !last_save_->empty()) {
    throw SnapshotError("the job has closed, but without its last snapshot: " + *last_save_);
  }
  if (last_save_ || !awaited_) return;
  bool was_lost = false;
  rank_.inspect([&](const Peer& peer) {
    const View& view = peer.view();
    const RankState& saver = view.state(*awaited_);
    was_lost = view.closing() && saver.is_down() && !saver.finished;
    // Only one rank need say so.
    for (Rank rank; was_lost && rank < rank_.self().rank; rank = rank.next()) {
      was_lost = view.state(rank).is_down();
    }
  });
  if (!was_lost) return;
  throw SnapshotError(fmt::format(
      "the job has closed, but rank {} failed and may not have saved the last snapshot; see {}",
      awaited_->value, quoted_path(series_.directory)));
}

}  // namespace holdfast::core
