#include "protocol/peer/walker.h"

#include "protocol/kademlia/node_groups.h"
#include "protocol/storage/board.h"

namespace holdfast::core {
namespace {

// An answer that leaves within TCP's 40 ms carries the acknowledgement of its request.
constexpr Duration kShortGathering = milliseconds(30);
constexpr size_t kMostGathered = 16;  // They fill a packet.

bool is_left_to_visit(const Walk& walk, size_t place) {
  return ((walk.confirmed | walk.benched) >> place & 1) == 0;
}

}  // namespace

void Walker::visit(Walk&& walk, bool is_handed_back) {
  if (is_handed_back && walk.entry != context_.self.rank && patience() > Duration{} &&
      stragglers_.size() < kMostGathered) {
    walk.stamp = 0;
    return stragglers_.push_back({std::move(walk), context_.now + patience()});
  }
  if (walk.confirmed != 0 || walk.entry != context_.self.rank) {
    return confirm_node(std::move(walk), /*is_new=*/false);
  }
  const NodeGroups& groups = context_.layout().node_groups();
  if (groups.position_of(walk.entry).group != groups.group_of(walk.term.range)) {
    confirm_node(std::move(walk), /*is_new=*/true);
  } else if (context_.now < gather_until()) {
    gathered_.push_back(std::move(walk));
  } else {
    begin(std::move(walk));
  }
}

// Where walks meet queues, they wait to share the packets of the next walk or chain that passes.
Duration Walker::patience() const {
  if (queueing_ < kLeastQueueDelay || context_.now >= measured_at_ + kHalfLife) return {};
  return std::min(std::max(std::min(2 * queueing_, kShortGathering), queueing_), kWayBack);
}

Time Walker::gather_until() const {
  const LastChain& last = ranges_.last_chain();
  return last.is_leaving || gathered_.size() >= kMostGathered ? Time::min()
                                                              : last.sent_at + patience();
}

Time Walker::tick() {
  if (!gathered_.empty() && context_.now >= gather_until()) {
    context_.count("walks_gathered");
    for (Walk& walk : std::exchange(gathered_, {})) begin(std::move(walk));
  }
  Time due = gathered_.empty() ? kNever : gather_until();
  const LastChain& last = ranges_.last_chain();
  for (Straggler& each : std::exchange(stragglers_, {})) {
    if (context_.now >= each.until ||
        (last.is_leaving && last.is_reversed == each.walk.is_reversed)) {
      confirm_node(std::move(each.walk), /*is_new=*/false);
    } else {
      due = std::min(due, each.until);
      stragglers_.push_back(std::move(each));
    }
  }
  return due;
}

void Walker::begin(Walk&& walk) {
  walk.stamp = stamp_of(context_.now);
  confirm_node(std::move(walk), /*is_new=*/true);
}

void Walker::confirm_node(Walk&& walk, bool is_new) {
  const View& view = *context_.view;
  const RangeState& range = view.range(walk.term.range);
  const Members list = range.list();
  if (range.generation != walk.term.generation || list.size() > 32 || context_.replaced()) {
    context_.count("walk_outdated");
    return end(std::move(walk), Verdict::kNeedsRound);
  }
  const NodeId here = view.layout().node_of(context_.self.rank);
  for (size_t place = 0; place < list.size(); ++place) {
    const Member member = list[place];
    if (!is_left_to_visit(walk, place) || view.layout().node_of(member.rank) != here) continue;
    // The first member's ballot must be that of all. Otherwise a deputy may have served meanwhile.
    if (walk.confirmed == 0) walk.term.ballot = ballot_of(member, walk.term.range);
    const std::optional<Member> primary = view.leader(walk.term);
    const bool knows_bench = range.roster.exists() && (walk.confirmed == 0 || member == primary);
    const uint32_t benched = knows_bench ? benched_by(member, walk.term) : walk.benched;
    if (member == context_.self ? !confirm_self(walk, member == primary)
                                : !confirm_mate(walk, member, member == primary)) {
      return;
    }
    walk.confirmed |= 1U << place;
    walk.benched = benched;
    if (member == primary) ++context_.stats.served;
  }
  if (walk.answer) walk.key.clear();
  move_on(std::move(walk), list, is_new);
}

uint32_t Walker::ballot_of(Member member, RangeId range) const {
  if (member == context_.self) return ranges_.ballot_in(range);
  const Board* board = context_.host.board_of(member);
  return board != nullptr ? board->ballot_in(range) : 0;
}

uint32_t Walker::benched_by(Member member, Term term) const {
  const Board* board =
      member == context_.self ? context_.host.own_board() : context_.host.board_of(member);
  return board != nullptr ? board->benched_in(term) : 0;
}

bool Walker::confirm_self(Walk& walk, bool is_primary) {
  if (ranges_.ballot_in(walk.term.range) == walk.term.ballot) {
    if (is_primary) walk.answer = ranges_.answer_walk(walk.term.range, walk.key);
    if (!is_primary || walk.answer) return true;
  }
  context_.count("walk_needs_round");
  end(std::move(walk), Verdict::kNeedsRound);
  return false;
}

bool Walker::confirm_mate(Walk& walk, Member mate, bool is_primary) {
  const Board* board = context_.host.board_of(mate);
  if (board == nullptr) {
    context_.count("walk_without_board");
    end(std::move(walk), Verdict::kImpassable);
    return false;
  }
  if (is_primary) walk.answer = board->find(walk.term, walk.key);
  if ((!is_primary || walk.answer) && board->confirms(walk.term, context_.view->epoch().era)) {
    return true;
  }
  // The mate itself knows what its board does not show.
  context_.count("walk_asked_member");
  if (is_primary) walk.answer.reset();
  pass(std::move(walk), mate.rank);
  return false;
}

Rank Walker::stop_for(Rank member, const Walk& walk) const {
  const NodeGroups& groups = context_.layout().node_groups();
  const NodeGroups::Position position = groups.position_of(member);
  return groups.rank_at({position.group, position.seat, walk.plane});
}

// Walks take the cycle of the chains. A new one goes with whatever is leaving this rank. Otherwise
// it runs against the last one, and so carries TCP's acknowledgements of that.
void Walker::move_on(Walk&& walk, const Members& list, bool is_new) {
  LastChain& last = ranges_.last_chain();
  if (is_new) walk.is_reversed = last.is_leaving ? last.is_reversed : !last.is_reversed;
  const Rank self = context_.self.rank;
  const Rank own_stop = stop_for(self, walk);
  const auto steps_to = [&](Rank stop) {
    return walk.is_reversed ? stop.value - own_stop.value : own_stop.value - stop.value;
  };
  std::optional<Rank> next;
  for (size_t place = 0; place < list.size(); ++place) {
    if (!is_left_to_visit(walk, place)) continue;
    const Rank stop = stop_for(list[place].rank, walk);
    if (!next || steps_to(stop) < steps_to(*next)) next = stop;
  }
  // That member has been restarted on another node.
  if (next == own_stop) return end(std::move(walk), Verdict::kImpassable);

  // A member that was asked in person hands the walk back, unless it can pass it on at once.
  const Rank onward = next.value_or(walk.entry);
  if (self != own_stop && onward != self &&
      (!context_.is_linked(onward) || patience() > Duration{})) {
    return pass(std::move(walk), own_stop);
  }
  if (onward != self) {
    last = {onward, context_.now, /*is_leaving=*/true, walk.is_reversed};
    return pass(std::move(walk), onward);
  }
  if (walk.stamp != 0) {
    const Duration path = context_.least_round_trip * std::ssize(list) / 2;
    measured_at_ = context_.now;
    // One walk that has met a pause shows no queue.
    const Duration waited = context_.now - time_of(walk.stamp) - path;
    queueing_ = std::min(waited, std::max(2 * queueing_, kLeastQueueDelay));
  }
  if (walk.answer && walk.benched != 0) context_.count("walk_skipped_the_benched");
  const Verdict verdict = walk.answer ? Verdict::kAnswered : Verdict::kNeedsRound;
  end(std::move(walk), verdict);
}

// No walk waits for a dial.
void Walker::pass(Walk&& walk, Rank next) {
  if (context_.view->is_up(next)) {
    const LinkState link = context_.host.link_to(context_.view->member(next));
    if (link == LinkState::kOpen) return context_.send(next, std::move(walk));
    if (link == LinkState::kNone) context_.send(next, Nudge{});  // It opens the link.
  }
  context_.count("walk_without_link");
  end(std::move(walk), Verdict::kImpassable);
}

void Walker::end(Walk&& walk, Verdict verdict) {
  Reply reply{{walk.origin, walk.number}, verdict};
  if (walk.is_crowded) reply.path.sharing = Sharing::kCrowded;
  if (walk.entry != walk.origin.rank && walk.entry != context_.self.rank) {
    reply.path.hops.push_back(walk.entry);
  }
  if (verdict == Verdict::kAnswered) reply.outcome = std::move(*walk.answer);
  replier_.pass_back(std::move(reply));
}

}  // namespace holdfast::core
