#include "protocol/pacing/node_windows.h"

namespace holdfast::core {
namespace {

// By then a window has faded most of the way back to its first size.
constexpr Duration kIdleLife = 4 * kHalfLife;
// The oldest request may take its room, or go away, without a word to the others.
constexpr Duration kNextTurn = milliseconds(2);

}  // namespace

void NodeWindows::Share::on_answer(Time now) {
  if (const auto window = std::exchange(window_, nullptr)) window->on_answer(ticket_, now);
}

// Nobody may have looked at the window since the request became overdue.
void NodeWindows::Share::abandon(Time now) {
  if (const auto window = std::exchange(window_, nullptr)) {
    window->review(now);
    window->abandon(ticket_);
  }
}

Window::Destination NodeWindows::destination_of(RangeId range, Window::Cost cost) {
  return uint64_t{range.value} * 2 + (cost.track() == Track::kBulk ? 1 : 0);
}

NodeWindows::Entry* NodeWindows::find(RangeId range) {
  const std::optional<Member> primary = context_.view->primary(range);
  const auto found =
      primary ? entries_.find(context_.layout().node_of(primary->rank)) : entries_.end();
  return found != entries_.end() ? &found->second : nullptr;
}

Time NodeWindows::room_at(RangeId range, Window::Cost cost, Time began) {
  Entry* entry = find(range);
  if (entry == nullptr) return Time::min();
  Window& window = *entry->window;
  const Time overdue_at = window.review(context_.now);
  const Track track = cost.track();
  const uint64_t bytes = cost.small + cost.bulk;
  if (window.is_stuck(destination_of(range, cost))) return kNever;
  const Time room_at = std::min(window.room_at(track, bytes), overdue_at);
  Claim& claim = entry->claims[static_cast<size_t>(track)];
  if (turn_ >= claim.lapses || began <= claim.began) {
    claim = {began, bytes, turn_ + 2};
    return room_at;
  }
  const bool fit_both = window.room_at(track, claim.bytes + bytes) == Time::min();
  return fit_both ? room_at : std::max(room_at, context_.now + kNextTurn);
}

NodeWindows::Share NodeWindows::take(RangeId range, Window::Cost cost, Rank primary) {
  if (context_.now >= sweep_at_) forget_idle();
  Entry& entry = entries_[context_.layout().node_of(primary)];
  if (!entry.window) {
    entry.window = std::make_shared<Window>(context_.ranks_per_node(), /*crossings=*/4,
                                            context_.lateness, context_.now, bases_);
  }
  entry.used = context_.now;
  entry.window->set_congested(context_.congestion.is_heavy(context_.now));
  entry.claims[static_cast<size_t>(cost.track())] = {};
  Share share;
  share.window_ = entry.window;
  share.ticket_ = entry.window->take(cost, destination_of(range, cost), context_.now,
                                     context_.path_to(primary));
  return share;
}

Duration NodeWindows::delay(RangeId range) {
  const Entry* entry = find(range);
  return entry != nullptr ? entry->window->delay() : Duration{};
}

void NodeWindows::forget_idle() {
  sweep_at_ = context_.now + kHalfLife;
  absl::erase_if(entries_,
                 [&](const auto& entry) { return context_.now >= entry.second.used + kIdleLife; });
}

}  // namespace holdfast::core
