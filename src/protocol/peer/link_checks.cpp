#include "protocol/peer/link_checks.h"

#include "protocol/membership/detector/rate_trial.h"
#include "wire/encoder.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostLinkChecks = 8;
constexpr size_t kHopsProbed = 3;
constexpr uint32_t kRanksSearchedForHops = 1024;
constexpr size_t kHopsLookedUp = 32;  // Each may cost a system call.
constexpr int kRoundTripsForLink = 8;
constexpr Duration kDetourCheckPeriod = seconds(2);
constexpr Duration kLongestCheckPause = seconds(8);
// A link that passes probes may still fail under load, so each relapse keeps it unused for longer.
constexpr Duration kShortestDetour = seconds(8);
constexpr Duration kLongestDetour = seconds(128);
constexpr Duration kForgetLinksPeriod = seconds(60);

// A sink for the encoder.
struct RefusalFinder {
  bool found = false;

  static void varint(uint64_t /*number*/) {}
  static void raw(std::string_view /*bytes*/) {}
  void payload(const Value& value) { found = found || value.is_refused(); }
};

}  // namespace

void LinkChecks::route(Forwarded&& forwarded) const {
  const Rank to = forwarded.to.rank;
  context_.send(context_.is_linked(to) ? to : router_.next_hop(to), std::move(forwarded));
}

void LinkChecks::pass_on(Member sender, Forwarded&& forwarded) const {
  if (std::holds_alternative<DialBack>(forwarded.message)) return route(std::move(forwarded));
  if (sender != forwarded.from) return;
  RefusalFinder refusals;
  put(refusals, forwarded);
  if (refusals.found) return context_.count("forwarded_without_memory");
  const Member to = forwarded.to;
  context_.send(to, std::move(forwarded));
}

bool LinkChecks::can_be_hop(Rank rank, Member peer) const {
  const Layout& layout = context_.layout();
  const NodeId node = layout.node_of(rank);
  return context_.view->is_up(rank) && node != layout.node_of(peer.rank) &&
         node != layout.node_of(context_.self.rank);
}

Members LinkChecks::any_hops_to(Member peer) const {
  const uint32_t size = context_.layout().size();
  const uint32_t first = context_.random() % size;
  Members hops;
  for (uint32_t step = 0; step < std::min(size, kRanksSearchedForHops); ++step) {
    const Rank rank{(first + step) % size};
    if (can_be_hop(rank, peer)) hops.push_back(context_.view->member(rank));
  }
  return hops;
}

// One fault often spoils many links, and spares those within a domain.
Members LinkChecks::likely_hops_to(Member peer) const {
  Members hops;
  for (const auto& [other, link] : detours_.links) {
    if (link.hop && can_be_hop(link.hop->rank, peer)) hops.push_back(*link.hop);
  }
  if (!hops.empty()) return hops;
  const Layout& layout = context_.layout();
  std::ranges::copy_if(any_hops_to(peer), std::back_inserter(hops), [&](Member hop) {
    const DomainId domain = layout.domain_of(hop.rank);
    return domain == layout.domain_of(peer.rank) || domain == layout.domain_of(context_.self.rank);
  });
  return hops;
}

// The followers of both ends. In a large job they may be the only ranks with an open link for large
// values to an end that can make no new ones.
Members LinkChecks::fellow_holders(Member peer) const {
  const View& view = *context_.view;
  Members hops;
  for (const Member end : {peer, context_.self}) {
    const std::vector<RangeId> ranges = view.ranges_of(end);
    const auto led =
        std::ranges::find(ranges, end, [&](RangeId range) { return view.primary(range); });
    if (led == ranges.end()) continue;
    std::ranges::copy_if(view.range(*led).holders, std::back_inserter(hops),
                         [&](Member each) { return can_be_hop(each.rank, peer); });
  }
  return hops;
}

