#include "node/runtime/loop.h"

#include <unistd.h>

#include "base/errors.h"
#include "node/runtime/bulk_yield.h"
#include "node/runtime/caller_state.h"
#include "protocol/flow/deadlines.h"

namespace holdfast::core {
namespace {

// Callers that never have to wait still poll the sockets this often.
constexpr Duration kPollInterval = 200us;
// A clock that is this far past the machine's next timer shows that the process stood still.
constexpr Duration kPause = 20ms;
constexpr int kMaxPollsAfterPause = 8;
constexpr int kTriesForOwnLock = 2000;
// A program that has failed frees no memory any more. Its rank then ends as in a crash.
constexpr Duration kWaitForMemoryAfterError = 30s;

}  // namespace

Loop::Visit::Visit(Loop& loop) : loop_(loop) { loop.enter(); }
Loop::Visit::~Visit() {
  if (is_inside_) loop_.leave();
}

void Loop::enter() {
  ++callers_;
  mutex_.lock();
  on_entered();
}

void Loop::on_entered() {
  burst_.enter(reactor_.tick());
  clean_up_after_deserters();
}

void Loop::leave() {
  hand_over();
  mutex_.unlock();
}

Loop::Loop(Reactor& reactor, Machine& machine)
    : reactor_(reactor),
      machine_(machine),
      watchdog_([] { return timerfd_create(kClock, TFD_CLOEXEC); }) {
  try {
    if (!watchdog_) throw std::system_error(errno, std::generic_category());
    reactor_.wake();
    background_ = Thread(machine.thread_name.c_str(), [this] { serve_in_background(); });
  } catch (const std::system_error& error) {
    throw StartError("cannot start the background thread (" + error.code().message() +
                     "); raise `ulimit -u` and `ulimit -n`");
  }
}

void Loop::run(std::span<Call> calls, std::span<Outcome> outcomes) {
  if (calls.size() == 1 && calls[0].is_alone) {
    outcomes[0] = run_errand(calls[0]);
    return;
  }
  struct Batch {
    std::span<Outcome> outcomes;
    size_t left;
  } batch{outcomes, calls.size()};
  PendingCalls::Group group{[&batch](size_t index, Outcome&& outcome) {
    batch.outcomes[index] = std::move(outcome);
    --batch.left;
  }};
  Duration longest{};
  for (const Call& call : calls) longest = std::max(longest, own_timeout(call));

  std::optional<Visit> visit(std::in_place, *this);
  const Time deadline = after(visit->began(), longest) + kLongestCall;
  with_source_of(calls, [&](const CallSource& source) {
    submit(visit, source, {std::shared_ptr<void>(), &group});
  });
  if (!await({[&] { return batch.left == 0; }, deadline})) {
    machine_.calls.give_up(&group, Status::kUnavailable);
  }
}

void Loop::start(const CallSource& source, PendingCalls::Done done) {
  if (source.ending == CallSource::Ending::kAfterError && wait_for_memory_until_.load() == kNever) {
    wait_for_memory_until_ = read_clock() + kWaitForMemoryAfterError;
  }
  const auto group =
      std::make_shared<PendingCalls::Group>(PendingCalls::Group{std::move(done), source.owner});
  std::optional<Visit> visit(std::in_place, *this);
  submit(visit, source, group);
}

void Loop::cancel_waits(const void* owner) {
  const Visit visit(*this);
  guarded([&] {
    for (const CallId id : machine_.calls.waits_of(owner)) machine_.cancel(id);
    settle();
  });
}

void Loop::stop_retrying(const void* owner) {
  const Visit visit(*this);
  guarded([&] {
    for (const CallId id : machine_.calls.calls_of(owner)) machine_.cancel(id);
    settle();
  });
}

bool Loop::drive(absl::FunctionRef<bool()> ready, Duration timeout) {
  const Visit visit(*this);
  if (!is_starved()) guarded([&] { catch_up(); });
  return await({ready, after(visit.began(), timeout)});
}

void Loop::locked(absl::FunctionRef<void()> action) {
  const ReserveAccess access(Need::kVital);
  const std::lock_guard lock(mutex_);
  const Time deadline = CallerState::is_callers_thread() ? read_clock() + kCallDeadline : kNever;
  if (!await_step_end(deadline)) throw std::bad_alloc();
  action();
}

// A lock that cannot be had is taken to be this thread's own, and the machine to be in mid-step.
bool Loop::abandon_own_wait() {
  for (int tries = 0; !mutex_.try_lock(); ++tries) {
    if (tries == kTriesForOwnLock) return false;
    std::this_thread::sleep_for(100us);
  }
  const std::lock_guard lock(mutex_, std::adopt_lock);
  clean_up_after_deserters();  // This thread's last call may be among them.
  const auto is_own = [](const Waiter* waiter) {
    return waiter != nullptr && waiter->thread == std::this_thread::get_id();
  };
  if (is_own(leader_)) {
    leader_ = nullptr;
  } else if (std::erase_if(followers_, is_own) == 0) {
    return false;
  }
  const ReserveAccess access(Need::kVital);
  guarded([&] {
    absorb({});
    reactor_.poll_all();  // The call may have taken events from epoll, which tells each only once.
    settle();
  });
  hand_over();
  return true;
}

void Loop::shutdown() {
  wait_for_memory_until_ = Time::min();
  {
    const ReserveAccess access(Need::kVital);
    const std::lock_guard lock(mutex_);
    await_step_end(kNever);
    stop({});
  }
  std::call_once(joined_, [&] { background_.join(); });
}

// Takes at least one turn unless `ready` holds, so that a call which ran out of time during a
// pause gets the machine's own verdict.
bool Loop::await(Waiter& waiter) {
  while (!waiter.ready()) {
    if (stopped_) return false;
    const bool expired = reactor_.now() >= waiter.deadline;
    if (is_starved()) {
      stand_aside(!expired);
    } else if (leader_ == nullptr) {
      leader_ = &waiter;
      turn(&waiter, !expired);
    } else if (expired) {
      guarded([&] { catch_up(); });
    } else {
      follow(waiter);
    }
    if (waiter.is_shut_out) return false;
    if (expired) return waiter.ready();
  }
  return true;
}

void Loop::follow(Waiter& waiter) {
  guarded([&] {
    may_lend_ = false;
    followers_.push_back(&waiter);
  });
  if (stopped_) return;
  waiter.is_asleep = true;
  const uint32_t seen = waiter.woken.count();
  mutex_.unlock();
  waiter.woken.sleep(seen, std::max(waiter.deadline - read_clock(), Duration::zero()));
  if (!relock(waiter)) return;
  std::erase(followers_, &waiter);
  reactor_.tick();
}

// Makes sure that someone drives after this caller has left.
void Loop::hand_over() {
  clean_up_after_deserters();
  const bool last = --callers_ == 0;
  // Read after the count has dropped: if the watchdog went off and found a caller, this sees it.
  const Time now = read_clock();
  if (last && has_watchdog_gone_off_.exchange(false)) watchdog_at_ = {};
  burst_.leave(now);
  const Duration linger = burst_.linger();
  if (stopped_ || leader_ != nullptr) return;
  if (!followers_.empty()) {
    followers_.front()->wake();
  } else if (!parked_) {
    if (reactor_.has_work()) reactor_.wake();
    if (!stalled_) reactor_.postpone(due_);  // The alarm may be for this caller's deadline.
  } else if (last && (watchdog_at_ <= now + linger / 2 || watchdog_at_ > now + linger)) {
    watchdog_at_ = now + linger;
    set_alarm(watchdog_, watchdog_at_);
  }
}

// The caller is back in time, and about to sleep for what may be long.
void Loop::cancel_watchdog() {
  if (std::exchange(watchdog_at_, {}) > reactor_.now()) cancel_alarm(watchdog_);
}

// A caller that arrives finds this thread in epoll and leaves it there: epoll wakes its newest
// waiter. The thread parks only if it is woken all the same.
void Loop::serve_in_background() {
  const ReserveAccess access(Need::kVital, &wait_for_memory_);
  const std::lock_guard lock(mutex_);
  guarded([&] { machine_.on_thread_started(); });
  while (!stopped_) {
    clean_up_after_deserters();
    if (callers_ > 0) {
      park();
    } else {
      turn(nullptr, true);
    }
  }
  for (clean_up_after_deserters(); leader_ != nullptr; clean_up_after_deserters()) {
    reactor_.wake();
    mutex_.unlock();
    std::this_thread::yield();
    mutex_.lock();
  }
  try {
    const ReserveAccess without_waiting(Need::kVital);
    machine_.stop(failure_);
  } catch (const std::exception&) {
    // The sockets then close with the machine, unflushed.
  }
}

void Loop::park() {
  parked_ = true;
  mutex_.unlock();
  do {
    uint64_t expiries = 0;
    [[maybe_unused]] const ssize_t ignored = read(watchdog_.get(), &expiries, sizeof expiries);
    has_watchdog_gone_off_ = true;
  } while (callers_ > 0 && !stopped_ && deserted_ == nullptr);
  mutex_.lock();
  parked_ = false;
}

void Loop::turn(Waiter* caller, bool block) {
  const Time now = reactor_.now();
  const bool is_bulk_turn = reactor_.has_work();
  block = block && !reactor_.has_work();
  // Arming replaces an alarm whose time has come, even if no thread has seen it yet.
  const Time wake_at = std::min(due_, caller != nullptr ? caller->deadline : kNever);
  if (block && caller != nullptr) reactor_.arm(wake_at);
  // With the background thread in epoll, a packet would wake it instead of the spinning caller.
  const bool spin = block && parked_ && burst_.is_hurried(now) && !poller_.is_resting(now);
  if (block && !spin) reactor_.postpone(wake_at);
  if (block && caller != nullptr && burst_.is_slow()) cancel_watchdog();
  Reactor::Events events;
  mutex_.unlock();
  if (is_bulk_turn) yield_between_slices();
  if (spin) poller_.spin(reactor_, events);
  // A holder that polls may take the alarm's event, and then wait for a processor.
  const Time leaves_at = caller != nullptr && caller->can_desert ? caller->deadline : kNever;
  if (events.count == 0) reactor_.wait(events, block, leaves_at);
  if (caller == nullptr) {
    mutex_.lock();
  } else if (!relock(*caller)) {
    return;
  }
  if (caller != nullptr) leader_ = nullptr;
  // The background thread may be in epoll too, and a stop's wake-up reaches only one of the two.
  if (caller != nullptr && stopped_) reactor_.wake();
  if (caller != nullptr ? is_starved() : stalled_) {
    missed_events_ = true;
    reactor_.tick();
    if (!stalled_) reactor_.wake();
    return;
  }
  guarded([&] {
    absorb(events);
    settle(caller);
  });
}

// Brings the machine up to the present for a caller that may not get to poll otherwise.
void Loop::catch_up() {
  if (poll_if_behind()) settle();
}

bool Loop::poll_if_behind() {
  const Time now = reactor_.now();
  const bool unwatched = parked_ && leader_ == nullptr && now - last_poll_ >= kPollInterval;
  machine_.set_time(now);
  machine_.memory.review(now);
  if (now < due_ && !unwatched) return false;
  poll();
  return true;
}

void Loop::poll() {
  Reactor::Events events;
  reactor_.wait(events, false);
  absorb(events);
}

void Loop::absorb(const Reactor::Events& events) {
  last_poll_ = reactor_.tick();
  more_to_poll_ = events.count == events.list.size();
  machine_.set_time(last_poll_);
  machine_.memory.review(last_poll_);
  reactor_.dispatch(events);
  if (std::exchange(missed_events_, false)) reactor_.poll_all();  // epoll tells each only once.
}

// The clock is read after the last message, so that nothing is judged by a time before it came.
// After a pause the sockets are read first: what waits there shows that the peers were not silent.
// They are read once each, as a starved rank would never find them all empty.
void Loop::flush() {
  if (reactor_.tick() - kPause > due_) {
    poll();
    for (int polls = 1; more_to_poll_ && polls < kMaxPollsAfterPause; ++polls) poll();
    reactor_.tick();
  }
  machine_.set_time(reactor_.now());
  reactor_.run_timers();
  due_ = machine_.flush();
  reactor_.send_all();
}

// Small messages go out before any bulk work is done, and a caller that has its answer does none.
void Loop::settle(const Waiter* driver) {
  flush();
  if (reactor_.has_work() && (driver == nullptr || !driver->ready())) {
    reactor_.work();
    flush();
  }
  reactor_.arm(leader_ != nullptr ? std::min(due_, leader_->deadline) : due_);
  wake_waiters();
}

void Loop::wake_waiters() {
  const bool could_lend = std::exchange(may_lend_, false);
  for (Waiter* follower : followers_) {
    if (stopped_ || follower->ready()) follower->wake();
  }
  if (leader_ != nullptr && (reactor_.has_work() || leader_->ready())) reactor_.wake();
  may_lend_ = could_lend;
}

// A machine that has thrown is in no known state. It ends as if it had crashed, which the job
// survives, and the application carries on.
void Loop::guarded(absl::FunctionRef<void()> step) {
  if (stopped_ || stalled_) return;
  may_lend_ = true;
  try {
    step();
    may_lend_ = false;
  } catch (const std::exception& error) {
    may_lend_ = false;
    stop(error.what());
  }
}

void Loop::stop(std::string_view failure) {
  if (stopped_.exchange(true)) return;
  machine_.has_stopped = true;
  try {
    machine_.calls.give_up(nullptr, Status::kClosed);
    failure_ = failure;
  } catch (const std::bad_alloc&) {
    failure_ = "out of memory";  // Short enough to need none.
  }
  set_alarm(watchdog_, {});
  wake_waiters();
  reactor_.wake();
}

}  // namespace holdfast::core
