#include "client/policy/autosaver.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "client/policy/unsaved_stores.h"
#include "node/runtime/hanging_look.h"
#include "protocol/membership/view/rosters.h"
#include "protocol/peer/peer.h"
#include "snapshot/save_news.h"
#include "snapshot/series.h"
#include "snapshot/series_entries.h"
#include "snapshot/series_fence.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

using std::chrono::steady_clock;

constexpr Duration kLookInterval = std::chrono::seconds(1);
constexpr Duration kLookIntervalNearEnd = std::chrono::milliseconds(20);
// A periodic save that has failed is repeated after this, doubling up to its own period.
constexpr Duration kFirstRetry = std::chrono::seconds(5);
constexpr Duration kLastSaveRetry = std::chrono::seconds(2);
constexpr Duration kLastSavePatience = std::chrono::seconds(20);
constexpr Duration kDeputyInterval = std::chrono::seconds(2);
constexpr Duration kLongestHang = kMostStalls * kSavePatience;

// The lowest rank that has been up since the launch saves. So one that keeps restarting or pausing
// cannot take the role back and lose every save. If all have been down, each draws a lot at its
// return: an order by rank or by age could be the very order in which they are restarted.
//
// A rank that is leaving saves only if all others are too. The deputy is the same choice among
// those that are not on the `saver`'s node.
std::optional<Rank> saver_in(const View& view, std::optional<Rank> saver = std::nullopt) {
  const Layout& layout = view.layout();
  std::optional<Rank> chosen;
  std::pair<bool, uint64_t> best;
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    if (!view.is_up(rank) || (saver && layout.node_of(rank) == layout.node_of(*saver))) continue;
    const RankState& state = view.state(rank);
    if (state.since.value == 0 && !state.is_down()) return rank;
    const uint64_t lot = state.since.value == 0 ? 0 : hash_of(encode(std::pair(rank, state.since)));
    if (const std::pair order(state.is_down(), lot); !chosen || order < best) {
      chosen = rank;
      best = order;
    }
  }
  return chosen;
}

// One that is lost, or is not worth waiting for: its holders seem dead, and every rank is leaving.
std::optional<RangeId> dead_range_in(const View& view, Rank saver) {
  for (RangeId range; range.value < view.layout().size(); range = range.next()) {
    if (view.has_lost_keys(range) || (view.is_leaving(saver) && needs_the_dead(view, range))) {
      return range;
    }
  }
  return std::nullopt;
}

