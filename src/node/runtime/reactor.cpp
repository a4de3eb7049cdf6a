#include "node/runtime/reactor.h"

#include <fmt/format.h>
#include <sys/eventfd.h>

#include <cerrno>
#include <climits>

#include "base/errors.h"

namespace holdfast::core {
namespace {

// Deferred work in one turn. Small messages wait no longer than it takes to move this much.
constexpr size_t kTurnBytes = size_t{256} << 10;
constexpr size_t kSliceOverheadBytes = size_t{8} << 10;
// A system call costs far less than a wake-up, but a busy rank must not make one in every turn.
constexpr Duration kPostponeInterval = 1ms;

}  // namespace

Reactor::Reactor()
    : epoll_([] { return epoll_create1(EPOLL_CLOEXEC); }),
      alarm_([] { return timerfd_create(kClock, TFD_CLOEXEC); }),
      wakeup_([] { return eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK); }) {
  // Every expiry and every wake() is a new edge, so neither descriptor is ever read.
  if (!epoll_ || !alarm_ || !wakeup_ || !add(alarm_, EPOLLIN) || !add(wakeup_, EPOLLIN)) {
    throw StartError(
        fmt::format("cannot make an event loop ({}); raise `ulimit -n`", error_text(errno)));
  }
}

bool Reactor::add(const Descriptor& descriptor, uint32_t events) const {
  epoll_event event{.events = events | EPOLLET, .data = {.fd = descriptor.get()}};
  return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) == 0;
}

bool Reactor::watch(const Descriptor& socket, Watcher& watcher) {
  if (!add(socket, EPOLLIN | EPOLLOUT | EPOLLRDHUP)) return false;
  const auto index = static_cast<size_t>(socket.get());
  if (watchers_.size() <= index) watchers_.resize(index + 1);
  watchers_[index] = &watcher;
  ++socket_count_;
  return true;
}

void Reactor::forget(const Descriptor& socket) {
  if (watcher_of(socket.get()) == nullptr) return;
  watchers_[socket.get()] = nullptr;
  --socket_count_;
}

Watcher* Reactor::watcher_of(int socket) const {
  return static_cast<size_t>(socket) < watchers_.size() ? watchers_[socket] : nullptr;
}

void Reactor::wait(Events& events, bool block, Time until) const {
  int timeout_ms = block ? -1 : 0;
  if (block && until != kNever) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(until - read_clock());
    timeout_ms = static_cast<int>(std::clamp<int64_t>(left.count(), 0, INT_MAX));
  }
  const int count = epoll_wait(epoll_.get(), events.list.data(),
                               static_cast<int>(events.list.size()), timeout_ms);
  events.count = std::max(count, 0);
}

void Reactor::dispatch(const Events& events) {
  retired_.clear();
  for (const epoll_event& event : std::span(events.list).first(events.count)) {
    if (Watcher* watcher = watcher_of(event.data.fd)) watcher->on_events(event.events);
  }
}

void Reactor::run_timers() {
  while (!timers_.empty() && timers_.begin()->first <= now_) {
    Timer& timer = *timers_.begin()->second;
    timer.cancel();
    const std::function<void()> action = timer.action_;
    action();
  }
}

void Reactor::send_all() {
  for (const int socket : senders_) {
    if (Watcher* watcher = watcher_of(socket)) watcher->on_send();
  }
  for (const int socket : senders_) {
    if (Watcher* watcher = watcher_of(socket)) watcher->on_all_sent();
  }
  senders_.clear();
  lender_.review(now_);
  while (!reminders_.empty() && reminders_.front().first <= now_) {
    Watcher* watcher = watcher_of(reminders_.front().second);
    reminders_.pop_front();
    if (watcher != nullptr) watcher->on_reminder();
  }
}

void Reactor::work() {
  for (size_t spent = 0; spent < kTurnBytes && has_work();) {
    Watcher* watcher = watcher_of(workers_.front());
    workers_.pop_front();
    if (watcher != nullptr) spent += kSliceOverheadBytes + watcher->on_work();
  }
}

// An alarm that is too early is left alone: one idle turn is cheaper than a system call in each.
void Reactor::arm(Time when) {
  if (!timers_.empty()) when = std::min(when, timers_.begin()->first);
  if (alarm_at_ <= now_) alarm_at_ = kNever;
  if (when >= alarm_at_) return;
  alarm_at_ = when;
  set_alarm(alarm_, when);
}

void Reactor::postpone(Time when) {
  if (!timers_.empty()) when = std::min(when, timers_.begin()->first);
  if (when <= alarm_at_ || when == kNever || now_ - postponed_ < kPostponeInterval) return;
  postponed_ = now_;
  alarm_at_ = when;
  set_alarm(alarm_, when);
}

void Reactor::poll_all() {
  for (size_t socket = 0; socket < watchers_.size(); ++socket) {  // NOLINT: the list may grow.
    if (watchers_[socket] != nullptr) watchers_[socket]->on_events(EPOLLIN | EPOLLOUT);
  }
}

void Reactor::wake() const { eventfd_write(wakeup_.get(), 1); }

bool Reactor::run_until(absl::FunctionRef<bool()> ready, Time until) {
  Events events;
  for (bool polled = false;; polled = true) {
    send_all();
    if (ready()) return true;
    if (polled && now_ >= until) return false;
    arm(until);
    wait(events, !has_work());
    tick();
    dispatch(events);
    work();
    run_timers();
  }
}

void Timer::set(Time when) {
  cancel();
  entry_ = reactor_.timers_.emplace(when, this);
}

void Timer::cancel() {
  if (is_set()) reactor_.timers_.erase(std::exchange(entry_, reactor_.timers_.end()));
}

}  // namespace holdfast::core
