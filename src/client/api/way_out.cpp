#include "client/api/way_out.h"

#include "base/memory_reserve.h"

namespace holdfast::core {

// A rank that answers kClosed has been replaced or has stopped, so no list counts on it.
bool WayOut::open_on(const Outcome& outcome) {
  if (outcome.status != Status::kOk && outcome.status != Status::kClosed) return false;
  opened_.raise();
  return true;
}

void WayOut::ask_to_close(Duration timeout) {
  if (is_open()) return;
  const ReserveAccess access(Need::kVital);
  endpoint_.start({.op = Op::kClose, .timeout = timeout}, [this, timeout](Outcome&& outcome) {
    if (outcome.status == Status::kUnavailable) refused_close_ = timeout;
    if (outcome.value.size() > 0 && !has_words_) {
      last_words_ = outcome.value;
      has_words_ = true;
    }
    open_on(outcome);
  });
}

void WayOut::ask_to_leave(Leaving how) noexcept {
  Leaving before = wanted_;
  while (before < how && !wanted_.compare_exchange_weak(before, how)) continue;
  send_leave();
}

// A call that could not be made, or was turned away, is made again by the next wait_for.
void WayOut::send_leave() noexcept {
  const Leaving how = wanted_;
  if (is_open() || how == Leaving::kNo || sent_.exchange(how) == how) return;
  const ReserveAccess access(Need::kVital);
  try {
    endpoint_.start({.op = Op::kLeave, .argument = how == Leaving::kAfterError ? kAfterError : 0},
                    [this](Outcome&& outcome) {
                      if (!open_on(outcome)) sent_ = Leaving::kNo;
                    });
  } catch (const std::exception&) {
    sent_ = Leaving::kNo;
  }
}

bool WayOut::wait_for(Duration timeout) noexcept {
  send_leave();
  if (const Duration again = refused_close_.exchange({}); again > Duration{} && !is_leaving()) {
    try {
      ask_to_close(again);
    } catch (const std::exception&) {
      refused_close_ = again;
    }
  }
  opened_.sleep(0, timeout);
  return is_open();
}

}  // namespace holdfast::core
