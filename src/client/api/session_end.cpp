// Every way in which a store ends.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "client/api/failure.h"
#include "client/api/process_exit.h"
#include "client/api/session.h"
#include "client/policy/sigterm_hold.h"
#include "node/directory/directory.h"
#include "protocol/peer/peer.h"
#include "snapshot/series.h"
#include "wire/codec.h"
#include "wire/thin_messages.h"

namespace holdfast::core {

using namespace std::chrono_literals;

namespace {

Duration patience_for(Leaving how) {
  return how == Leaving::kAfterError ? kCallDeadline : SessionClient::kPatienceOfTasks;
}

std::string why_failed(const ThinEnd& end) {
  const bool has_closed = end.cause == ThinEnd::Cause::kClosed;
  if (has_closed || !end.saving.series.empty()) return why_unsaved(end.saving, has_closed);
  return "the job's storers have all gone, and it is not known to have closed; see `holdfast "
         "events`";
}

}  // namespace

void Session::close(Duration timeout, Told told) {
  if (forked()) return;
  if (member_ && !stopped_) outlast_hold();
  // In an exit handler it must not wait for the other ranks, as they may be waiting for this one.
  const bool closes = !stopped_ && leaving_at_exit() == Leaving::kNo;
  if (closes) {
    close_with_others(timeout);  // If this throws, the verdict is left to the next way out.
  } else {
    client_.give_up_seat();
    hand_over(Leaving::kInGoodOrder, /*interruptible=*/false);
  }
  const ReserveAccess access(Need::kVital);
  const auto heard = decode_value<ThinEnd>(way_out_.last_words());
  if (closes && note_closed_ && (heard ? heard->cause == ThinEnd::Cause::kClosed : has_job_ended()))
    note_closed_();
  give_verdict(told);
  if (!closes || (local_ != nullptr && (!autosaver_ || has_job_ended()))) return;
  bool was_put_out =
      heard && heard->cause == ThinEnd::Cause::kReplaced && !heard->saving.series.empty();
  if (autosaver_) local_->inspect([&](const Peer& peer) { was_put_out = peer.replaced(); });
  if (!was_put_out) return;
  throw Failure(HOLDFAST_CLOSED,
                "this rank was drained or replaced, so the job goes on without it, and has yet "
                "to save its last snapshot");
}

void Session::leave(Leaving how, bool interruptible) {
  if (forked()) return;
  if (member_ && !stopped_) outlast_hold();
  hand_over(how, interruptible);
  print_verdict();
}

void Session::leave_at_exit(Leaving how) {
  const ReserveAccess access(Need::kVital);
  if (member_ && !stopped_) outlast_hold();
  give_claims_back(patience_for(how), /*interruptible=*/false);
  way_out_.ask_to_leave(how);
  while (!way_out_.wait_for(kSlice)) continue;
  try {
    if (local_ == nullptr && note_left_ && !stopped_) note_left_();  // A thin rank's.
    if (has_job_ended()) endpoint_->shutdown();  // This puts the job's end on record.
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the verdict is still owed.
  }
  print_verdict();
}

void Session::close_with_others(Duration timeout) {
  const auto deadline = Clock::now() + timeout;
  const bool gave_up_before = way_out_.is_leaving();
  const auto left = [&] { return std::max(time_until(deadline), Duration(1)); };
  if (autosaver_) autosaver_->expect_end();
  absl::Cleanup leaves_unless_closed = [&] {
    closing_ = true;
    way_out_.ask_to_leave(Leaving::kInGoodOrder);
  };
  // Background puts make the user's calls, which closing would refuse.
  if (!gave_up_before &&
      !block(timeout, [&](Duration slice) { return before_close_.wait_for(slice); })) {
    throw Failure(HOLDFAST_TIMEOUT,
                  "background puts did not end in time, and are given up, as this process is "
                  "leaving; give close a longer timeout");
  }
  closing_ = true;
  const bool asks = !gave_up_before && finish_work(left());
  if (asks) client_.give_up_seat();
  give_claims_back(left(), /*interruptible=*/true);
  if (asks) way_out_.ask_to_close(left());
  if ((asks || gave_up_before) && stop_when_let_go(left(), /*interruptible=*/true)) {
    return std::move(leaves_unless_closed).Cancel();
  }
  throw Failure(HOLDFAST_TIMEOUT,
                gave_up_before ? "this rank is still handing its copies over; wait for longer"
                : autosaver_   ? "not every rank called close in time, or the last snapshot is not "
                                 "yet whole, so this one is leaving; give close a longer timeout"
                               : "not every rank called close in time, so this one is leaving; "
                                 "give close a longer timeout");
}

bool Session::finish_work(Duration timeout) const {
  return block(timeout, [&](Duration slice) {
    if (work_ > 0) std::this_thread::sleep_for(std::min<Duration>(slice, 5ms));
    return work_ == 0;
  });
}

void Session::hand_over(Leaving how, bool interruptible) {
  if (autosaver_ && !stopped_) autosaver_->expect_end();
  const Leaving way = std::max(how, leaving_at_exit());
  const bool runs_on = !stopped_ && leaving_at_exit() == Leaving::kNo;
  const bool may_work_on = !stopped_ && way == Leaving::kInGoodOrder;
  {
    const absl::Cleanup leaves_even_if_interrupted = [&] {
      closing_ = true;
      way_out_.ask_to_leave(way);
    };
    const auto has_put_all = [&](Duration slice) {
      return !may_work_on || closing_ || before_close_.wait_for(slice);
    };
    while (!(interruptible ? block(1h, has_put_all) : has_put_all(kSlice))) continue;
  }
  give_claims_back(patience_for(way), interruptible);
  while (!stop_when_let_go(1h, interruptible)) continue;
  try {
    if ((may_work_on || runs_on) && note_left_) note_left_();
  } catch (const std::bad_alloc&) {
    return;  // The rank has left all the same, and a destructor may be calling.
  }
}

// Those that cannot be given back are left to their leases, as after a crash.
void Session::give_claims_back(Duration timeout, bool interruptible) {
  if (stopped_ || client_.held_claims().empty()) return;
  const auto deadline = Clock::now() + std::min(timeout, SessionClient::kPatienceOfTasks);
  do {
    try {
      SessionClient own(*this, SessionClient::Caller::kTask);
      own.hurry_from(std::min(deadline, Clock::now() + kCallDeadline));
      return client_.held_claims().give_back(own, /*has_crashed=*/client_.has_seat());
    } catch (const CallFailed& failed) {
      if (!ran_out_of_time(failed.outcome) || is_refused_below_floor(failed.outcome)) return;
    } catch (const std::exception&) {
      return;
    }
    if (interruptible && is_interrupted()) throw Failure(HOLDFAST_INTERRUPTED);
  } while (Clock::now() < deadline);
}

bool Session::stop_when_let_go(Duration timeout, bool interruptible) {
  const auto deadline = Clock::now() + timeout;
  const auto is_let_go = [&](Duration slice) { return way_out_.wait_for(slice); };
  if (!(interruptible ? block(timeout, is_let_go) : is_let_go(kSlice))) return false;
  const std::scoped_lock lock(mutex_);
  if (stopped_.exchange(true)) return true;
  if (local_ != nullptr) local_->stop_within(time_until(deadline));
  endpoint_->shutdown();
  if (writer_) writer_->stop();
  if (autosaver_) autosaver_->stop();
  caretaker_.reset();
  for (const Job& job : jobs_) job.result.wait();
  jobs_.clear();
  return true;
}

// A put's failure is told once. That of the last snapshot is also told to every later close, whose
// OK would mean that the job is saved.
void Session::give_verdict(Told told) {
  const ReserveAccess access(Need::kVital);
  std::string unsaved = last_save_failure(/*repeats=*/told == Told::kCaller);
  std::vector<std::string> failures = before_close_.take_failures();
  if (!unsaved.empty()) failures.insert(failures.begin(), std::move(unsaved));
  if (failures.empty()) return;
  const std::string all = fmt::format("{}", fmt::join(failures, "; also, "));
  // An exit handler has no good way to change the status itself.
  if (told == Told::kNobody || is_exiting()) fail_at_exit(all.c_str());
  if (told == Told::kCaller) throw Failure(HOLDFAST_FAILED, all);
}

void Session::print_verdict() noexcept {
  try {
    give_verdict(Told::kNobody);
  } catch (const std::exception&) {
    fail_at_exit(result_of_exception().message);
  }
}

std::string Session::last_save_failure(bool repeats) {
  const auto heard = decode_value<ThinEnd>(way_out_.last_words());
  if (heard ? heard->cause == ThinEnd::Cause::kReplaced : !autosaver_ || !has_job_ended())
    return {};
  const std::scoped_lock lock(verdict_mutex_);
  if (last_save_failure_) return repeats ? *last_save_failure_ : "";
  if (heard) return last_save_failure_.emplace(why_failed(*heard));
  SaveState state;
  local_->inspect([&](const Peer& peer) { state = save_state_of(peer.view()); });
  if (note_end_) note_end_(state);
  return last_save_failure_.emplace(why_unsaved(state, /*has_closed=*/true));
}

bool Session::has_job_ended() const {
  bool has_ended = false;
  if (local_ != nullptr) local_->inspect([&](const Peer& peer) { has_ended = peer.job_ended(); });
  return has_ended;
}

}  // namespace holdfast::core
