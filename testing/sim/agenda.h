#pragma once

#include <deque>
#include <functional>
#include <queue>
#include <vector>

#include "testing/sim/dice.h"

namespace holdfast::sim {

// Something that the agenda wakes. Messages and timers use this instead of allocating a closure.
class Sleeper {
 public:
  virtual ~Sleeper() = default;
  virtual void wake() = 0;
};

// The simulated clock and what is due. Events of one instant run in the order they were added.
class Agenda {
 public:
  [[nodiscard]] Instant now() const { return now_; }
  [[nodiscard]] uint64_t events_run() const { return added_ - soon_.size() - later_.size(); }

  void wake_at(Instant when, Sleeper& sleeper) {
    (when < now_ + std::chrono::milliseconds(1) ? soon_ : later_)
        .push({std::max(when, now_), added_++, &sleeper});
  }
  void after(Span delay, std::function<void()> action);

  // Runs events until `done()` holds or `limit` has passed, and returns done().
  bool run_until(const std::function<bool()>& done, Span limit);
  void run_for(Span span);

 private:
  struct Event {
    Instant when;
    uint64_t order;
    Sleeper* sleeper;
    bool operator<(const Event& other) const {
      return when != other.when ? when > other.when : order > other.order;
    }
  };

  struct Action final : Sleeper {
    explicit Action(Agenda& agenda) : agenda(agenda) {}
    void wake() override;
    Agenda& agenda;
    std::function<void()> run;
  };

  bool run_next(Instant end);

  Instant now_{};
  uint64_t added_ = 0;
  // Most events are messages, due in microseconds. Apart from the timers, their heap stays in
  // cache.
  std::priority_queue<Event> soon_;
  std::priority_queue<Event> later_;
  std::deque<Action> actions_;
  std::vector<Action*> spare_actions_;
};

}  // namespace holdfast::sim
