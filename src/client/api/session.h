#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "base/memory_reserve.h"
#include "base/thread_slot.h"
#include "client/api/pending_work.h"
#include "client/api/session_client.h"
#include "client/api/way_out.h"
#include "client/config/options.h"
#include "client/policy/autosaver.h"
#include "client/policy/caretaker.h"
#include "client/policy/member_pulse.h"
#include "holdfast/holdfast.h"
#include "node/rank/rank.h"
#include "node/runtime/background_tasks.h"
#include "node/runtime/descriptor.h"
#include "node/runtime/thread.h"
#include "snapshot/writer.h"

namespace holdfast::core {

using Clock = std::chrono::steady_clock;

inline Duration time_until(Clock::time_point deadline) {
  return std::chrono::ceil<Duration>(deadline - Clock::now());
}

// How a store makes the user's calls.
struct CallOptions {
  Duration retry_for{};
  bool is_snapshot = false;
  bool knows_lost = true;  // Else the program predates HOLDFAST_LOST, and hears UNAVAILABLE.
};

// What every handle of one store shares: the endpoint, and the order in which it closes.
class Session {
 public:
  static constexpr Duration kSlice = std::chrono::milliseconds(100);  // Of a long wait.

  // Counts work that close must let finish. Throws CallFailed once closing has begun.
  // No scope may have one while it asks is_interrupted, as the user's callback may call close.
  class Work {
   public:
    explicit Work(Session& session);
    Work(const Work&) = delete;
    ~Work() { --session_.work_; }

   private:
    Session& session_;
  };

  // A guest has no `writer`. `interrupted` may be empty.
  // A guest asks for the job's size, and repeats that call for `patience`.
  Session(std::unique_ptr<Endpoint> endpoint, std::shared_ptr<SnapshotWriter> writer,
          std::function<bool()> interrupted, Duration patience = {},
          std::optional<Member> thin = {});
  ~Session() { leave(); }

  void start_saving(const SavePlan& plan, Autosaver::Log log) {
    autosaver_ = std::make_unique<Autosaver>(*local_, plan, std::move(log));
  }
  void start_tidying();
  void set_pulse(std::unique_ptr<MemberPulse> pulse) { pulse_ = std::move(pulse); }
  [[nodiscard]] MemberPulse* pulse() const { return pulse_.get(); }  // Only a member has one.
  void note_progress() const {
    if (pulse_) pulse_->note_progress();
  }
  void note_checkpoint(std::string_view series, std::optional<int64_t> step) const {
    if (pulse_) pulse_->note_checkpoint(series, step);
  }
  void note_waiting(std::string_view key = {}) const {
    if (pulse_) pulse_->note_waiting(key);
  }

  [[nodiscard]] Endpoint& endpoint() const { return *endpoint_; }
  [[nodiscard]] LocalRank* local() const { return local_; }
  [[nodiscard]] Client& client() { return client_; }
  [[nodiscard]] Client& read_only_client() { return read_only_client_; }
  [[nodiscard]] std::optional<Member> member() const { return member_; }  // A guest has none.
  [[nodiscard]] uint32_t ranges() const { return ranges_; }
  [[nodiscard]] const Numbering& numbering() const { return numbering_; }
  // These two are as the program counts.
  [[nodiscard]] int rank() const {
    return member_ ? static_cast<int>(numbering_.in_program(member_->rank)) : -1;
  }
  [[nodiscard]] uint32_t size() const { return ranges_ + numbering_.thin_ranks(); }
  [[nodiscard]] const CallOptions& call_options() const { return call_options_; }
  // That of the options, or if they have none, the calling thread's.
  [[nodiscard]] Duration retry_for() const;
  static void set_retry_for_of_thread(Duration retry_for);
  // Before any call.
  void set_call_options(const CallOptions& options) { call_options_ = options; }
  [[nodiscard]] const OpenStore& place() const { return place_; }
  void set_place(OpenStore place) { place_ = std::move(place); }       // Likewise.
  void log_to(Autosaver::Log log) { client_.log_to(std::move(log)); }  // Likewise.
  // Likewise. `note` runs when a leave has stopped the rank.
  void on_leaving(std::function<void()> note) { note_left_ = std::move(note); }
  // Called once, if this rank sees the end of a job that saves itself.
  void on_last_save(std::function<void(const SaveState&)> note) { note_end_ = std::move(note); }
  // Likewise. `note` runs when a close has seen the job end.
  void on_closed(std::function<void()> note) { note_closed_ = std::move(note); }
  [[nodiscard]] bool is_interrupted() const;
  [[nodiscard]] std::vector<Rank> down_ranks();
  // The same object for as long as nothing changes.
  [[nodiscard]] std::shared_ptr<const CrewNews> fetch_news();
  [[nodiscard]] std::shared_ptr<const CrewNews> known_news();  // As last fetched.
  [[nodiscard]] ViewPtr fetch_view();                          // Which is large.
  [[nodiscard]] bool closing() const { return closing_; }
  // In a forked child the locks may be held by threads that did not come along.
  [[nodiscard]] bool forked() const;
  void check_not_forked() const;

