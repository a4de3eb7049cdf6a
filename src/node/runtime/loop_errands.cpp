// How a single call ends in time while the lock's holder has no processor.
#include "node/runtime/loop.h"

namespace holdfast::core {
namespace {

// After a pause all threads wake beyond their deadlines, and each should get the machine's verdict.
constexpr Duration kLeastWaitForLock = 15ms;

}  // namespace

struct Loop::Errand {
  enum State : uint8_t { kAwaited, kEnded, kDeserted };

  Errand(PendingCalls& calls, Op op, Time deadline)
      : calls(calls),
        op(op),
        group{[this](size_t /*index*/, Outcome&& given) { end(std::move(given)); }},
        waiter{.ready = *this, .deadline = deadline, .can_desert = true} {}

  bool operator()() const { return state == kEnded; }
  void end(Outcome&& given) {
    outcome = std::move(given);
    if (state.exchange(kEnded) != kDeserted) return;
    calls.keep_for_settle(op, group.last_added, std::move(outcome));
  }

  PendingCalls& calls;
  Op op;
  std::atomic<State> state = kAwaited;  // Says who may take the outcome.
  Outcome outcome;
  PendingCalls::Group group;
  Waiter waiter;
  std::shared_ptr<Errand> itself;  // While it is in the list of the deserted, like the next.
  Errand* next = nullptr;
};

Loop::Visit::Visit(Loop& loop, Duration patience) : loop_(loop) {
  ++loop.callers_;
  if (loop.mutex_.try_lock_until(began_ + patience, kLeastWaitForLock)) {
    loop.on_entered();
  } else {
    end_without_lock();
  }
}

// The holder may have left already, and counted on this caller to drive.
void Loop::Visit::end_without_lock() {
  is_inside_ = false;
  --loop_.callers_;
  set_alarm(loop_.watchdog_, {});
  loop_.reactor_.wake();
}

Outcome Loop::run_errand(Call& call) {
  std::optional<Visit> visit(std::in_place, *this, kLongestCall);
  if (!visit->is_inside()) return {Status::kUnavailable};
  const auto errand =
      std::make_shared<Errand>(machine_.calls, call.op, visit->began() + kLongestCall);
  with_source_of({&call, 1}, [&](const CallSource& source) {
    submit(visit, source, {errand, &errand->group});
  });
  const bool has_ended = await(errand->waiter);
  if (!errand->waiter.is_shut_out) {
    if (!has_ended) machine_.calls.give_up(&errand->group, Status::kUnavailable);
    return std::move(errand->outcome);
  }

  Outcome outcome = errand->state.exchange(Errand::kDeserted) == Errand::kEnded
                        ? std::move(errand->outcome)
                        : machine_.calls.deserted(errand->op, errand->group.last_added);
  errand->itself = errand;
  errand->next = deserted_;
  while (!deserted_.compare_exchange_weak(errand->next, errand.get())) continue;
  visit->end_without_lock();
  return outcome;
}

bool Loop::relock(Waiter& waiter) {
  if (waiter.can_desert) {
    waiter.is_shut_out = !mutex_.try_lock_until(waiter.deadline, kLeastWaitForLock);
  } else {
    mutex_.lock();
  }
  return !waiter.is_shut_out;
}

void Loop::clean_up_after_deserters() {
  if (deserted_ == nullptr) return;
  for (Errand* next = deserted_.exchange(nullptr); next != nullptr;) {
    const std::shared_ptr<Errand> errand = std::move(next->itself);
    next = errand->next;
    std::erase(followers_, &errand->waiter);
    if (leader_ == &errand->waiter) {
      leader_ = nullptr;
      missed_events_ = true;
    }
  }
  reactor_.wake();
  if (leader_ == nullptr && !followers_.empty()) followers_.front()->wake();
}

}  // namespace holdfast::core
