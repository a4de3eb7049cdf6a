#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <thread>

#include "node/runtime/busy_poller.h"
#include "node/runtime/call_burst.h"
#include "node/runtime/call_source.h"
#include "node/runtime/fair_mutex.h"
#include "node/runtime/futex_count.h"
#include "node/runtime/memory_gauge.h"
#include "node/runtime/pending_calls.h"
#include "node/runtime/reactor.h"
#include "node/runtime/thread.h"
#include "protocol/flow/intake.h"

namespace holdfast::core {

// What a Loop drives: a rank or a guest. Its methods run under the loop's lock.
class Machine {
 public:
  virtual ~Machine() = default;
  virtual void set_time(Time now) = 0;
  virtual void submit(CallId id, Call&& call, Duration waited) = 0;  // As in Peer.
  virtual void cancel(CallId id) = 0;                                // Likewise.
  // The memory for calls under way, in each of their accounts.
  [[nodiscard]] virtual uint64_t room() const = 0;
  [[nodiscard]] virtual Intake intake() const { return {}; }
  [[nodiscard]] virtual Value value_of_failed_put(std::string_view /*key*/) const { return {}; }
  virtual bool hears_nobody() { return false; }                     // As in Peer.
  [[nodiscard]] virtual bool is_in_doubt() const { return false; }  // Likewise.
  virtual void test_reach() {}                                      // Likewise.
  virtual void admit(const GuestLife& /*life*/) {}                  // Likewise.
  virtual Time flush() = 0;            // Returns when to call it again at the latest.
  virtual void on_thread_started() {}  // On the background thread, which also calls stop().
  // The last call. `failure` is empty, or says why the machine's state can no longer be trusted.
  virtual void stop(std::string_view failure) = 0;

  std::string thread_name = "holdfast";
  PendingCalls calls;
  MemoryGauge memory;
  bool has_stopped = false;  // Set before its last calls are given up.
};

// Decides which thread drives a machine. A caller that has to wait does so in epoll itself, as a
// hand-off between threads costs more than a message; further callers follow that leader. The
// background thread drives whenever no caller is inside.
//
// A step that finds no memory waits for it, for as long as that takes. To the job that is a pause,
// which loses nothing. Callers must still return, as they may hold the memory. So they stop driving
// before the reserve is gone, and a step that waits lends them the lock to give their calls up.
//
// The lock's holder may wait seconds for a processor. The caller of a single call then leaves at
// its deadline without the lock, and whoever takes that next cleans up after it.
class Loop {
 public:
  Loop(Reactor& reactor, Machine& machine);  // Throws StartError.
  ~Loop() { shutdown(); }

  // As in Endpoint.
  void run(std::span<Call> calls, std::span<Outcome> outcomes);
  void start(const CallSource& source, PendingCalls::Done done);
  void cancel_waits(const void* owner);
  void stop_retrying(const void* owner);
  bool drive(absl::FunctionRef<bool()> ready, Duration timeout);
  void shutdown();

  // Within a user's call, throws std::bad_alloc if the machine waits for memory for too long.
  void locked(absl::FunctionRef<void()> action);
  // For a signal handler that never returns to the call that it has interrupted. If that call was
  // waiting, this lets others drive in its place, and returns true.
  bool abandon_own_wait();

 private:
  struct Waiter {
    absl::FunctionRef<bool()> ready;
    Time deadline;
    bool can_desert = false;   // Nothing that others reach through it is on its thread's stack.
    bool is_shut_out = false;  // Its deadline came before the lock, which it does not hold.
    bool is_asleep = false;    // As a follower, and not yet woken.
    FutexCount woken;
    std::thread::id thread = std::this_thread::get_id();

    void wake() {
      if (std::exchange(is_asleep, false)) woken.raise();
    }
  };
  struct Errand;  // A single call and its waiter.

  // A caller's stay inside the loop. It holds the lock, except while it waits.
  class Visit {
   public:
    explicit Visit(Loop& loop);
    // It does not begin if the lock cannot be had within `patience`.
    Visit(Loop& loop, Duration patience);
    Visit(const Visit&) = delete;
    Visit& operator=(const Visit&) = delete;
    ~Visit();

    // Deadlines count from here, as a starved rank can keep a caller waiting for the lock.
    [[nodiscard]] Time began() const { return began_; }
    [[nodiscard]] bool is_inside() const { return is_inside_; }
    void end_without_lock();