// The view may be old, and call most of the dead up. So the first is the one that was heard last,
// and if no contact has lately been heard, any rank will do.
Members LinkChecks::hops_to(Member peer) const {
  const uint32_t failures = detours_.links.at(peer).failed_checks;
  const auto heard = [&](Member hop) { return context_.host.last_heard(hop); };
  const auto is_silent = [&](Member hop) { return heard(hop) < context_.now - kHoldUp; };
  Members hops;
  for (const Rank rank : router_.neighbours()) {
    if (can_be_hop(rank, peer)) hops.push_back(context_.view->member(rank));
  }
  if (std::ranges::all_of(hops, is_silent)) {
    hops = any_hops_to(peer);
  } else if (failures % 4 == 1) {
    if (Members likely = likely_hops_to(peer); !likely.empty()) hops = std::move(likely);
  }
  if (hops.empty()) return hops;
  std::ranges::shuffle(hops, context_.random);
  // Every other try is left to chance, or a quick hop that drops large packets would always win.
  if (failures % 2 == 1) {
    hops.resize(std::min(hops.size(), kHopsLookedUp));
    const auto may_run = [&](Member hop) { return !context_.has_exited(hop); };
    const auto found = std::ranges::find_if(hops, may_run);
    return found == hops.end() ? Members{} : Members{*found};
  }
  std::swap(hops.front(), *std::ranges::max_element(hops, {}, heard));
  std::stable_partition(hops.begin(), hops.end(),
                        [&](Member hop) { return context_.is_linked(hop.rank); });
  hops.resize(std::min(hops.size(), kHopsProbed));
  return hops;
}

void LinkChecks::probe(Member peer, Member hop, size_t bytes) const {
  LinkProbe probe{stamp_of(context_.now), false, bytes > 0 ? probe_padding(bytes) : Value{}};
  if (!probe.padding.is_refused()) context_.send_by(hop, peer, std::move(probe));
}

// A queue loses many links at once, and would fail their checks too. So does the cut of a whole
// domain, whose ranks must not all send their large probes in the moment that it heals.
bool LinkChecks::may_begin() const {
  const size_t most = context_.congestion.is_heavy(context_.now) ? 1 : kMostLinkChecks;
  return checks_.size() < most && context_.background_turn_at(cut_off_at_) <= context_.now;
}

void LinkChecks::begin(Member peer) {
  const auto found = detours_.links.find(peer);
  if (found == detours_.links.end()) return;
  Detours::Link& link = found->second;
  link.is_wanted = false;
  link.check_at = context_.now + kSetbackPause;
  if (checks_.contains(peer) || !may_begin()) return;
  context_.count("link_checked");
  Check& check = checks_[peer] = {.began = context_.now};
  if (link.hop) {
    check.hop = *link.hop;
    check.tries_link = context_.now >= link.try_direct_at;
    return check.tries_link ? try_link(peer, check, {}) : try_hop(peer, check);
  }
  check.due = context_.now + kTimeForLink + slack_for(kRoundTripsForLink, context_.slack());
  const bool tries_fellows = link.failed_checks % 4 == 2 && !context_.can_link_all_ranks();
  const Members fellows = tries_fellows ? fellow_holders(peer) : Members{};
  // A small probe would pass them all.
  for (const Member hop : fellows) probe(peer, hop, kFullProbeBytes);
  for (const Member hop : fellows.empty() ? hops_to(peer) : Members{}) probe(peer, hop, 0);
  if (link.had_no_way && context_.view->is_up(peer)) {
    route({context_.self, peer, context_.view->epoch(), DialBack{stamp_of(context_.now)}});
  }
}

void LinkChecks::try_link(Member peer, Check& check, Duration round_trip) {
  check.step = Step::kTriesLink;
  check.due =
      context_.now + kTimeForLink + kRoundTripsForLink * std::max(round_trip, context_.slack());
  probe(peer, peer, kFullProbeBytes);
}

void LinkChecks::try_hop(Member peer, Check& check) {
  check.step = Step::kTriesHop;
  check.due = context_.now + 2 * context_.backstop();
  probe(peer, check.hop, kFullProbeBytes);
}

void LinkChecks::on(Member from, Member hop, LinkProbe&& probe) {
  if (probe.padding.is_refused()) return;
  if (!std::exchange(probe.is_answer, true)) return context_.send_by(hop, from, std::move(probe));
  if (probe.is_lap) {
    if (race_) race_->on_answer(from, hop, probe);
    return;
  }
  const auto found = checks_.find(from);
  const Time sent = time_of(probe.stamp);
  if (found == checks_.end() || sent < found->second.began) return;
  Check& check = found->second;
  if (hop == from && probe.padding.size() < kFullProbeBytes) {
    // The peer has dialed, which says nothing of large packets.
    if (probe.padding.size() > 0) this->probe(from, from, kFullProbeBytes);
  } else if (hop == from) {
    on_link_passed(from);
  } else if (check.step == Step::kSeeksHop) {
    check.hop = hop;
    try_link(from, check, context_.now - sent);
  } else if (check.step == Step::kTriesHop && probe.padding.size() > 0) {
    // Where the hop was slow, a queue at either end may be all that holds up the other answer.
    check.step = Step::kHopPassed;
    check.due = context_.now + 2 * (context_.now - sent);
  }
}

