#include "protocol/peer/walk_policy.h"

#include "protocol/replication/chain_policy.h"
#include "protocol/storage/board.h"

namespace holdfast::core {
namespace {

constexpr Duration kLeastWalkPatience = milliseconds(100);
constexpr Duration kFirstWalkPause = milliseconds(250);
constexpr Duration kLongestWalkPause = seconds(32);
constexpr Duration kEntryDialInterval = seconds(1);
constexpr uint8_t kPromptAnswersOwed = 4;
constexpr Duration kBusyAnswerGap = milliseconds(2);
// A rank that makes one call at a time on a crowded core is busy too.
constexpr Duration kBusyGapOfSingleCalls = milliseconds(10);

}  // namespace

uint32_t WalkPolicy::group_of(RangeId range) const {
  return context_.layout().node_groups().group_of(range);
}

// Only rounds show which follower is slow or cut off, so a rank that only reads still causes some.
bool WalkPolicy::suits_walk(const Get& get) const {
  return context_.now < sent_to_primary_ + kHoldUp && answer_sizes_.knows(get.kind) &&
         get.key.size() + answer_sizes_.last(get.kind) <= Board::kMostItemBytes &&
         (router_.hops() == 1 || !crowds_.expects_crowd(get.key, get.kind));
}

// Whether each member of the list has a rank of the entry's plane beside it, within the group.
bool WalkPolicy::has_stops(RangeId range, Rank entry) const {
  const View& view = *context_.view;
  const Layout& layout = view.layout();
  const NodeGroups& groups = layout.node_groups();
  const uint32_t plane = groups.position_of(entry).plane;
  const Members list = view.range(range).list();
  return ChainPolicy(list.size() - 1).suits_path(context_.least_round_trip) &&
         std::ranges::all_of(list, [&](Member member) {
           const NodeGroups::Position position = groups.position_of(member.rank);
           const Rank stop = groups.rank_at({position.group, position.seat, plane});
           return position.group == group_of(range) && view.is_up(stop) &&
                  layout.node_of(stop) == layout.node_of(member.rank);
         });
}

// A link that was closed for lack of use is opened again, for later walks.
bool WalkPolicy::has_link_to(Rank entry) {
  if (entry == context_.self.rank) return true;
  const LinkState link = context_.host.link_to(context_.view->member(entry));
  if (link == LinkState::kNone && context_.now >= next_dial_) {
    next_dial_ = context_.now + kEntryDialInterval;
    context_.send(entry, Nudge{});
  }
  return link == LinkState::kOpen;
}

// Where gets take no hop, walks pay only by sharing packets with the rank's other walks. On full
// links they cost more than rounds, which many gets then share.
bool WalkPolicy::pays_without_hops() const {
  if (usual_time_ < answer_gap_ && answer_gap_ < kBusyGapOfSingleCalls) return true;
  return answer_gap_ < kBusyAnswerGap && usual_time_ < kMostQueueDelay;
}

std::optional<Rank> WalkPolicy::entry_for(const Get& get) {
  const View& view = *context_.view;
  // Until a snapshot is loaded, "not found" could be wrong.
  if (!is_on_ || view.restoring() || !view.is_up(context_.self) || !suits_walk(get)) {
    return std::nullopt;
  }
  const uint32_t group = group_of(get.range);
  if (owed_answers_[group] > 0) return std::nullopt;
  const auto pause = pauses_.empty() ? pauses_.end() : pauses_.find(group);
  if (pause != pauses_.end() && context_.now < pause->second.until) return std::nullopt;
  if (router_.hops() == 1 && !pays_without_hops()) return std::nullopt;
  const std::optional<Rank> entry =
      router_.hops() == 1 ? context_.self.rank : router_.walk_routes().entry_to(group);
  const bool is_open =
      entry && view.is_up(*entry) && has_stops(get.range, *entry) && has_link_to(*entry);
  return is_open ? entry : std::nullopt;
}

// Where all answers are slow, a second attempt would only add to the queue that delays them.
Duration WalkPolicy::patience() const {
  const Duration usual = std::max(answer_time_.at(context_.now), 3 * context_.slack());
  return kLeastWalkPatience + 2 * usual;
}

void WalkPolicy::on_answer(const Get& get, const Reply& reply, Duration took) {
  const size_t bytes = reply.outcome.value.size();
  answer_sizes_.note(get.kind, bytes);
  if (bytes <= Board::kMostItemBytes) note_time(group_of(get.range), took);
  if (router_.hops() > 1)
    crowds_.note_answer(get.key, get.kind, reply.path.sharing == Sharing::kCrowded);
}

// A group that lags behind the others has a hot or slow node. Its gets take the hops, which hold
// back what that node cannot serve, and their rounds show which node it is.
void WalkPolicy::note_time(uint32_t group, Duration took) {
  answer_time_.note(took, context_.now);
  const Duration gap = context_.now - std::exchange(last_answer_, context_.now);
  answer_gap_ += (std::min(gap, kMostQueueDelay) - answer_gap_) / 32;
  if (usual_time_ == Duration{}) usual_time_ = took;
  uint8_t& owed = owed_answers_[group];
  owed = is_far_later(took, usual_time_) ? kPromptAnswersOwed : std::max(owed - 1, 0);
  usual_time_ += (took > usual_time_ ? 1 : -1) * (usual_time_ / 8 + Duration(1));
}

// Walks that were out together fail together, and count once.
void WalkPolicy::on_walk_failed(RangeId range) {
  Pause& pause = pauses_.try_emplace(group_of(range), Pause{context_.now}).first->second;
  if (context_.now < pause.until) return;
  pause.until = context_.now + doubled(kFirstWalkPause, pause.failures++, kLongestWalkPause);
}

void WalkPolicy::on_walk_returned(RangeId range) {
  const auto pause = pauses_.empty() ? pauses_.end() : pauses_.find(group_of(range));
  if (pause != pauses_.end() && context_.now >= pause->second.until) pauses_.erase(pause);
}

}  // namespace holdfast::core
