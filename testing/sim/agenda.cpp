#include "testing/sim/agenda.h"

namespace holdfast::sim {

void Agenda::Action::wake() {
  const auto action = std::exchange(run, nullptr);
  agenda.spare_actions_.push_back(this);
  action();
}

void Agenda::after(Span delay, std::function<void()> action) {
  if (spare_actions_.empty()) spare_actions_.push_back(&actions_.emplace_back(*this));
  Action& slot = *spare_actions_.back();
  spare_actions_.pop_back();
  slot.run = std::move(action);
  wake_at(now_ + delay, slot);
}

bool Agenda::run_next(Instant end) {
  auto& events = later_.empty() || (!soon_.empty() && later_.top() < soon_.top()) ? soon_ : later_;
  if (events.empty() || events.top().when > end) {
    now_ = end;
    return false;
  }
  const Event event = events.top();
  events.pop();
  now_ = event.when;
  event.sleeper->wake();
  return true;
}

bool Agenda::run_until(const std::function<bool()>& done, Span limit) {
  const Instant end = now_ + limit;
  while (!done()) {
    if (!run_next(end)) return done();
  }
  return true;
}

void Agenda::run_for(Span span) {
  const Instant end = now_ + span;
  while (run_next(end)) {
  }
}

}  // namespace holdfast::sim