// Only the end whose bytes are stuck sees a link fail. The other may just wait for them.
void LinkChecks::on(Member from, Member hop, const DetourTaken& taken) {
  if (!context_.view->is_current(from)) return;
  if (taken.won_race) {
    take_winner(from, hop);
  } else if (!detours_.note(from, context_.now).hop) {
    take_hop_to_node(from, hop);
  }
}

// An answer for each lane opens it.
void LinkChecks::on(Member from, const DialBack& ask) const {
  context_.count("dialed_back");
  context_.send_directly(from, LinkProbe{ask.stamp, true, {}});
  context_.send_directly(from, LinkProbe{ask.stamp, true, Value::copy_of("0")});
}

void LinkChecks::set_hop(Member peer, std::optional<Member> hop) {
  Detours::Link& link = detours_.note(peer, context_.now);
  if (!hop) link.won_race = false;
  if (std::exchange(link.hop, hop) != hop) rerouted_.push_back(peer);
}

void LinkChecks::on_link_passed(Member peer) {
  Detours::Link& link = detours_.links.at(peer);
  if (!link.hop || !link.won_race) return clear(peer);
  checks_.erase(peer);
  link.check_at = context_.now + kDetourCheckPeriod;
  link.try_direct_at = context_.now + kShortestDetour;  // Until then, checks are of the hop.
  if (may_race()) race_.emplace(context_, peer, peer, Members{*link.hop});
}

void LinkChecks::clear(Member peer) {
  checks_.erase(peer);
  set_hop(peer, std::nullopt);
  Detours::Link& link = detours_.links.at(peer);
  link.losses = link.failed_checks = 0;
  link.carries_rounds = false;
  link.check_at = context_.now + kDetourCheckPeriod;
}

void LinkChecks::take_winner(Member peer, Member hop) {
  if (!context_.view->is_up(hop)) return;
  checks_.erase(peer);
  take_hop(peer, hop);
  detours_.links.at(peer).won_race = true;
}

// A peer that is not heard at all is for the detector, or for a check. Congestion makes every
// way late, and a race would add to it.
void LinkChecks::race_if_late() {
  const std::optional<Member> late = std::exchange(detours_.late, std::nullopt);
  if (!late || !may_race() || !context_.view->is_up(context_.self)) return;
  if (context_.congestion.is_heavy(context_.now)) return;
  const Member peer = *late;
  if (!context_.view->is_up(peer) || context_.path_to(peer.rank) == 0 ||
      context_.last_heard(peer) < context_.now - kPromisedBound) {
    return;
  }
  const Member way = detours_.note(peer, context_.now).hop.value_or(peer);
  race_.emplace(context_, peer, way, hops_to(peer));
}

Time LinkChecks::advance_race() {
  if (!race_) return kNever;
  const WayRace::Result result = race_->result();
  if (result == WayRace::Result::kOpen) return race_->due();
  const WayRace race = *race_;
  race_.reset();
  race_at_ = context_.now + kDetourCheckPeriod;
  if (context_.view->is_gone(race.peer())) return kNever;
  if (result == WayRace::Result::kRivalWon) {
    context_.count("way_outrun");
    take_winner(race.peer(), race.rival());
    context_.send_by(race.rival(), race.peer(), DetourTaken{.won_race = true});
    race_at_ = context_.now;  // One fault often spoils many links.
  } else if (result == WayRace::Result::kWayIsGood && race.way() == race.peer()) {
    clear(race.peer());
  }
  return kNever;
}

void LinkChecks::take_hop(Member peer, Member hop) {
  if (!context_.view->is_up(hop)) return;
  context_.count("detour_taken");
  set_hop(peer, hop);
  Detours::Link& link = detours_.links.at(peer);
  link.failed_checks = 0;
  link.check_at = context_.now + kDetourCheckPeriod;
  link.try_direct_at = context_.now + doubled(kShortestDetour, link.bad_verdicts++, kLongestDetour);
}

