#include "protocol/membership/council/chair.h"

#include "protocol/flow/timing.h"

namespace holdfast::core {
namespace {

// Less than the time to detect a failure, so that a dead chair costs no second timeout.
constexpr Duration kReceiptWait = milliseconds(80);

}  // namespace

Member Chair::find(const Requests& agenda) const {
  const Layout& layout = context_.layout();
  for (const Member seat : context_.view->council()) {
    const bool accused = std::ranges::any_of(agenda.accusations, [&](const Accusation& each) {
      return each.suspect == seat ||
             (each.whole_node && layout.node_of(each.suspect.rank) == layout.node_of(seat.rank));
    });
    const bool is_slow = std::ranges::any_of(agenda.complaints, [&](const Complaint& each) {
      return !is_between_two(each.fault) &&
             layout.node_of(each.suspect.rank) == layout.node_of(seat.rank);
    });
    // A slow seat's ballot would outbid the chair, which then waits for that slow round.
    if (is_slow) continue;
    if (seat == context_.self) break;
    if (context_.view->is_up(seat) && !accused && context_.now < overdue_at(seat)) return seat;
  }
  return context_.self;
}

void Chair::refer(Member seat, Epoch epoch, Requests requests) {
  context_.count("requests_referred");
  asked_at_.try_emplace(seat, context_.now);
  context_.send(seat, Referral{stamp_of(context_.now), epoch, std::move(requests)});
}

Time Chair::overdue_at(Member seat) const {
  const auto asked = asked_at_.find(seat);
  return asked == asked_at_.end() ? kNever
                                  : asked->second + kReceiptWait + slack_for(2, context_.slack());
}

void Chair::on_view() {
  std::erase_if(asked_at_,
                [&](const auto& asked) { return context_.now >= overdue_at(asked.first); });
}

}  // namespace holdfast::core
