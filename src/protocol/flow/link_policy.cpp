#include "protocol/flow/link_policy.h"

#include <algorithm>

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstBackoff = 10ms;
constexpr int kMostDoublings = 5;
constexpr Duration kLongestBackoff = kFirstBackoff * (1 << kMostDoublings);
// Beyond the budget, a link is closed once it has been unused for this long.
constexpr Duration kIdleAfter = 2s;
// The other end keeps a connection for longer than this, even across a cut.
constexpr Duration kSurelyShared = 1s;
constexpr Duration kRecentBreak = 3s;
constexpr size_t kLowestCeiling = 8;
constexpr Duration kSqueezeInterval = 50ms;
constexpr Duration kSqueezeLength = 10s;
constexpr Duration kUrgentShedInterval = 5ms;
// Changing the slack costs a system call for each connection, so it moves in steps.
constexpr Duration kSlackStep = 125ms;
constexpr Duration kMostSlack = 4 * kSlackStep;

}  // namespace

LinkPolicy::LinkPolicy(Member self, size_t budget, Transport& transport, OnLoss on_loss)
    : self_(self), budget_(budget), transport_(transport), on_loss_(std::move(on_loss)) {}

// Peers see the connections close, so that too has an order.
LinkPolicy::~LinkPolicy() {
  for (const LinkId id : sorted_ids()) links_.erase(id);
}

LinkPolicy::Link& LinkPolicy::link_for(LinkId id) {
  const auto [entry, is_new] = links_.try_emplace(id);
  if (!is_new) return entry->second;
  entry->second.timer = timers_.end();
  if (links_.size() > ceiling_) {
    shed_at_ = now_;
  } else if (links_.size() > budget_ && shed_at_ == kNever) {
    shed_at_ = now_ + kIdleAfter;
  }
  return entry->second;
}

