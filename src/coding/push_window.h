#pragma once

#include <map>

#include "flow/window.h"
#include "membership/context.h"

namespace holdfast::core {

// Says which fragments a coder sends unasked, which saves two messages. Keepers pull the others.
//
// Many coders that each sent one fragment to a slow keeper would fill its link for seconds, and
// hold up the ranges that it holds. So only a keeper that has just been prompt is sent any.
class PushWindow {
 public:
  explicit PushWindow(const Context& context)
      : context_(context),
        window_(context.ranks_per_node(), /*crossings=*/2, context.lateness, context.now,
                std::make_shared<BaseDelays>(context.least_round_trip)) {}

  // No ticket if the fragment is to be pulled.
  Window::Ticket admit(Member keeper, uint64_t bytes) {
    const auto prompt = prompt_until_.find(keeper);
    if (bytes > kMostLoggedBytes || prompt == prompt_until_.end() ||
        context_.now >= prompt->second) {
      return Window::kNoTicket;
    }
    window_.review(context_.now);
    if (window_.is_stuck(keeper.rank.value) ||
        window_.room_at(Track::kBulk, bytes) > context_.now) {
      return Window::kNoTicket;
    }
    return window_.take({.bulk = bytes}, keeper.rank.value, context_.now,
                        context_.path_to(keeper.rank));
  }
  // As in Window.
  void on_answer(Window::Ticket& ticket) { window_.on_answer(ticket, context_.now); }
  void abandon(Window::Ticket& ticket) { window_.abandon(ticket); }

  // Of any fragment, `took` after it was sent or offered.
  void on_kept(Member keeper, Duration took) {
    if (prompt_until_.size() >= kMostKeepers) prompt_until_.clear();
    prompt_until_[keeper] = took <= kMostQueueDelay ? context_.now + kHalfLife : Time::min();
  }

 private:
  static constexpr size_t kMostKeepers = 1024;

  const Context& context_;
  Window window_;
  std::map<Member, Time> prompt_until_;
};

}  // namespace holdfast::core
