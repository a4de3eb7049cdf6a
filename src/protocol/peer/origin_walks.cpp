// The gets that the origin sends as walks. Only a first attempt walks: whatever stops it, the next
// one goes to the primary.
#include "protocol/kademlia/node_groups.h"
#include "protocol/peer/origin.h"

namespace holdfast::core {

bool Origin::send_as_walk(uint64_t number, Pending& pending) {
  const bool is_first = std::exchange(pending.way, Way::kToPrimary) == Way::kUnsent;
  const std::optional<Rank> entry =
      is_first && pending.is_plain_get() && deputies_.ballot_in(pending.range) == 0
          ? walk_policy_.entry_for(pending.as_get())
          : std::nullopt;
  if (!entry) {
    walk_policy_.on_sent_to_primary();
    return false;
  }
  pending.way = Way::kWalk;
  pending.first_hop = *entry;
  ++context_.stats.requests_sent;
  walks_out_.emplace_back(number, context_.now);
  Walk walk{.origin = context_.self,
            .number = number,
            .term = {pending.range, pending.generation},
            .entry = *entry,
            .plane = context_.layout().node_groups().position_of(*entry).plane,
            .key = pending.call.key};
  if (*entry == context_.self.rank) {
    own_walks.push_back(std::move(walk));
  } else {
    context_.send(*entry, std::move(walk));
  }
  return true;
}

Origin::Pending* Origin::find_walk(uint64_t number) {
  const auto found = sent_.find(number);
  return found != sent_.end() && found->second.is_walking() ? &found->second : nullptr;
}

void Origin::on_walk_stopped(uint64_t number, Pending& pending, bool is_impassable) {
  if (!pending.is_walking()) return;
  if (is_impassable) walk_policy_.on_walk_failed(pending.range);
  queue_again(number, pending);
}

void Origin::note_for_walks(const Pending& pending, const Reply& reply) {
  if (!walk_policy_.is_on() || !pending.is_plain_get()) return;
  walk_policy_.on_answer(pending.as_get(), reply, context_.now - pending.sent);
  if (!pending.is_walking()) return;
  ++context_.stats.walks;
  walk_policy_.on_walk_returned(pending.range);
}

// No primary keeps a walk for the next generation, and no hop sends one again.
void Origin::review_walks(const ViewNews& news) {
  const View& view = *context_.view;
  const NodeGroups& groups = view.layout().node_groups();
  for (const auto& [number, sent] : walks_out_) {
    Pending* pending = find_walk(number);
    if (pending == nullptr) continue;
    const uint32_t group = groups.group_of(pending->range);
    const uint32_t plane = groups.position_of(pending->first_hop).plane;
    bool is_lost = view.range(pending->range).generation != pending->generation;
    for (uint32_t seat = 0; seat < groups.seats_in(group) && !is_lost; ++seat) {
      is_lost = std::ranges::count(news.down, groups.rank_at({group, seat, plane})) > 0;
    }
    if (is_lost) on_walk_stopped(number, *pending, /*is_impassable=*/false);
  }
}

Time Origin::give_up_late_walks() {
  for (; !walks_out_.empty(); walks_out_.pop_front()) {
    const auto [number, sent] = walks_out_.front();
    Pending* pending = find_walk(number);
    if (pending == nullptr) continue;
    const Time late_at = sent + std::min(walk_policy_.patience(), context_.backstop());
    if (context_.now < late_at) return late_at;
    context_.count("walk_given_up");
    on_walk_stopped(number, *pending, /*is_impassable=*/true);
  }
  return kNever;
}

}  // namespace holdfast::core
