#include "api/session.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "api/failure.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxJobs = 64;

ViewImage view_from(Endpoint& endpoint) {
  const Outcome outcome = endpoint.run({.op = Op::kView});
  if (outcome.status == Status::kClosed) throw Failure(HOLDFAST_CLOSED);
  auto image = decode_value<ViewImage>(outcome.value);
  if (outcome.status != Status::kOk || !image) {
    throw Failure(HOLDFAST_UNAVAILABLE, "no rank of the job answered in time; try again");
  }
  return std::move(*image);
}

}  // namespace

// Close sets the flag and then reads the count, so it sees this work or this work sees it.
Session::Work::Work(Session& session) : session_(session) {
  ++session.work_;
  if (session.closing_) {
    --session.work_;
    throw Failure(HOLDFAST_CLOSED);
  }
}

Session::Session(std::unique_ptr<Endpoint> endpoint, std::shared_ptr<SnapshotWriter> writer,
                 std::function<bool()> interrupted)
    : endpoint_(std::move(endpoint)),
      writer_(std::move(writer)),
      local_(dynamic_cast<LocalRank*>(endpoint_.get())),
      rank_(local_ != nullptr ? static_cast<int>(local_->self().rank.value) : -1),
      size_(local_ != nullptr ? local_->layout()->size() : view_from(*endpoint_).ranks.size()),
      interrupted_(std::move(interrupted)),
      process_(getpid()) {}

std::vector<Rank> Session::down_ranks() {
  const Work work(*this);
  if (local_ != nullptr) return local_->down_ranks();
  const ViewImage image = view_from(*endpoint_);
  std::vector<Rank> down;
  for (uint32_t rank = 0; rank < image.ranks.size(); ++rank) {
    if (image.ranks[rank].is_down()) down.push_back({rank});
  }
  return down;
}

bool Session::forked() const { return getpid() != process_; }

void Session::check_not_forked() const {
  if (forked()) throw ForkedError();
}

bool Session::block(Duration timeout, absl::FunctionRef<bool(Duration)> wait_for) const {
  const auto deadline = Clock::now() + timeout;
  for (Duration left = timeout; !wait_for(std::min(left, kSlice));) {
    left = time_until(deadline);
    if (left <= 0us) return false;
    if (interrupted_ && interrupted_()) throw Failure(HOLDFAST_INTERRUPTED);
  }
  return true;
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
                  "64 snapshots and prefix erases are already running; wait for one to end");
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
  if (forked() || leaving_ || stopped_) return;
  closing_ = true;
  const auto deadline = Clock::now() + timeout;
  bool closed = false;
  try {
    closed = finish_work(timeout) && (local_ == nullptr || wait_for_other_ranks(deadline));
  } catch (...) {
    begin_hand_over();
    throw;
  }
  if (closed) {
    const absl::Cleanup stopping = [this] { stop(); };
    if (autosaver_) autosaver_->check_last_snapshot();
    return;
  }
  begin_hand_over();
  throw Failure(HOLDFAST_TIMEOUT,
                "not every rank called close in time, so this one is leaving; give close a longer "
                "timeout");
}

bool Session::finish_work(Duration timeout) const {
  return block(timeout, [&](Duration slice) {
    if (work_ > 0) std::this_thread::sleep_for(std::min<Duration>(slice, 5ms));
    return work_ == 0;
  });
}

bool Session::wait_for_other_ranks(Clock::time_point deadline) {
  const auto is_saved = [&](Duration slice) { return autosaver_->may_close(slice); };
  if (autosaver_ && !block(time_until(deadline), is_saved)) return false;
  // Shared with the callback, as an interruption leaves the call behind.
  const auto answer = std::make_shared<std::optional<Status>>();
  const Duration timeout = std::max(time_until(deadline), Duration(1));
  endpoint_->start({.op = Op::kClose, .timeout = timeout},
                   [answer](Outcome&& outcome) { *answer = outcome.status; });
  return block(timeout,
               [&](Duration slice) {
                 return endpoint_->drive([&] { return answer->has_value(); }, slice);
               }) &&
         (*answer == Status::kOk || *answer == Status::kClosed);
}

void Session::begin_hand_over() {
  if (leaving_.exchange(true)) return;
  if (local_ == nullptr) {
    handed_over_ = true;
  } else {
    endpoint_->start({.op = Op::kLeave}, [this](Outcome&& /*outcome*/) { handed_over_ = true; });
  }
}

void Session::hand_over(bool interruptible) {
  begin_hand_over();
  while (!handed_over_ && !(interruptible && interrupted_ && interrupted_())) {
    endpoint_->drive([&] { return handed_over_.load(); }, kSlice);
  }
}

void Session::leave(bool interruptible) {
  if (forked()) return;
  closing_ = true;
  hand_over(interruptible);
  stop();
}

void Session::stop() {
  const std::scoped_lock lock(mutex_);
  if (stopped_.exchange(true)) return;
  endpoint_->shutdown();
  if (writer_) writer_->stop();
  if (autosaver_) autosaver_->stop();
  for (const Job& job : jobs_) job.result.wait();
  jobs_.clear();
}

}  // namespace holdfast::core
