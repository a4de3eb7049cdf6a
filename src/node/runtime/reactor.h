#pragma once

#include <sys/epoll.h>

#include <cerrno>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "node/runtime/clock.h"
#include "node/runtime/descriptor.h"
#include "node/runtime/page_lender.h"

namespace holdfast::core {

// The owner of a socket. Any of these may be called when there is nothing to do.
class Watcher {
 public:
  virtual ~Watcher() = default;
  virtual void on_events(uint32_t events) = 0;  // Edge-triggered.
  virtual void on_send() {}
  virtual void on_all_sent() {}
  virtual void on_reminder() {}
  // Does one bounded slice of work, and returns its cost in bytes moved.
  virtual size_t on_work() = 0;
};

class Timer;

// Sockets and timers on one epoll set. Only wait() and wake() are thread-safe.
class Reactor {
 public:
  struct Events {
    std::array<epoll_event, 256> list;
    size_t count = 0;
  };

  // Linux delays an acknowledgement by 40 ms, and its timer may be a few ticks late.
  static constexpr Duration kReminderDelay = 55ms;

  Reactor();  // Throws StartError.

  // The time that tick() last read.
  [[nodiscard]] Time now() const { return now_; }

  // Of the handshakes with other machines. 0 stands for none.
  void note_round_trip(Duration one) {
    if (one > 0s && (least_round_trip_ == 0s || one < least_round_trip_)) least_round_trip_ = one;
  }
  [[nodiscard]] Duration least_round_trip() const { return least_round_trip_; }
  Time tick() { return now_ = read_clock(); }

  [[nodiscard]] bool watch(const Descriptor& socket, Watcher& watcher);
  void forget(const Descriptor& socket);
  [[nodiscard]] size_t socket_count() const { return socket_count_; }
  // Asks for on_send at the end of this turn, so that a turn's messages share a system call.
  // on_all_sent follows, once every watcher has sent.
  void send_later(const Descriptor& socket) { senders_.push_back(socket.get()); }
  // Asks for on_work, which watchers get in rotation, a few of them a turn.
  void work_later(const Descriptor& socket) { workers_.push_back(socket.get()); }
  void work_next(const Descriptor& socket) { workers_.push_front(socket.get()); }
  // Asks for on_reminder in the first turn after kReminderDelay. No turn is taken for its sake.
  void remind_later(const Descriptor& socket) {
    reminders_.emplace_back(now_ + kReminderDelay, socket.get());
  }
  // Destroys `watcher` once none of its methods can be running.
  void retire(std::unique_ptr<Watcher> watcher) { retired_.push_back(std::move(watcher)); }

  // The steps of a turn, in order.
  void wait(Events& events, bool block, Time until = kNever) const;
  void dispatch(const Events& events);
  void run_timers();
  void send_all();
  void work();
  [[nodiscard]] bool has_work() const { return !workers_.empty(); }
  // Makes sure that a wait ends by `when`, and by the first timer.
  void arm(Time when);

  // Moves an alarm that has become too early, so that an idle rank does not wake for nothing.
  void postpone(Time when);

  // Has every watcher look at its socket, after events were dropped.
  void poll_all();
  // Ends one thread's wait.
  void wake() const;

  // Runs the loop on this thread until `ready()` or `until`, and returns ready().
  bool run_until(absl::FunctionRef<bool()> ready, Time until);

  // Call with errno, when a socket could not be made.
  void note_failure(int error) const {
    if ((error == EMFILE || error == ENFILE) && on_out_of_descriptors) on_out_of_descriptors();
  }
  std::function<void()> on_out_of_descriptors;

  // For receiving into. Its bytes last until the next receive on any socket.
  std::span<char> scratch() { return *scratch_; }
  PageLender& lender() { return lender_; }

 private:
  friend class Timer;
  using Timers = std::multimap<Time, Timer*>;
  using Scratch = std::array<char, size_t{64} << 10>;

  [[nodiscard]] Watcher* watcher_of(int socket) const;
  [[nodiscard]] bool add(const Descriptor& descriptor, uint32_t events) const;

  PageLender lender_;  // Outlives the watchers.
  Descriptor epoll_;
  Descriptor alarm_;
  Descriptor wakeup_;
  Time now_ = read_clock();
  Duration least_round_trip_{};
  Time postponed_;
  Time alarm_at_ = kNever;
  std::vector<Watcher*> watchers_;  // By descriptor.
  size_t socket_count_ = 0;
  std::vector<int> senders_;
  std::deque<int> workers_;
  std::deque<std::pair<Time, int>> reminders_;
  Timers timers_;
  std::vector<std::unique_ptr<Watcher>> retired_;
  std::unique_ptr<Scratch> scratch_ = std::make_unique_for_overwrite<Scratch>();
};

// Runs an action once at a set time. The action may destroy its timer.
class Timer {
 public:
  Timer(Reactor& reactor, std::function<void()> action)
      : reactor_(reactor), action_(std::move(action)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  void set(Time when);
  void set_after(Duration delay) { set(reactor_.now() + delay); }
  void cancel();
  [[nodiscard]] bool is_set() const { return entry_ != reactor_.timers_.end(); }

 private:
  friend class Reactor;
  Reactor& reactor_;
  std::function<void()> action_;
  Reactor::Timers::iterator entry_ = reactor_.timers_.end();
};

}  // namespace holdfast::core
