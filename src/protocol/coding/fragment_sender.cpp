#include "protocol/coding/fragment_sender.h"

namespace holdfast::core {

// The node's line lets few ranks send at once, so each starts with half of its port at least.
FragmentSender::FragmentSender(const Context& context)
    : context_(context),
      window_(std::min(context.ranks_per_node(), 2U), /*crossings=*/2, context.lateness,
              context.now, std::make_shared<BaseDelays>(context.least_round_trip)) {
  window_.set_for_blocks();
}

void FragmentSender::launch(Waiting&& waiting) {
  const Member keeper = waiting.keeper;
  const Window::Ticket ticket = window_.take({.bulk = waiting.bytes}, keeper.rank.value,
                                             context_.now, context_.path_to(keeper.rank));
  flights_.emplace(waiting.name, Flight{keeper, ticket, context_.now, waiting.bytes});
  std::visit([&](auto& message) { context_.send(keeper, std::move(message)); }, waiting.message);
}

// Many coders that each sent one fragment to a slow keeper would fill its link. So only a keeper
// that has just been prompt is sent any unasked.
bool FragmentSender::may_push(Member keeper, uint64_t bytes) const {
  const auto prompt = prompt_until_.find(keeper);
  return bytes <= kMostLoggedBytes && prompt != prompt_until_.end() &&
         context_.now < prompt->second && !window_.is_stuck(keeper.rank.value);
}

void FragmentSender::offer(Member keeper, Keep&& keep) const {
  keep.bytes = {};
  context_.send(keeper, std::move(keep));
}

// If it were offered while the window is full, its piece would only wait in the same line. But
// where links are full, the keepers' pulls keep them busier than pushes do.
void FragmentSender::push(Member keeper, Keep&& keep) {
  window_.review(context_.now);
  if (!may_push(keeper, keep.size)) return offer(keeper, std::move(keep));
  Waiting waiting{keeper, keep.name, keep.size, {}, context_.now};
  waiting.message = std::move(keep);
  const Time room_at = window_.room_at(Track::kBulk, waiting.bytes);
  if (room_at <= context_.now) return launch(std::move(waiting));
  if (window_.delay() > kLeastQueueDelay + 2 * context_.lateness.when_busy(context_.now)) {
    return offer(keeper, std::move(std::get<Keep>(waiting.message)));
  }
  room_at_ = std::min(room_at_, room_at);
  line_.push_back(std::move(waiting));
}

void FragmentSender::send(Member keeper, Piece&& piece) {
  line_.push_back(
      {keeper, fragment_of(piece.block), piece.bytes.size(), std::move(piece), context_.now});
}

bool FragmentSender::owes(FragmentName name) const {
  return !window_.is_silent() && std::ranges::any_of(line_, [&](const Waiting& each) {
    return each.name == name && !window_.is_stuck(each.keeper.rank.value);
  });
}

uint64_t FragmentSender::on_answer(FragmentName name) {
  const auto oldest = flights_.lower_bound(name);
  if (oldest == flights_.end() || oldest->first != name) return 0;
  window_.on_answer(oldest->second.ticket, context_.now);
  return flights_.extract(oldest).mapped().bytes;
}

void FragmentSender::on_kept(Member keeper, Duration took) {
  constexpr Duration kPromptnessLasts = seconds(10);
  const Duration prompt = kMostQueueDelay + 4 * context_.lateness.when_busy(context_.now);
  prompt_until_[keeper] = took <= prompt ? context_.now + kPromptnessLasts : Time::min();
}

void FragmentSender::forget_where(absl::FunctionRef<bool(FragmentName, Member, Time)> holds) {
  line_.remove_if([&](const Waiting& each) { return holds(each.name, each.keeper, each.since); });
  for (auto each = flights_.begin(); each != flights_.end();) {
    const bool ends = holds(each->first, each->second.keeper, each->second.sent);
    if (ends) window_.abandon(each->second.ticket);
    each = ends ? flights_.erase(each) : std::next(each);
  }
}

void FragmentSender::forget(FragmentName name) {
  forget_where([&](FragmentName each, Member, Time) { return each == name; });
}

void FragmentSender::cancel_pushes(StripeName stripe) {
  line_.remove_if([&](const Waiting& each) {
    return each.name.stripe == stripe && std::holds_alternative<Keep>(each.message);
  });
}

void FragmentSender::on_link_lost(Member peer) {
  forget_where([&](FragmentName, Member keeper, Time) { return keeper == peer; });
}

Time FragmentSender::tick() {
  room_at_ = kNever;
  if (line_.empty() && flights_.empty()) return kNever;
  const Time now = context_.now;
  if (now >= sweep_at_) {
    sweep_at_ = now + kHoldUp;
    forget_where([&](FragmentName, Member, Time since) { return now >= since + kPromisedBound; });
    std::erase_if(prompt_until_, [&](const auto& each) { return now >= each.second; });
  }
  window_.review(now);
  for (auto each = line_.begin(); each != line_.end();) {
    if (Keep* keep = std::get_if<Keep>(&each->message);
        keep != nullptr && (window_.is_silent() || !may_push(each->keeper, each->bytes))) {
      offer(each->keeper, std::move(*keep));
    } else if (window_.is_stuck(each->keeper.rank.value)) {
      ++each;
      continue;
    } else if (const Time room_at = window_.room_at(Track::kBulk, each->bytes); room_at > now) {
      room_at_ = room_at;
      break;
    } else {
      launch(std::move(*each));
    }
    each = line_.erase(each);
  }
  return std::min({room_at_, window_.review(now), sweep_at_});
}

}  // namespace holdfast::core
