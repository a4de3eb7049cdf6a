#include "protocol/membership/council/council_client.h"

#include "protocol/flow/timing.h"
#include "protocol/membership/council/council.h"
#include "protocol/membership/council/requests.h"

namespace holdfast::core {
namespace {

constexpr Duration kLazyRetry = milliseconds(800);
constexpr uint32_t kOtherHopsTried = 4;
constexpr uint8_t kMaxHopsToCouncil = 24;
constexpr size_t kMaxSeatsRelayedTo = 32;

// How likely `rank` is to have failed with one of the accused. Seats and hops are chosen by this,
// so a petition about a lost domain never waits for a timeout inside that domain.
enum class Risk : uint8_t { kNone, kSameDomain, kSameNode, kAccused, kSuspended };

Risk risk_of(Rank rank, const Requests& requests, const View& view) {
  if (!view.is_up(rank)) return Risk::kSuspended;
  const Layout& layout = view.layout();
  Risk risk = Risk::kNone;
  // Only the petitioner's own way into the suspect's domain is in doubt, but any other will do.
  for (const Complaint& complaint : requests.complaints) {
    if (layout.domain_of(complaint.suspect.rank) == layout.domain_of(rank))
      risk = Risk::kSameDomain;
  }
  for (const Accusation& accusation : requests.accusations) {
    const Rank suspect = accusation.suspect.rank;
    if (suspect == rank) return Risk::kAccused;
    if (layout.node_of(suspect) == layout.node_of(rank)) risk = Risk::kSameNode;
    if (layout.domain_of(suspect) == layout.domain_of(rank)) {
      risk = std::max(risk, Risk::kSameDomain);
    }
  }
  return risk;
}

}  // namespace

void CouncilClient::request(Requests&& requests) {
  const View& view = *context_.view;
  prune(requests, view);
  if (is_empty(requests)) return;
  if (is_empty(own_) || !is_urgent(own_, view)) attempts_ = 0;
  merge(own_, std::move(requests), view.layout());
  prune(own_, view);
  send_at_ = context_.now;
  // What is new goes to the likeliest seat first, unless that one has already failed to act.
  if (attempts_ == 1) attempts_ = 0;
}

void CouncilClient::accuse(Member suspect, bool dead, bool whole_node) {
  request({.accusations = {{suspect, dead, context_.self, context_.view->epoch(), whole_node}}});
}

void CouncilClient::complain(Member suspect, PathFault fault) {
  const View& view = *context_.view;
  const auto is_vital = [&](Member end) {
    return !slows_whole_node(fault) && context_.is_vital(view.layout().node_of(end.rank));
  };
  const Requests complaint{.complaints = {{suspect, fault, context_.self, view.epoch(),
                                           is_vital(suspect), is_vital(context_.self)}}};
  request(Requests(complaint));
  if (!slows_whole_node(fault)) return;
  // The first seats may be on slow nodes too, which the others pass over only once they know.
  for (const Member seat : view.council()) {
    if (view.is_up(seat)) on_petition({seat.rank, 0, view.epoch(), complaint});
  }
}

void CouncilClient::withdraw(Member suspect, PathFault fault) {
  std::erase_if(own_.complaints, [&](const Complaint& each) {
    return each.suspect == suspect && each.fault == fault;
  });
}

void CouncilClient::withdraw(Member suspect) {
  std::erase_if(own_.accusations, [&](const Accusation& each) { return each.suspect == suspect; });
}

void CouncilClient::withdraw(const Join& join) { std::erase(own_.joins, join); }

void CouncilClient::withdraw(const Drain& drain) {
  std::erase_if(own_.drains, [&](const Drain& each) { return each.members == drain.members; });
}

void CouncilClient::on_petition(Petition&& petition) {
  const View& view = *context_.view;
  if (petition.seat.value >= view.layout().size()) return;
  if (!relayed_.contains(petition.seat) && relayed_.size() == kMaxSeatsRelayedTo) return;
  Requests valid;
  merge(valid, std::move(petition.requests), view.layout());
  if (petition.seat == context_.self.rank)
    return council_.on_requests(std::move(valid), petition.epoch);

  Waiting& waiting = relayed_[petition.seat];
  const Duration wait = is_urgent(valid, view) ? Duration::zero() : kLazyRelayWait;
  waiting.due = std::min(waiting.due, context_.now + wait);
  waiting.petition.seat = petition.seat;
  waiting.petition.hops = std::max(waiting.petition.hops, petition.hops);
  waiting.petition.epoch = std::max(waiting.petition.epoch, petition.epoch);
  merge(waiting.petition.requests, std::move(valid), view.layout());
}

void CouncilClient::on_link_lost(Rank peer) {
  if (attempts_ > 0 && attempts_ <= kOtherHopsTried && peer == hop_) send_at_ = context_.now;
}

void CouncilClient::on_view(bool some_went_down) {
  const View& view = *context_.view;
  std::erase_if(relayed_, [&](const auto& entry) {
    return entry.second.petition.epoch.era != view.epoch().era;
  });
  prune(own_, view);
  if (is_empty(own_)) return;
  const bool seated = std::ranges::count(view.council(), seat_, &Member::rank) > 0;
  // Any of them may have been a hop on the petition's way.
  const bool may_be_lost = some_went_down && attempts_ > 1 && is_urgent(own_, view);
  if (!seated || !view.is_up(seat_) || !view.is_up(hop_) || may_be_lost) {
    attempts_ = 0;
    send_at_ = context_.now;
  }
}

Time CouncilClient::tick() {
  const Time now = context_.now;
  if (is_empty(own_)) send_at_ = kNever;
  if (now >= send_at_) send_own();
  Time next = send_at_;
  for (auto entry = relayed_.begin(); entry != relayed_.end();) {
    if (now >= entry->second.due) {
      forward(std::move(entry->second.petition), 0);
      entry = relayed_.erase(entry);
    } else {
      next = std::min(next, entry++->second.due);
    }
  }
  return next;
}

void CouncilClient::send_own() {
  const View& view = *context_.view;
  const uint32_t attempt = attempts_++;
  if (attempt > 0) context_.count("petition_repeated");
  const Duration slack = context_.slack();
  send_at_ =
      context_.now + view_spacing(own_, view) +
      (is_urgent(own_, view) ? repeat_after(attempt, slack) : kLazyRetry + slack_for(4, slack));
  seat_ = seat_for(attempt);
  hop_ = seat_;
  if (seat_ == context_.self.rank) return council_.on_requests(Requests(own_), view.epoch());
  // Seats and routes must not rotate in step, or some pairs of them would never be tried.
  const uint32_t choice = attempt < 2 ? attempt : context_.random() % (2 * kOtherHopsTried);
  hop_ = router_.next_hop(seat_, choice);
  forward({seat_, 0, view.epoch(), own_}, choice);
}

Rank CouncilClient::seat_for(uint32_t attempt) const {
  const View& view = *context_.view;
  std::vector<std::pair<Risk, Rank>> seats;
  for (const Member seat : view.council()) {
    const Risk risk = view.is_current(seat) ? risk_of(seat.rank, own_, view) : Risk::kSuspended;
    seats.emplace_back(risk, seat.rank);
  }
  std::ranges::stable_sort(seats, {}, [](const auto& seat) { return seat.first; });
  return seats[attempt % seats.size()].second;
}

void CouncilClient::forward(Petition&& petition, uint32_t choice) {
  const View& view = *context_.view;
  Rank hop = petition.seat;
  if (petition.hops++ < kMaxHopsToCouncil) {
    for (uint32_t tried = 0; tried < kOtherHopsTried; ++tried) {
      const Rank candidate = router_.next_hop(petition.seat, choice + tried);
      if (candidate == petition.seat ||
          risk_of(candidate, petition.requests, view) == Risk::kNone) {
        hop = candidate;
        break;
      }
    }
  }
  context_.send(hop, std::move(petition));
}

}  // namespace holdfast::core
