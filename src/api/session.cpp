#include "api/session.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "api/failure.h"
#include "api/process_exit.h"
#include "peer/peer.h"
#include "runtime/caller_state.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxJobs = 64;

ViewImage image_in(const Outcome& outcome) {
  if (outcome.status == Status::kClosed) throw CallFailed({Status::kClosed});
  auto image = decode_value<ViewImage>(outcome.value);
  if (outcome.status != Status::kOk || !image) {
    throw CallFailed({Status::kUnavailable}, "no rank of the job answered in time; try again");
  }
  return std::move(*image);
}

}  // namespace

// Close sets the flag and then reads the count, so it sees this work or this work sees it.
Session::Work::Work(Session& session) : session_(session) {
  ++session.work_;
  if (session.closing_) {
    --session.work_;
    throw CallFailed({Status::kClosed});
  }
}

Session::Session(std::unique_ptr<Endpoint> endpoint, std::shared_ptr<SnapshotWriter> writer,
                 std::function<bool()> interrupted, Duration patience)
    : endpoint_(std::move(endpoint)),
      writer_(std::move(writer)),
      local_(dynamic_cast<LocalRank*>(endpoint_.get())),
      rank_(local_ != nullptr ? static_cast<int>(local_->self().rank.value) : -1),
      size_(local_ != nullptr ? local_->layout()->size() : 0),
      interrupted_(std::move(interrupted)),
      process_(getpid()) {
  if (local_ != nullptr) return;
  const ViewImage image = fetch_image(patience);
  size_ = image.ranks.size();
  place_.series = image.plan.series.directory;
}

ViewImage Session::fetch_image(Duration retry_for) const {
  // Touched only under the endpoint's lock. The call may outlast an interruption.
  const auto answer = std::make_shared<std::optional<Outcome>>();
  endpoint_->start({.op = Op::kView, .retry_for = retry_for},
                   [answer](Outcome&& outcome) { *answer = std::move(outcome); });
  Outcome outcome{Status::kUnavailable};
  const auto has_come = [&] {
    if (*answer) outcome = **answer;
    return answer->has_value();
  };
  block(std::max(retry_for, kLongestCall),
        [&](Duration slice) { return endpoint_->drive(has_come, slice); });
  return image_in(outcome);
}

std::vector<Rank> Session::down_ranks() {
  if (closing_) throw Failure(HOLDFAST_CLOSED);
  if (local_ != nullptr) {
    const Work work(*this);
    return local_->down_ranks();
  }
  const ViewImage image = fetch_image(call_options_.retry_for);
  std::vector<Rank> down;
  for (uint32_t rank = 0; rank < image.ranks.size(); ++rank) {
    if (image.ranks[rank].is_down()) down.push_back({rank});
  }
  return down;
}

ViewPtr Session::fetch_view() {
  if (call_options_.is_snapshot)
    throw std::invalid_argument("a snapshot is no job, and has no ranks");
  return View::from_image(fetch_image(call_options_.retry_for));
}

bool Session::forked() const { return getpid() != process_; }

void Session::check_not_forked() const {
  if (forked()) throw ForkedError();
}

// The callback may take a signal, so a thread of the library's own must never ask it.
bool Session::is_interrupted() const {
  return interrupted_ && CallerState::is_callers_thread() && !CallMutex::puts_off_interruption() &&
         interrupted_();
}

bool Session::block(Duration timeout, absl::FunctionRef<bool(Duration)> wait_for) const {
  const auto deadline = Clock::now() + timeout;
  for (Duration left = timeout; !wait_for(std::min(left, kSlice));) {
    left = time_until(deadline);
    if (left <= 0us) return false;
    if (is_interrupted()) throw Failure(HOLDFAST_INTERRUPTED);
  }
  return true;
}

bool Session::block_cancellably(Duration timeout,
                                absl::FunctionRef<bool(Duration)> wait_for) const {
  return block(timeout, [&](Duration slice) {
    if (wait_for(slice)) return true;
    if (slice > 0s) CallerState::allow_cancellation();
    return false;
  });
}

