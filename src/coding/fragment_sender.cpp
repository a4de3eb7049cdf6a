#include "coding/fragment_sender.h"

namespace holdfast::core {

// The node's line lets few ranks send at once, so each starts with half of its port at least.
FragmentSender::FragmentSender(const Context& context)
    : context_(context),
      window_(std::min(context.ranks_per_node(), 2U), /*crossings=*/2, context.lateness,
              context.now, std::make_shared<BaseDelays>(context.least_round_trip)) {
  window_.set_for_blocks();
}

void FragmentSender::take_ticket(Member keeper, FragmentName name, uint64_t bytes) {
  const Window::Ticket ticket =
      window_.take({.bulk = bytes}, keeper.rank.value, context_.now, context_.path_to(keeper.rank));
  flights_.emplace(name, Flight{keeper, ticket, context_.now, bytes});
}

// Many coders that each sent one fragment to a slow keeper would fill its link. So only a keeper
// that has just been prompt is sent any unasked.
bool FragmentSender::admit_push(Member keeper, FragmentName name, uint64_t bytes) {
  const auto prompt = prompt_until_.find(keeper);
  if (bytes > kMostLoggedBytes || prompt == prompt_until_.end() || context_.now >= prompt->second) {
    return false;
  }
  window_.review(context_.now);
  if (window_.is_stuck(keeper.rank.value) || window_.room_at(Track::kBulk, bytes) > context_.now) {
    return false;
  }
  take_ticket(keeper, name, bytes);
  return true;
}

void FragmentSender::send(Member keeper, Piece&& piece) {
  line_.push_back({keeper, std::move(piece), context_.now});
}

bool FragmentSender::owes(FragmentName name) const {
  return !window_.is_silent() && std::ranges::any_of(line_, [&](const Waiting& each) {
    return each.piece.block == block_of(name) && !window_.is_stuck(each.keeper.rank.value);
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
  line_.remove_if([&](const Waiting& each) {
    return holds(fragment_of(each.piece.block), each.keeper, each.pulled);
  });
  for (auto each = flights_.begin(); each != flights_.end();) {
    const bool ends = holds(each->first, each->second.keeper, each->second.sent);
    if (ends) window_.abandon(each->second.ticket);
    each = ends ? flights_.erase(each) : std::next(each);
  }
}

void FragmentSender::forget(FragmentName name) {
  forget_where([&](FragmentName each, Member, Time) { return each == name; });
}

void FragmentSender::on_link_lost(Member peer) {
  forget_where([&](FragmentName, Member keeper, Time) { return keeper == peer; });
}

Time FragmentSender::tick() {
  if (line_.empty() && flights_.empty()) return kNever;
  const Time now = context_.now;
  if (now >= sweep_at_) {
    sweep_at_ = now + kHoldUp;
    forget_where([&](FragmentName, Member, Time since) { return now >= since + kPromisedBound; });
    std::erase_if(prompt_until_, [&](const auto& each) { return now >= each.second; });
  }
  window_.review(now);
  Time room_at = kNever;
  for (auto each = line_.begin(); each != line_.end();) {
    auto& [keeper, piece, pulled] = *each;
    if (window_.is_stuck(keeper.rank.value)) {
      ++each;
      continue;
    }
    room_at = window_.room_at(Track::kBulk, piece.bytes.size());
    if (room_at > now) break;
    room_at = kNever;
    take_ticket(keeper, fragment_of(piece.block), piece.bytes.size());
    context_.send(keeper, std::move(piece));
    each = line_.erase(each);
  }
  return std::min({room_at, window_.review(now), sweep_at_});
}

}  // namespace holdfast::core