std::vector<LinkId> LinkPolicy::sorted_ids() const {
  std::vector<LinkId> ids;
  ids.reserve(links_.size());
  for (const auto& [id, link] : links_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

void LinkPolicy::report(LinkId id, LinkLoss loss) {
  if (loss != LinkLoss::kRefused) last_break_ = now_;
  on_loss_(id.peer, loss);
}

Time LinkPolicy::next_due() const {
  return std::min({timers_.empty() ? kNever : timers_.begin()->first, shed_at_, relax_at_});
}

void LinkPolicy::set_timer(LinkId id, Link& link, Time when) {
  if (link.timer != timers_.end()) timers_.erase(link.timer);
  link.timer = when == kNever ? timers_.end() : timers_.emplace(when, id);
}

void LinkPolicy::run_timers() {
  while (next_due() <= now_) {
    if (relax_at_ <= now_) {
      relax_at_ = kNever;
      ceiling_ = ceiling_for(transport_.sockets_allowed());
    } else if (shed_at_ <= now_) {
      shed();
    } else {
      const LinkId id = timers_.begin()->second;
      on_timer(id, links_.at(id));
    }
  }
}

void LinkPolicy::on_timer(LinkId id, Link& link) {
  set_timer(id, link, kNever);
  if (std::exchange(link.overflowed, false)) {
    report(id, id.lane == Lane::kSmall ? LinkLoss::kSmallQueueFull : LinkLoss::kBroken);
  }
  if (link.current) return;
  if (link.waiting && now_ >= link.waiting->expires()) {
    // Otherwise a rank that was cut off would make, on its return, every dial that it ever wanted.
    count("dial_expired");
    link.waiting.reset();
    set_timer(id, link, now_);
    report(id, LinkLoss::kBroken);
  } else if (now_ < link.next_dial) {
    set_timer(id, link, link.next_dial);
  } else if (link.waiting) {
    dial(id, link);
  } else if (link.dials > 0 && now_ < link.next_dial + kLongestBackoff) {
    // The backoff must outlast a pause in sending.
    set_timer(id, link, link.next_dial + kLongestBackoff);
  } else {
    set_timer(id, link, kNever);
    links_.erase(id);
  }
}

LinkState LinkPolicy::state_of(Member peer) const {
  const auto found = links_.find({peer, Lane::kSmall});
  if (found == links_.end()) return LinkState::kNone;
  const Link& link = found->second;
  if (link.is_open() && !link.current->is_leaving()) return LinkState::kOpen;
  return link.current || link.dials > 0 ? LinkState::kDialing : LinkState::kNone;
}

Time LinkPolicy::last_heard(Member peer) const {
  Time last = Time::min();
  for (const Lane lane : {Lane::kSmall, Lane::kBulk}) {
    const auto found = links_.find({peer, lane});
    if (found == links_.end() || !found->second.is_open()) continue;
    last = std::max(last, found->second.current->last_heard());
  }
  return last;
}

SentByPeer LinkPolicy::take_sent_packets() {
  SentByPeer sent;
  for (const auto& [id, link] : links_) {
    if (id.lane == Lane::kSmall && link.is_open() && link.current->last_moved() >= counted_at_) {
      sent[id.peer] = link.current->take_sent_packets();
    }
  }
  counted_at_ = now_;
  return sent;
}

size_t LinkPolicy::queue_limit(Lane lane) const {
  if (lane == Lane::kBulk) return kBulkQueueBytes;
  return transport_.is_short_of_memory() ? kCriticalQueueBytes : kSmallQueueBytes;
}

void LinkPolicy::send(Member to, const Address& address, Envelope&& envelope) {
  const LinkId id{to, lane_of(envelope.message)};
  Link& link = link_for(id);
  // A peer that keeps its own connection has probably dropped ours.
  if (link.spare && link.is_open() && !link.current->is_leaving()) leave_if_silent(link, now_);
  if (link.is_open() && !link.current->is_leaving()) {
    const bool has_room = link.current->queued_bytes() < queue_limit(id.lane);
    if (!has_room || !link.current->push(std::move(envelope))) overflow(id, link);
    return;
  }
  const bool is_first = !link.waiting;
  if (is_first) link.waiting = std::make_unique<SendQueue>(address);
  if (link.waiting->bytes() >= queue_limit(id.lane)) return overflow(id, link);
  link.waiting->push(std::move(envelope), now_);
  // A link that waits to dial already keeps its place in the line.
  if (link.current || !is_first) return;
  if (now_ >= link.next_dial) {
    dial(id, link);
  } else if (!link.overflowed) {
    count("dial_backed_off");
    set_timer(id, link, link.next_dial);
  }
}

void LinkPolicy::expedite(Member peer) {
  const auto found = links_.find({peer, Lane::kSmall});
  if (found == links_.end()) return;
  Link& link = found->second;
  if (link.current || !link.waiting || link.dials > 0) return;
  link.is_free = true;
  if (now_ >= link.next_dial) dial(found->first, link);
}

void LinkPolicy::set_slack(Duration slack) {
  slack = std::min(slack / kSlackStep * kSlackStep, kMostSlack);
  if (slack >= slack_) slack_needed_at_ = now_;
  if (slack == slack_ || (slack < slack_ && now_ < slack_needed_at_ + kStallLimit)) return;
  slack_ = slack;
  for (const auto& [id, link] : links_) {
    if (link.is_open()) link.current->allow_for(slack_);
  }
}

void LinkPolicy::overflow(LinkId id, Link& link) {
  count("link_queue_full");
  link.overflowed = true;
  // Whoever hears of a loss may send again at once. The queue must get its turn to drain before
  // that is reported too, or the two would go round for ever within one step.
  set_timer(id, link, last_break_ == now_ ? now_ + kFirstBackoff : now_);
}

void LinkPolicy::drain(LinkId id, Link& link) {
  if (slack_ > Duration{}) link.current->allow_for(slack_);
  if (!link.waiting || link.current->is_leaving()) return;
  for (const auto queue = std::move(link.waiting); !queue->empty();) {
    std::optional<Envelope> envelope = queue->pop(now_);
    if (!envelope) {
      count("message_expired_in_queue");
    } else if (!link.current->push(std::move(*envelope))) {
      overflow(id, link);
    }
  }
}

void LinkPolicy::dial(LinkId id, Link& link) {
  // The gap to the allowance is kept for those that dial us, or full ranks could never meet.
  if (links_.size() > ceiling_ && transport_.sockets_open() >= ceiling_ + ceiling_ / 8) {
    count("dial_waited_for_socket");
    needs_socket_ = true;
    link.next_dial = now_ + kUrgentShedInterval;
    return set_timer(id, link, link.next_dial);
  }
  if (!std::exchange(link.is_free, false) && now_ < dials_.next_at()) {
    count("dial_waited_for_budget");
    return set_timer(id, link, dials_.next_at() + link.handicap());
  }
  dials_.on_dial(now_);
  link.next_dial = now_ + kFirstBackoff * (1 << link.dials);
  if (link.dials < kMostDoublings) ++link.dials;
  link.stage = Stage::kDialing;
  link.current = transport_.dial(id, link.waiting->address());
  if (slack_ > Duration{}) link.current->allow_for(slack_);
}

void LinkPolicy::on_opened(LinkId id) {
  Link& link = links_.at(id);
  link.stage = Stage::kDialed;
  drain(id, link);
  on_dial_answered();
}

void LinkPolicy::on_dial_answered() {
  if (!dials_.on_answered()) return;
  for (const auto& [when, id] : Timers(timers_)) {
    if (Link& link = links_.at(id); !link.current) set_timer(id, link, now_ + link.handicap());
  }
}

void LinkPolicy::use_accepted(LinkId id, Link& link, StreamPtr stream) {
  link.current = std::move(stream);
  link.stage = Stage::kAccepted;
  drain(id, link);
}

void LinkPolicy::on_accepted(LinkId id, StreamPtr stream) {
  Link& link = link_for(id);
  bool lost = false;
  if (!link.is_open()) {
    // A dial of our own has carried nothing yet, and the peer cannot have taken it up.
    if (link.current) count("dial_overtaken");
    use_accepted(id, link, std::move(stream));
  } else if (link.stage == Stage::kAccepted) {
    // A peer dials again only when it is done with its last connection.
    count("peer_dialed_again");
    lost = !link.current->has_parted();
    use_accepted(id, link, std::move(stream));
  } else {
    // If both ends dialed at once, the lower rank's connection stays. But the peer may also have
    // dialed because it has dropped ours.
    count("dials_crossed");
    lost = link.spare && !link.spare->has_parted();
    link.spare = std::move(stream);
    if (id.peer < self_) link.current->say_goodbye();
    renew(id, link, now_);
  }
  if (lost) report(id, LinkLoss::kBroken);
}

void LinkPolicy::on_ended(LinkId id, const Stream& stream, Ending ending) {
  Link& link = links_.at(id);
  if (&stream == link.spare.get()) {
    link.spare.reset();
  } else {
    const bool opened = link.is_open();
    link.current.reset();
    if (!opened) link.waiting.reset();
    if (ending == Ending::kRefused) {
      count("dial_refused");
      on_dial_answered();
    } else if (!opened) {
      count("dial_unanswered");
      dials_.on_unanswered();
    }
    // A dying process closes its listener last, which resets the dials that wait there. The next
    // one is refused, which gets the rank suspended without a timeout.
    const bool first_dial_broke = ending == Ending::kBroken && link.dials == 1;
    if (opened) link.dials = 0;
    if (opened || first_dial_broke) link.next_dial = now_;
    if (link.spare) {
      count("spare_took_over");
      use_accepted(id, link, std::move(link.spare));
    } else {
      if (link.waiting) count("redial_for_waiting_messages");
      set_timer(id, link, link.next_dial);
    }
  }
  if (ending == Ending::kOrderly) return;
  report(id, ending == Ending::kRefused ? LinkLoss::kRefused : LinkLoss::kBroken);
}

void LinkPolicy::on_view(const std::vector<Rank>& suspended, MemberOf member_of) {
  close_replaced(member_of);
  const auto before = std::exchange(suspended_, {});
  for (const Rank rank : suspended) suspended_.emplace_back(rank, now_);
  for (const auto& [rank, since] : before) {
    if (const auto still = std::ranges::lower_bound(suspended, rank);
        still != suspended.end() && *still == rank) {
      suspended_[still - suspended.begin()].second = since;
      continue;
    }
    if (rank != self_.rank) {
      for (const Lane lane : {Lane::kSmall, Lane::kBulk}) {
        const auto found = links_.find({member_of(rank), lane});
        if (found != links_.end()) renew(found->first, found->second, since);
      }
    } else if (now_ < last_break_ + kRecentBreak) {
      // We were cut off. A rank that was merely slow must not add a redial of every link to its
      // load.
      count("all_links_renewed");
      for (const LinkId id : sorted_ids()) renew(id, links_.at(id), since);
    }
  }
}

// A process that loses power closes nothing, and nothing is sent to it once it has been replaced,
// so TCP would never find out.
void LinkPolicy::close_replaced(MemberOf member_of) {
  std::vector<LinkId> replaced;
  for (const auto& [id, link] : links_) {
    if (link.is_open() && id.peer.incarnation < member_of(id.peer.rank).incarnation) {
      replaced.push_back(id);
    }
  }
  std::ranges::sort(replaced);
  for (const LinkId id : replaced) {
    count("replaced_link_closed");
    const Link& link = links_.at(id);
    link.current->say_goodbye();
    if (link.spare) link.spare->say_goodbye();
  }
}

// A connection that the other end has dropped during a cut would swallow the next message.
// One that has been heard on since `doubted_at` has outlived the cut.
void LinkPolicy::renew(LinkId id, Link& link, Time doubted_at) {
  link.dials = 0;
  link.next_dial = now_;
  if (!link.is_open()) {
    if (link.current) count("dial_renewed");
    link.current.reset();
    set_timer(id, link, now_);
  } else if (link.current->is_retransmitting()) {
    count("stalled_link_given_up");
    link.current->give_up();
  } else {
    leave_if_silent(link, doubted_at);
  }
}

void LinkPolicy::leave_if_silent(Link& link, Time doubted_at) {
  const Time heard = link.current->last_heard();
  if (heard > doubted_at || now_ - heard <= kSurelyShared) return;
  count("silent_link_renewed");
  link.current->say_goodbye();
}

// The application has taken more descriptors than we left it. Make do with fewer for a while.
void LinkPolicy::on_out_of_sockets() {
  if (now_ < last_squeeze_ + kSqueezeInterval) return;
  last_squeeze_ = shed_at_ = now_;
  relax_at_ = now_ + kSqueezeLength;
  ceiling_ = std::max(std::min(ceiling_, ceiling_for(transport_.sockets_open())), kLowestCeiling);
}

// Closes the links that were used longest ago: idle ones down to the budget, and any that has
// nothing under way to get below the ceiling. Bulk links go first, and make no small one close
// for the budget: a burst of blocks may open thousands, and a failover needs the small ones.
void LinkPolicy::shed() {
  shed_at_ = kNever;
  if (links_.size() <= std::min(budget_, ceiling_)) return;
  std::vector<std::pair<Time, LinkId>> quiet;
  size_t staying = 0;
  size_t small = 0;
  for (const auto& [id, link] : links_) {
    if (link.current ? link.current->is_leaving() : !link.waiting) continue;
    ++staying;
    small += static_cast<size_t>(id.lane == Lane::kSmall);
    if (link.is_open() && link.current->is_quiet()) {
      quiet.emplace_back(link.current->last_moved(), id);
    }
  }
  std::ranges::sort(quiet, {}, [](const auto& each) {
    return std::pair(each.second.lane == Lane::kSmall, each);
  });
  // Goodbyes to silent peers hold their sockets for seconds, so a dial that waits has one more
  // link closed for it even if few enough are staying.
  const size_t needed = std::exchange(needs_socket_, false) && staying > 0 ? 1 : 0;
  const size_t target = staying > ceiling_ ? ceiling_ - ceiling_ / 16 : staying - needed;
  for (const auto& [last_moved, id] : quiet) {
    const bool idle = now_ - last_moved >= kIdleAfter;
    const bool is_small = id.lane == Lane::kSmall;
    if (staying <= target && !(idle && (is_small ? small : staying) > budget_)) continue;
    small -= static_cast<size_t>(is_small);
    count(idle ? "idle_link_closed" : "busy_link_closed");
    links_.at(id).current->say_goodbye();
    --staying;
  }
  shed_at_ = now_ + (links_.size() > ceiling_ ? kUrgentShedInterval : kIdleAfter);
}

bool LinkPolicy::wind_down() {
  bool done = true;
  for (const LinkId id : sorted_ids()) {
    const Link& link = links_.at(id);
    if (link.is_open()) link.current->say_goodbye();
    if (link.current) done = false;
  }
  return done;
}

}  // namespace holdfast::core