std::shared_future<int64_t> Session::spawn(Need need, std::function<int64_t()> job) {
  check_not_forked();
  const ReserveAccess access(need);
  const std::scoped_lock lock(mutex_);
  const auto task = std::make_shared<std::packaged_task<int64_t()>>(
      [need, job = std::move(job), work = std::make_unique<Work>(*this)]() mutable {
        const auto until_the_job_ends = std::move(work);
        const ReserveAccess for_the_job(need);
        return job();
      });
  jobs_.remove_if(
      [](const Job& old) { return old.result.wait_for(0s) == std::future_status::ready; });
  if (jobs_.size() >= kMaxJobs) {
    throw Failure(HOLDFAST_UNAVAILABLE,
                  "64 snapshots and prefix erases are already running, counting handles with "
                  "background puts; wait for one to end");
  }
  std::shared_future<int64_t> result = task->get_future();
  std::list<Job> started;  // Allocated first, so that nothing fails once the job runs.
  started.push_back({result});
  const auto run = [task] { (*task)(); };
  try {
    started.front().thread = Thread("holdfast-job", run);
  } catch (const std::exception&) {
    if (need == Need::kOptional) throw;
    without_threads_.post_vital(run);
  }
  jobs_.splice(jobs_.end(), started);
  return result;
}

void Session::close(Duration timeout) {
  if (forked() || stopped_) return;
  // An exit handler or a destructor is calling, and the other ranks may be waiting for this one.
  if (leaving_at_exit() != Leaving::kNo) return leave();
  const auto deadline = Clock::now() + timeout;
  const bool gave_up_before = way_out_.is_leaving();
  const auto left = [&] { return std::max(time_until(deadline), Duration(1)); };
  if (autosaver_) autosaver_->expect_end();
  bool closed = false;
  bool has_put_all = false;
  try {
    // Background puts make the user's calls, which closing would refuse.
    has_put_all = gave_up_before ||
                  block(timeout, [&](Duration slice) { return before_close_.wait_for(slice); });
    closing_ = true;
    if (gave_up_before) {
      closed = stop_when_let_go(left(), /*interruptible=*/true);
    } else if (has_put_all && finish_work(left())) {
      client_.give_up_seat();
      way_out_.ask_to_close(left());
      closed = stop_when_let_go(left(), /*interruptible=*/true);
    }
  } catch (...) {
    closing_ = true;
    way_out_.ask_to_leave(Leaving::kInGoodOrder);
    throw;
  }
  if (closed) {
    bool was_put_out = false;
    if (autosaver_) {
      local_->inspect(
          [&](const Peer& peer) { was_put_out = peer.replaced() && !peer.job_ended(); });
    }
    if (!was_put_out) {
      check_last_snapshot();
      return before_close_.report_failure();
    }
    throw Failure(HOLDFAST_CLOSED,
                  "this rank was drained or replaced, so the job goes on without it, and has yet "
                  "to save its last snapshot");
  }
  way_out_.ask_to_leave(Leaving::kInGoodOrder);
  if (!has_put_all) {
    throw Failure(HOLDFAST_TIMEOUT,
                  "background puts did not end in time, and are given up, as this process is "
                  "leaving; give close a longer timeout");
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

void Session::finish_background_puts(bool interruptible) {
  if (forked() || closing_) return;
  const auto have_ended = [&](Duration slice) { return before_close_.wait_for(slice); };
  try {
    while (!(interruptible ? block(1h, have_ended) : have_ended(kSlice))) continue;
    before_close_.report_failure();
  } catch (const std::exception&) {
    const holdfast_result failure = result_of_exception();
    if (failure.status == HOLDFAST_INTERRUPTED) throw;
    fail_at_exit(failure.message);
  }
}

void Session::leave(Leaving how, bool interruptible) {
  if (forked()) return;
  if (autosaver_ && !stopped_) autosaver_->expect_end();
  const Leaving way = std::max(how, leaving_at_exit());
  const bool may_work_on = !stopped_ && way == Leaving::kInGoodOrder;
  {
    const absl::Cleanup leaves_even_if_interrupted = [&] {
      closing_ = true;
      way_out_.ask_to_leave(way);
    };
    if (may_work_on) finish_background_puts(interruptible);
  }
  while (!stop_when_let_go(1h, interruptible)) continue;
  try {
    if (may_work_on && note_left_) note_left_();
  } catch (const std::bad_alloc&) {
    return;  // The rank has left all the same, and a destructor may be calling.
  }
}

// The only place that stops the rank.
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

void Session::start_tidying() {
  auto client = std::make_unique<SessionClient>(*this, SessionClient::Caller::kTask);
  Caretaker::Hurry hurry = std::bind_front(&SessionClient::hurry_from, client.get());
  caretaker_ = std::make_unique<Caretaker>(*local(), std::move(client), std::move(hurry));
}

}  // namespace holdfast::core
