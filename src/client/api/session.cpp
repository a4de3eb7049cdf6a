#include "client/api/session.h"

#include <unistd.h>

#include <algorithm>

#include "client/api/failure.h"
#include "node/runtime/caller_state.h"
#include "protocol/peer/peer.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxJobs = 64;

constexpr const char* kNoAnswer = "no rank of the job answered in time; try again";

template <class Answer>
Answer answer_in(const Value& value) {
  auto answer = decode_value<Answer>(value);
  if (!answer) throw CallFailed({Status::kUnavailable}, kNoAnswer);
  return std::move(*answer);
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
                 std::function<bool()> interrupted, Duration patience, std::optional<Member> thin)
    : endpoint_(std::move(endpoint)),
      writer_(std::move(writer)),
      local_(dynamic_cast<LocalRank*>(endpoint_.get())),
      member_(local_ != nullptr ? local_->self() : thin),
      interrupted_(std::move(interrupted)),
      process_(getpid()) {
  if (local_ != nullptr) {
    ranges_ = local_->layout()->size();
    local_->inspect([&](const Peer& peer) { numbering_ = peer.view().numbering(); });
    return;
  }
  const auto news = fetch_news(patience);
  ranges_ = news->crew.size;
  numbering_ = news->crew.numbering;
  place_.series = news->series;
}

ThreadSlot<Duration>& Session::retry_for_of_thread() {
  static ThreadSlot<Duration> slot([](void* own) { delete static_cast<Duration*>(own); });
  return slot;
}

void Session::set_retry_for_of_thread(Duration retry_for) {
  ThreadSlot<Duration>& slot = retry_for_of_thread();
  if (slot.get() == nullptr) {
    auto own = std::make_unique<Duration>();
    if (!slot.set(own.get())) throw std::bad_alloc();
    std::ignore = own.release();
  }
  *slot.get() = retry_for;
}

Duration Session::retry_for() const {
  const Duration own = call_options_.retry_for;
  if (is_patient(own) || call_options_.is_snapshot) return own;
  const Duration* threads = retry_for_of_thread().get();
  return threads != nullptr ? std::max(own, *threads) : own;
}

Value Session::ask(Call question) const {
  const Duration retry_for = question.retry_for;
  // Touched only under the endpoint's lock. The call may outlast an interruption.
  const auto answer = std::make_shared<std::optional<Outcome>>();
  endpoint_->start(std::move(question),
                   [answer](Outcome&& outcome) { *answer = std::move(outcome); });
  Outcome outcome{Status::kUnavailable};
  const auto has_come = [&] {
    if (*answer) outcome = **answer;
    return answer->has_value();
  };
  block(std::max(retry_for, kLongestCall),
        [&](Duration slice) { return endpoint_->drive(has_come, slice); });
  if (outcome.status == Status::kClosed) throw CallFailed({Status::kClosed});
  if (outcome.status != Status::kOk) throw CallFailed({Status::kUnavailable}, kNoAnswer);
  return outcome.value;
}

// The lock is not held during the call. Of two threads' answers, either is a base for the next.
std::shared_ptr<const CrewNews> Session::known_news() {
  const std::scoped_lock lock(news_mutex_);
  return news_;
}

std::shared_ptr<const CrewNews> Session::fetch_news(Duration retry_for) {
  std::shared_ptr<const CrewNews> known = known_news();
  const Value answer =
      ask({.op = Op::kCrew, .value = encode_value(known->digests), .retry_for = retry_for});
  if (answer.size() == 0) return known;
  auto news = std::make_shared<CrewNews>(answer_in<CrewNews>(answer));
  if (news->stretches.empty()) news->stretches = known->stretches;
  const std::scoped_lock lock(news_mutex_);
  return news_ = std::move(news);
}

std::vector<Rank> Session::down_ranks() {
  if (closing_) throw Failure(HOLDFAST_CLOSED);
  if (local_ != nullptr) {
    const Work work(*this);
    return local_->down_ranks();
  }
  return all_down_in(fetch_news(retry_for())->crew);
}

void Session::refuse_snapshot() const {
  if (call_options_.is_snapshot)
    throw std::invalid_argument("a snapshot is no job, and has no ranks");
}

std::shared_ptr<const CrewNews> Session::fetch_news() { return fetch_news(retry_for()); }

ViewPtr Session::fetch_view() {
  refuse_snapshot();
  return View::from_image(answer_in<ViewImage>(ask({.op = Op::kView, .retry_for = retry_for()})));
}

// In another PID namespace a child may have its parent's number. A bare clone counts no fork.
bool Session::forked() const { return fork_depth() != fork_depth_ || getpid() != process_; }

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
    if (left > 0us) note_waiting();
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

bool Session::has_room_for_job() {
  const std::scoped_lock lock(mutex_);
  const auto runs = [](const Job& job) {
    return job.result.wait_for(0s) != std::future_status::ready;
  };
  return std::cmp_less(std::ranges::count_if(jobs_, runs), kMaxJobs);
}

std::shared_future<int64_t> Session::spawn(Need need, std::function<int64_t()> job,
                                           bool has_waited) {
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
  if (!has_waited && jobs_.size() >= kMaxJobs) {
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

void Session::start_tidying() {
  auto client = std::make_unique<SessionClient>(*this, SessionClient::Caller::kTask);
  Caretaker::Hurry hurry = std::bind_front(&SessionClient::hurry_from, client.get());
  caretaker_ = std::make_unique<Caretaker>(*local(), std::move(client), std::move(hurry));
}

}  // namespace holdfast::core
