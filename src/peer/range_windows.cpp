#include "peer/range_windows.h"

namespace holdfast::core {
namespace {

// By then a window has faded most of the way back to its first size.
constexpr Duration kIdleLife = 4 * kHalfLife;

}  // namespace

void RangeWindows::Share::on_answer(Time now) {
  if (const auto window = std::exchange(window_, nullptr)) window->on_answer(ticket_, now);
}

// Nobody may have looked at the window since the request became overdue.
void RangeWindows::Share::abandon(Time now) {
  if (const auto window = std::exchange(window_, nullptr)) {
    window->review(now);
    window->abandon(ticket_);
  }
}

Window* RangeWindows::find(RangeId range) const {
  const auto found = entries_.find(range);
  const bool is_current =
      found != entries_.end() && found->second.generation == context_.view->range(range).generation;
  return is_current ? found->second.window.get() : nullptr;
}

Time RangeWindows::room_at(RangeId range, Window::Cost cost) {
  Window* window = find(range);
  if (window == nullptr) return Time::min();
  const Time overdue_at = window->review(context_.now);
  if (window->is_stuck(static_cast<Window::Destination>(cost.lane()))) return kNever;
  return std::min(window->room_at(cost.lane(), cost.small + cost.bulk), overdue_at);
}

RangeWindows::Share RangeWindows::take(RangeId range, Window::Cost cost, Rank primary) {
  if (context_.now >= sweep_at_) forget_idle();
  Entry& entry = entries_[range];
  const Generation generation = context_.view->range(range).generation;
  if (!entry.window || entry.generation != generation) {
    entry = {std::make_shared<Window>(context_.ranks_per_node(), /*crossings=*/4, context_.lateness,
                                      context_.now, bases_),
             generation};
  }
  entry.used = context_.now;
  Share share;
  share.window_ = entry.window;
  share.ticket_ = entry.window->take(cost, static_cast<Window::Destination>(cost.lane()),
                                     context_.now, context_.path_to(primary));
  return share;
}

Duration RangeWindows::delay(RangeId range) const {
  const Window* window = find(range);
  return window != nullptr ? window->delay() : Duration{};
}

void RangeWindows::forget_idle() {
  sweep_at_ = context_.now + kHalfLife;
  absl::erase_if(entries_,
                 [&](const auto& entry) { return context_.now >= entry.second.used + kIdleLife; });
}

}  // namespace holdfast::core