bool try_to_note_lifted_seals(const SavePlan& plan, Epoch epoch) {
  try {
    return look_unless_it_hangs([plan, epoch] { note_lifted_seals(plan, epoch); });
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace

Autosaver::Autosaver(LocalRank& rank, SavePlan plan, Log log)
    : rank_(rank),
      plan_(std::move(plan)),
      log_([this, sink = std::move(log)](std::string_view line) {
        logging_.post([sink, text = std::string(line)] { sink(text); });
      }),
      // A restart cannot tell when the last save was, and must not put the next one off.
      periodic_due_(steady_clock::now() + (rank.rejoined() ? Duration{} : plan_.series.every)),
      thread_("holdfast-saver", [this] { work(); }) {
  // Before its program can write.
  if (const std::optional<Epoch> epoch = rank.rejoined() ? duty().open_in : std::nullopt)
    std::ignore = try_to_note_lifted_seals(plan_, *epoch);
}

void Autosaver::stop() {
  {
    const std::scoped_lock lock(mutex_);
    stopped_ = true;
  }
  changed_.notify_all();
  thread_.join();
  attempt_.reset();
  logging_.finish();
}

void Autosaver::expect_end() {
  const std::scoped_lock lock(mutex_);
  expects_end_ = has_news_ = true;
  changed_.notify_all();
}

Autosaver::Duty Autosaver::duty() {
  Duty duty;
  rank_.inspect([&](const Peer& peer) {
    if (peer.replaced() || peer.job_ended()) return;
    const View& view = peer.view();
    const Rank self = rank_.self().rank;
    const std::optional<Rank> saver = saver_in(view);
    duty = {saver == self, saver && saver_in(view, saver) == self, view.state(self).finished,
            view.is_sealed()};
    duty.dead_to_declare = peer.dead_to_declare();
    if (view.last_save().stage == LastSave::Stage::kOwed) duty.open_in = view.epoch();
    // A job that is sealed while ranks work is being saved by whoever asked for the seal.
    if (view.awaits_last_save() && !view.has_working_ranks()) {
      duty.last_save = view.last_save().sealed_in;
    }
    if (duty.last_save && duty.is_saver) duty.dead_range = dead_range_in(view, self);
  });
  return duty;
}

void Autosaver::work() {
  const Duration every = plan_.series.every;
  const Duration usual_rest = every > Duration{} ? std::min(every, kLookInterval) : kLookInterval;
  std::unique_lock lock(mutex_);
  while (!stopped_) {
    lock.unlock();
    Duty now;
    try {
      now = duty();
      mark_lifted_seals(now);
      step(now);
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the next look repeats it.
    }
    lock.lock();
    const bool is_near_end = now.is_saver && (expects_end_ || now.has_finished);
    changed_.wait_for(lock, is_near_end ? kLookIntervalNearEnd : usual_rest,
                      [this] { return stopped_ || has_news_; });
    has_news_ = false;
  }
}

// A rank that was only suspended returns without an `open`.
void Autosaver::mark_lifted_seals(const Duty& duty) {
  if (duty.is_sealed && (duty.is_saver || duty.is_deputy)) may_have_lifted_seal_ = true;
  if (may_have_lifted_seal_ && duty.open_in)
    may_have_lifted_seal_ = !try_to_note_lifted_seals(plan_, *duty.open_in) || attempt_;
}

// Every rank has finished or exited, so no operator need decide that the dead are gone for good.
// The recovery is refused if the copies may be old. The report then lets the job end.
void Autosaver::recover(const std::vector<Rank>& dead) {
  std::string failure;
  try {
    // A rank may wake long after its job was given up.
    refuse_if_taken_over(plan_.series.directory, plan_);
    Recovery recovery = rank_.recovery_of(dead);
    Status status{};
    // A rank that has left may not have heard so yet. It then answers, and has a vote.
    for (size_t answering = 1; answering > 0;) {
      const Outcome outcome = rank_.run({.op = Op::kRecover, .value = encode_value(recovery)});
      status = outcome.status;
      if (status != Status::kConflict) break;
      const auto ranks =
          decode_value<std::vector<Rank>>(outcome.value).value_or(std::vector<Rank>{});
      answering = std::erase_if(recovery.dead,
                                [&](Rank rank) { return std::ranges::count(ranks, rank) > 0; });
    }
    if (status == Status::kOk || status == Status::kClosed) return;
    failure = status == Status::kCancelled ? "they may have taken writes that no other rank has"
                                           : "the others could not agree to go on without them";
  } catch (const std::exception& error) {
    failure = error.what();
  }
  log_("the job could not save itself: most of the council's ranks have died, and " + failure);
  rank_.run({.op = Op::kSaved, .value = encode_value(SaveReport{{}, failure})});
}

void Autosaver::step(const Duty& duty) {
  if (!duty.dead_to_declare.empty()) return recover(duty.dead_to_declare);
  if (attempt_) {
    std::unique_lock lock(mutex_);
    const std::optional<std::string> failure = attempt_->failure;
    lock.unlock();
    if (!failure) return watch_for_stall(duty);
    conclude(*std::exchange(attempt_, nullptr), *failure);
  }
  if (!duty.is_saver && !duty.is_deputy) return;
  const Instant now = steady_clock::now();
  const bool is_period_over = plan_.series.every > Duration{} && now >= periodic_due_;
  const bool is_due = duty.last_save ? duty.last_save != reported_ && now >= last_due_
                                     : !duty.is_sealed && is_period_over;
  if (is_due) begin(duty);
}

void Autosaver::begin(const Duty& duty) {
  attempt_ = std::make_unique<Attempt>();
  attempt_->last_save = duty.last_save;
  attempt_->as_deputy = duty.is_deputy;
  attempt_->stepped = steady_clock::now();
  const auto run = [this, attempt = attempt_.get()] {
    std::string failure = save(*attempt);
    const std::scoped_lock lock(mutex_);
    attempt->failure = std::move(failure);
    has_news_ = true;
    changed_.notify_all();
  };
  try {
    attempt_->thread = Thread("holdfast-saving", run);
  } catch (const std::exception&) {
    if (duty.is_deputy) return attempt_.reset();
    run();
  }
}

// A saver touches the series every second while it works. Its view cannot show a hung disk.
void Autosaver::await_stuck_saver(Duration limit, const std::function<void()>& on_step) {
  std::string activity;
  for (Instant changed = steady_clock::now(); steady_clock::now() < changed + limit;) {
    if (std::unique_lock lock(mutex_);
        changed_.wait_for(lock, kDeputyInterval, [this] { return stopped_; })) {
      throw SaveCalledOff();
    }
    on_step();
    const std::string now = activity_in(plan_.series.directory);
    if (std::exchange(activity, now) != now) changed = steady_clock::now();
  }
  log_(fmt::format("the saver has not touched {} for {:.0f} s, so rank {} saves in its place",
                   quoted_path(plan_.series.directory),
                   std::chrono::duration<double>(limit).count(), rank_.self().rank.value));
}

std::string Autosaver::save(Attempt& attempt) {
  const auto on_step = [&] {
    attempt.stepped = steady_clock::now();
    const Duty now = duty();
    const bool has_role = attempt.as_deputy ? now.is_deputy : now.is_saver;
    if (!has_role || now.last_save != attempt.last_save) throw SaveCalledOff();
    if (now.is_sealed && !now.last_save) throw SaveCalledOff();
    if (!now.dead_range) return;
    throw SnapshotError(
        fmt::format("too many holders of range {} have died", now.dead_range->value));
  };
  try {
    if (attempt.as_deputy) {
      await_stuck_saver(kSavePatience + (attempt.last_save ? Duration{} : plan_.series.every),
                        on_step);
    }
    const Instant began = steady_clock::now();
    const SnapshotSummary saved =
        extend_series(rank_, plan_.series, {on_step, log_, !attempt.as_deputy});
    const std::chrono::duration<double> took = steady_clock::now() - began;
    log_(fmt::format("saved {} keys in {} ({:.1f} MB, {:.1f} s)", saved.keys,
                     quoted_path(saved.path), static_cast<double>(saved.bytes) / 1e6,
                     took.count()));
    return {};
  } catch (const SaveCalledOff&) {
    attempt.was_relieved = true;
    return {};
  } catch (const std::exception& error) {
    log_(fmt::format("the job could not save itself: {}", error.what()));
    return error.what();
  }
}

void Autosaver::conclude(const Attempt& attempt, const std::string& failure) {
  if (attempt.was_relieved) return;
  if (attempt.as_deputy) {  // Only the saver gives a save up, as it may yet succeed.
    if (attempt.last_save && failure.empty()) report(*attempt.last_save, failure);
    return;
  }
  const Instant now = steady_clock::now();
  const Duration every = plan_.series.every;
  periodic_retry_ =
      failure.empty() ? Duration{} : std::min(std::max(2 * periodic_retry_, kFirstRetry), every);
  periodic_due_ = now + (failure.empty() ? every : periodic_retry_);
  if (!attempt.last_save) return;
  if (!last_failing_since_ || last_failing_since_->first != attempt.last_save) {
    last_failing_since_ = {*attempt.last_save, now};
  }
  if (failure.empty() || now >= last_failing_since_->second + kLastSavePatience ||
      duty().dead_range) {
    report(*attempt.last_save, failure);
  } else {
    last_due_ = now + kLastSaveRetry;
  }
}

void Autosaver::watch_for_stall(const Duty& duty) {
  const auto hang = steady_clock::now() - attempt_->stepped.load();
  if (hang < kSavePatience) return;
  const std::string trouble =
      fmt::format("rank {} has waited {:.0f} s for the file system of {}", rank_.self().rank.value,
                  std::chrono::duration<double>(hang).count(), quoted_path(plan_.series.directory));
  if (!std::exchange(attempt_->has_stalled, true)) {
    log_("the save has stalled: " + trouble);
    spread_save_news(rank_, rank_.layout()->size(), {SaveNews::Kind::kFailing, {}, trouble});
  }
  if (!duty.is_saver || !duty.last_save || hang < kLongestHang) return;
  // The report would close the job, and so end the deputy's save too.
  std::optional<Duration> since_under_way;
  rank_.inspect([&](const Peer& peer) { since_under_way = peer.stats().saves.since_under_way; });
  if (since_under_way.value_or(kLongestHang) >= kLongestHang) report(*duty.last_save, trouble);
}

// The rank repeats it to the council until a view has it.
void Autosaver::report(Epoch sealed_in, const std::string& failure) {
  if (reported_ == sealed_in) return;
  const Call call{.op = Op::kSaved, .value = encode_value(SaveReport{sealed_in, failure})};
  if (rank_.run(call).status == Status::kOk) reported_ = sealed_in;
}

}  // namespace holdfast::core