// A fault is mostly one between nodes, and calls would pay for finding it once for each rank. The
// other links are checked at their first use.
void LinkChecks::take_hop_to_node(Member peer, Member hop) {
  const View& view = *context_.view;
  if (!view.is_up(hop)) return;
  take_hop(peer, hop);
  for (const Rank rank : view.layout().ranks_of(view.layout().node_of(peer.rank))) {
    const Member mate = view.member(rank);
    if (mate == context_.self || !view.is_up(rank) || detours_.leads_to(mate) ||
        context_.host.last_heard(mate) >= context_.now - kHoldUp) {
      continue;
    }
    set_hop(mate, hop);
  }
}

// Returns whether the check is over.
bool LinkChecks::advance(Member peer, Check& check) {
  if (check.step == Step::kTriesLink) {
    try_hop(peer, check);
    return false;
  }
  Detours::Link& link = detours_.note(peer, context_.now);
  if (check.step != Step::kHopPassed) {
    link.check_at = context_.now + doubled(kSetbackPause, link.failed_checks++, kLongestCheckPause);
    link.had_no_way = true;
    const auto has_no_way = [](const auto& each) { return each.second.failed_checks > 0; };
    if (std::cmp_greater(std::ranges::count_if(detours_.links, has_no_way), kMostLinkChecks)) {
      cut_off_at_ = context_.now;
    }
    if (link.hop == check.hop) {
      detours_.doubt(peer, context_.now);
      set_hop(peer, std::nullopt);
    }
  } else if (check.tries_link) {
    take_hop_to_node(peer, check.hop);
    context_.send_by(check.hop, peer, DetourTaken{});
  } else {
    link.check_at = context_.now + kDetourCheckPeriod;
  }
  return true;
}

void LinkChecks::on_link_lost(Member peer) {
  if (!context_.view->is_current(peer) || context_.view->is_gone(peer)) return;
  ++detours_.note(peer, context_.now).losses;
  // A connection that the other end gave up long ago breaks at its first use, and loses the probe.
  for (auto& [other, check] : checks_) {
    const bool is_lost = other == peer ? check.tries_link && check.step != Step::kSeeksHop
                                       : check.hop == peer && check.step == Step::kTriesHop;
    if (is_lost && check.repeats++ < 2) probe(other, peer, kFullProbeBytes);
  }
  for (auto& [other, link] : detours_.links) {
    if (link.hop != peer) continue;
    link.check_at = link.try_direct_at = Time::min();
    link.won_race = false;  // A dead hop runs no race, so the link could never win one.
  }
}

void LinkChecks::on_view(const ViewNews& news) {
  const View& view = *context_.view;
  const auto is_back = [&](Member who) { return std::ranges::count(news.up, who.rank) > 0; };
  const bool was_cut_off = std::ranges::count(news.down, context_.self.rank) > 0 &&
                           cut_off_at_ > context_.now - kLongestCheckPause;
  absl::erase_if(detours_.links, [&](const auto& each) { return view.is_gone(each.first); });
  std::erase_if(checks_, [&](const auto& each) { return view.is_gone(each.first); });
  for (auto& [peer, link] : detours_.links) {
    if (link.hop && !view.is_up(*link.hop)) {
      detours_.doubt(peer, context_.now);
      set_hop(peer, std::nullopt);
      checks_.erase(peer);
      link.check_at = Time::min();
    } else if (is_back(peer) || is_back(context_.self) || was_cut_off) {
      // The absence of that end explains the losses.
      link.losses = link.failed_checks = 0;
      link.check_at = link.try_direct_at = Time::min();
    }
  }
}

Time LinkChecks::tick() {
  const Time now = context_.now;
  if (detours_.links.empty() && !has_news() && !race_) return kNever;
  race_if_late();
  for (const Member peer : std::exchange(detours_.wanted, {})) begin(peer);
  Time next = advance_race();
  for (auto each = checks_.begin(); each != checks_.end();) {
    if (now >= each->second.due && advance(each->first, each->second)) {
      each = checks_.erase(each);
    } else {
      next = std::min(next, each++->second.due);
    }
  }
  for (const Member peer : std::exchange(rerouted_, {})) on_rerouted_(peer);
  if (now >= forget_at_) {
    forget_at_ = now + kForgetLinksPeriod;
    absl::erase_if(detours_.links, [&](const auto& each) {
      return now >= each.second.forget_at && !each.second.hop && !checks_.contains(each.first);
    });
  }
  return next;
}

}  // namespace holdfast::core