  // Repeats `wait_for(slice)` until it is true or `timeout` has passed, and returns it. Throws
  // Failure if the user interrupts between slices.
  bool block(Duration timeout, absl::FunctionRef<bool(Duration)> wait_for) const;
  // The same for a wait that pthread_cancel may end. Not for close, which destructors call.
  bool block_cancellably(Duration timeout, absl::FunctionRef<bool(Duration)> wait_for) const;
  // Runs `job` on a thread of its own, as Work. It must end once its calls end kClosed.
  // If the system refuses a thread, vital jobs take turns on one from the reserve.
  std::shared_future<int64_t> spawn(Need need, std::function<int64_t()> job,
                                    bool has_waited = false);
  // A job that has waited for this is not refused.
  [[nodiscard]] bool has_room_for_job();

  [[nodiscard]] PendingWorkList& before_close() { return before_close_; }

  // The ways out, in session_end.cpp. All end with the same verdict: the failures of background
  // puts, and of the last snapshot. What no caller can be told goes to fail_at_exit.
  enum class Told : uint8_t { kCaller, kNobody };
  // If it fails, the rank goes on to hand its copies over. Another close, or leave, waits for that.
  void close(Duration timeout, Told told = Told::kCaller);
  // Hands this rank's copies over, and stops. With `interruptible`, the user can end the wait,
  // which throws Failure. The rank then serves on.
  void leave(Leaving how = Leaving::kInGoodOrder, bool interruptible = false);
  // Stops nothing while the job runs, so that other threads can still make calls.
  void leave_at_exit(Leaving how);
  void print_verdict() noexcept;  // As far as it is known.
  [[nodiscard]] WayOut& way_out() { return way_out_; }
  bool abandon_own_wait() { return endpoint_->abandon_own_wait(); }

 private:
  struct Job {
    std::shared_future<int64_t> result;
    Thread thread;
  };

  static ThreadSlot<Duration>& retry_for_of_thread();
  [[nodiscard]] Value ask(Call question) const;
  [[nodiscard]] std::shared_ptr<const CrewNews> fetch_news(Duration retry_for);
  void refuse_snapshot() const;
  [[nodiscard]] bool finish_work(Duration timeout) const;
  void close_with_others(Duration timeout);
  void hand_over(Leaving how, bool interruptible);
  bool stop_when_let_go(Duration timeout, bool interruptible);
  void give_claims_back(Duration timeout, bool interruptible);
  void give_verdict(Told told);
  std::string last_save_failure(bool repeats);
  [[nodiscard]] bool has_job_ended() const;

  std::unique_ptr<MemberPulse> pulse_;  // First, as the threads of the others use it.
  std::unique_ptr<Endpoint> endpoint_;
  std::shared_ptr<SnapshotWriter> writer_;
  LocalRank* local_;  // The endpoint, unless this is a guest or a thin rank.
  std::optional<Member> member_;
  uint32_t ranges_ = 0;
  Numbering numbering_;
  std::function<bool()> interrupted_;
  int process_;
  uint32_t fork_depth_ = fork_depth();
  WayOut way_out_{*endpoint_, !member_};
  CallOptions call_options_;
  OpenStore place_;
  std::mutex news_mutex_;
  std::shared_ptr<const CrewNews> news_ = std::make_shared<const CrewNews>();
  std::function<void()> note_left_;
  std::function<void()> note_closed_;
  std::function<void(const SaveState&)> note_end_;
  SessionClient client_{*this};
  SessionClient read_only_client_{*this, SessionClient::Caller::kReadOnlyUser};

  PendingWorkList before_close_;
  std::atomic<bool> closing_ = false;
  std::atomic<size_t> work_ = 0;
  std::atomic<bool> stopped_ = false;
  std::mutex mutex_;  // For jobs_, and held while stopping.
  std::list<Job> jobs_;
  BackgroundTasks without_threads_;
  std::unique_ptr<Autosaver> autosaver_;
  std::unique_ptr<Caretaker> caretaker_;
  std::mutex verdict_mutex_;
  std::optional<std::string> last_save_failure_;  // Once it has been told. Empty for success.
};

}  // namespace holdfast::core