   private:
    Time began_ = read_clock();
    bool is_inside_ = true;
    Loop& loop_;
    ReserveAccess reserve_{Need::kVital, &loop_.wait_for_memory_};
  };

  // In loop_submit.cpp.
  using GroupPtr = std::shared_ptr<PendingCalls::Group>;
  struct Turn {
    size_t end;  // Of the calls that start together.
    size_t bytes = 0;
  };
  struct Place {
    bool is_away = false;  // Its caller runs the user's code, which may make calls of its own.
  };
  struct Times {
    Time began;
    Time patient_until;  // For room.
    Time latest;         // For a call to start.
  };
  enum class Admission : uint8_t { kStarts, kRefused, kEndsBatch };
  void submit(std::optional<Visit>& visit, const CallSource& source, const GroupPtr& group);
  Admission admit(std::optional<Visit>& visit, const CallSource& source,
                  const PendingCalls::Group& group, size_t next, const Times& times);
  [[nodiscard]] bool has_room(const CallSource& source, size_t charge, uint64_t room,
                              bool is_last_chance) const;
  [[nodiscard]] bool ends_batch(const CallSource& source, size_t next, Time latest) const;
  [[nodiscard]] bool may_start(const CallSource& source) const;
  bool await_line(const CallSource& source, size_t next, Time began, Time latest);
  bool is_repeat(const CallSource& source, size_t index);
  bool await_room(std::optional<Visit>& visit, const CallSource& source,
                  const PendingCalls::Group& group, size_t charge, Time latest);
  bool await_for(std::optional<Visit>& visit, const CallSource& source,
                 absl::FunctionRef<bool()> ready, Time deadline, Place& place);
  Turn charge_turn(const CallSource& source, PendingCalls::Group& group, size_t first,
                   bool is_last_chance);

  // In loop_errands.cpp.
  Outcome run_errand(Call& call);
  bool relock(Waiter& waiter);
  void clean_up_after_deserters();

  void enter();
  void on_entered();
  void leave();
  bool await(Waiter&& waiter) { return await(waiter); }
  bool await(Waiter& waiter);
  void follow(Waiter& waiter);
  void hand_over();
  void cancel_watchdog();
  void serve_in_background();
  void park();

  void turn(Waiter* caller, bool block);
  void catch_up();
  bool poll_if_behind();
  void poll();
  void absorb(const Reactor::Events& events);
  void flush();
  void settle(const Waiter* driver = nullptr);
  void wake_waiters();
  void guarded(absl::FunctionRef<void()> step);
  void stop(std::string_view failure);

  // In loop_memory.cpp.
  [[nodiscard]] bool is_starved() const { return stalled_ || reserve::is_exhausted(); }
  void stand_aside(bool may_sleep);
  bool wait_for_memory();
  bool await_step_end(Time deadline);

  Reactor& reactor_;
  Machine& machine_;
  FairMutex mutex_;
  std::atomic<int> callers_ = 0;  // Inside, or waiting for the lock.
  std::function<bool()> wait_for_memory_ = [this] { return wait_for_memory(); };
  std::atomic<Time> wait_for_memory_until_ = kNever;  // Set once the process has to end.
  bool may_lend_ = false;  // A step runs, and is not within the callers' own state.
  bool stalled_ = false;   // The lock is lent: the machine is in mid-step, and must be left alone.
  bool missed_events_ = false;
  std::atomic<bool> stopped_ = false;
  std::string failure_;
  Time due_;
  Time last_poll_;
  bool more_to_poll_ = false;  // The last poll filled its list.
  CallBurst burst_;
  BusyPoller poller_;         // The leader's.
  Waiter* leader_ = nullptr;  // Set while it is in epoll.
  std::vector<Waiter*> followers_;
  std::atomic<Errand*> deserted_ = nullptr;  // A list. Their waiters still lead or follow.
  std::array<std::vector<Place*>, PendingCalls::kAccounts> lines_;  // For room.
  size_t callers_copying_blocks_ = 0;

  bool parked_ = false;  // The background thread waits for the watchdog, not in epoll.
  Descriptor watchdog_;
  Time watchdog_at_;
  std::atomic<bool> has_watchdog_gone_off_ = false;  // A deserter sets it off before that time.
  std::once_flag joined_;
  Thread background_;
};

}  // namespace holdfast::core
