#include "protocol/membership/detector/slow_nodes.h"

#include <ranges>

#include "protocol/membership/council/council_client.h"
#include "protocol/membership/detector/detector_timeouts.h"
#include "protocol/membership/view/spokesmen.h"

namespace holdfast::core {
namespace {

// The peers outnumber the suspects, so that the median is that of a healthy node.
constexpr size_t kMostSuspects = 3;
constexpr size_t kPeersInPanel = 4;
constexpr size_t kOpinionsAsked = 3;
constexpr size_t kMostReturnTests = 4;
constexpr Duration kHoldUpsGather = milliseconds(500);
// A slow node that does not even double the hold-ups is found a second later.
constexpr Duration kRoutineHoldUpsGather = kHoldUpsGather + seconds(1);
constexpr Duration kHarmlessHolds = seconds(10);
// Until the next inquiry has confirmed it.
constexpr Duration kComplaintHolds = 2 * kPromisedBound;
constexpr Duration kReturnResultHolds = seconds(1);
// More than any hold-up that other nodes have gathered, so that they test this one first.
constexpr auto kVerdictUs = static_cast<uint64_t>(kExpectedBack.count());
constexpr int kRestPerSlack = 50;

bool is_verdict(const HoldUp& hold_up) { return hold_up.small_us >= kVerdictUs; }

PathFault fault_of(const SpeedTest::Suspect& slow, bool held_blocks) {
  return held_blocks && !slow.effort.is_processor_bound() ? PathFault::kSlow : PathFault::kLate;
}

}  // namespace

void SlowNodes::on_held_up(const HoldUp& hold_up) {
  if (!context_.view->is_up(hold_up.by) || node_of(hold_up.by) == node_of(context_.self)) return;
  if (!is_verdict(hold_up)) work_waited_at_ = context_.now;
  HoldUp& sum = hold_ups_[node_of(hold_up.by)];
  sum = {hold_up.by, sum.small_us + hold_up.small_us, sum.blocks_us + hold_up.blocks_us,
         sum.block_bytes + hold_up.block_bytes, std::max(sum.longest_us, hold_up.longest_us)};
}

void SlowNodes::on_hold_ups(Member from, const HoldUps& told) {
  for (const HoldUp& each : told.worst) on_held_up(each);
  if (node_of(from) == node_of(context_.self)) return;
  harmless_ = {};  // Another node wants an opinion.
  const bool is_resting = pass_on_at_ > context_.now + kHoldUpsGather;
  if (!is_resting || std::ranges::any_of(told.worst, is_verdict)) pass_on_at_ = context_.now;
}

// One test serves all the ranks of a node.
void SlowNodes::on_ask(Member suspended) {
  const View& view = *context_.view;
  if (!view.is_current(suspended) || view.is_up(suspended)) return;
  const RankState& state = view.state(suspended.rank);
  const NodeId node = node_of(suspended);
  if (const auto old = returns_.find(node);
      old != returns_.end() && old->second.epoch < state.since) {
    returns_.erase(old);
  }
  const auto is_running = [](const auto& each) { return each.second.test.has_value(); };
  if (!returns_.contains(node) &&
      std::cmp_greater_equal(std::ranges::count_if(returns_, is_running), kMostReturnTests)) {
    return;
  }
  const auto [entry, is_new] = returns_.try_emplace(node);
  Return& asked = entry->second;
  if (is_new) {
    // A fault that comes and goes takes as long to rule out as it took to find.
    const bool was_late = state.bad_path && slows_whole_node(state.bad_path->fault);
    asked.epoch = view.epoch();
    SpeedTest::Plan plan{with_peers({suspended}), HoldUp{suspended},
                         DelaySurvey::kPeriodsJudged / (was_late ? 1 : 2), failing_rates_[node]};
    plan.was_starved = starved_in_.contains(node) && starved_in_[node] >= state.since;
    asked.test.emplace(context_, loss_, peer_speed_, std::move(plan));
  }
  if (!asked.test) {
    context_.send(suspended, SpeedReport{asked.has_passed});
  } else if (!contains(asked.waiting, suspended)) {
    asked.waiting.push_back(suspended);
  }
}

void SlowNodes::on_probe(Member from, SpeedProbe&& probe) {
  if (probe.padding.is_refused()) return;
  if (!probe.activity) {
    const SentPackets packets = loss_.sent_to(from);
    probe.activity = context_.host.activity(context_.view->state(context_.self.rank).address);
    if (probe.activity->clock_us == 0) probe.activity->clock_us = stamp_of(context_.now);
    probe.activity->sent = packets.all;
    probe.activity->resent = packets.lost;
    if (probe.processors) probe.processors = context_.host.processor_use();
    return context_.send(from, std::move(probe));
  }
  lossy_nodes_.on_answer(from, probe);
  if (inquiry_) inquiry_->on_answer(from, probe);
  for (auto& [node, asked] : returns_) {
    if (asked.test) asked.test->on_answer(from, probe);
  }
}

void SlowNodes::on_broken(Member peer) {
  lossy_nodes_.on_broken(peer);
  if (inquiry_) inquiry_->on_broken(peer);
  for (auto& [node, asked] : returns_) {
    if (asked.test) asked.test->on_broken(peer);
  }
}

// A survey bears that, as it delays all answers. A trial would charge it to one node.
void SlowNodes::on_own_pause() {
  if (inquiry_ && inquiry_->is_trying()) inquiry_.reset();
  std::erase_if(returns_,
                [](const auto& each) { return each.second.test && each.second.test->is_trying(); });
}

// A dial costs more packets than a survey does.
Member SlowNodes::reachable_on_node_of(Member who) const {
  if (context_.is_linked(who.rank)) return who;
  for (const Rank rank : context_.layout().ranks_of(node_of(who))) {
    if (context_.view->is_up(rank) && context_.is_linked(rank)) return context_.view->member(rank);
  }
  return who;
}

// The farthest come first, as they are behind all that this rank's own side adds to a path. Next
// come those of other domains than the panel has, as a whole domain may be slow.
Members SlowNodes::with_peers(Members panel) const {
  const View& view = *context_.view;
  const Layout& layout = view.layout();
  std::vector<Rank> ranks = router_.neighbours();
  if (!ranks.empty()) std::ranges::rotate(ranks, ranks.begin() + context_.random() % ranks.size());
  const auto merit = [&](Rank rank) {
    const auto domain_of = [&](Member each) { return layout.domain_of(each.rank); };
    return std::tuple(context_.remoteness_of(rank), context_.is_linked(rank),
                      -std::ranges::count(panel, layout.domain_of(rank), domain_of));
  };
  for (size_t added = 0; added < kPeersInPanel; ++added) {
    std::erase_if(ranks, [&](Rank rank) {
      const auto is_there = [&](Member each) { return node_of(each) == layout.node_of(rank); };
      return !view.is_up(rank) || is_there(context_.self) || std::ranges::any_of(panel, is_there);
    });
    if (ranks.empty()) break;
    panel.push_back(view.member(std::ranges::max(ranks, {}, merit)));
  }
  return panel;
}

bool SlowNodes::is_trying() const {
  return (inquiry_ && inquiry_->is_trying()) || std::ranges::any_of(returns_, [](const auto& each) {
           return each.second.test && each.second.test->is_trying();
         });
}

bool SlowNodes::are_hold_ups_routine() const {
  return context_.now < harmless_.at + kHarmlessHolds &&
         std::ranges::all_of(hold_ups_ | std::views::values, [&](const HoldUp& each) {
           return each.blocks_us == 0 && each.small_us <= 2 * harmless_.small_us &&
                  each.longest_us <= 2 * harmless_.longest_us;
         });
}

bool SlowNodes::are_hold_ups_due() const {
  if (hold_ups_.empty() || context_.now < pass_on_at_) return false;
  return context_.now >= harmless_.at + kRoutineHoldUpsGather || !are_hold_ups_routine();
}

void SlowNodes::pass_on_hold_ups() {
  const View& view = *context_.view;
  const bool is_routine = are_hold_ups_routine();
  std::vector<HoldUp> worst;
  for (const auto& [node, hold_up] : std::exchange(hold_ups_, {})) {
    if (view.is_up(hold_up.by)) worst.push_back(hold_up);
  }
  if (worst.empty() || !view.is_up(context_.self)) return;
  std::ranges::stable_sort(worst, std::greater{},
                           [](const HoldUp& each) { return each.small_us + each.blocks_us; });
  worst.resize(std::min(worst.size(), 2 * kMostSuspects));
  pass_on_at_ = context_.now + kHoldUpsGather;
  const Member examiner = *spokesman_of(view, node_of(context_.self));
  if (examiner != context_.self) return context_.send(examiner, HoldUps{std::move(worst)});
  begin_inquiry(worst, is_routine);
}

void SlowNodes::begin_inquiry(const std::vector<HoldUp>& worst, bool is_routine) {
  longest_inquired_us_ = std::ranges::max(worst, {}, &HoldUp::longest_us).longest_us;
  // A slow chain charges all its followers alike, so equals take turns.
  inquired_ = worst;
  std::ranges::rotate(inquired_, inquired_.begin() + context_.random() % inquired_.size());
  std::ranges::stable_sort(inquired_, std::greater{},
                           [](const HoldUp& each) { return each.small_us + each.blocks_us; });
  inquired_.resize(std::min(inquired_.size(), kMostSuspects));
  SpeedTest::Plan plan{.is_routine = is_routine};
  // Where this rank waits for a core, its peers probably do too. Another node's request for an
  // opinion names no single wait.
  const auto is_like_own_waits = [&](const HoldUp& each) {
    return each.blocks_us == 0 && each.longest_us > 0 && !is_verdict(each) &&
           Duration(each.longest_us) <= 4 * context_.lateness.at(context_.now);
  };
  plan.is_sparse = is_routine || std::ranges::all_of(worst, is_like_own_waits);
  for (HoldUp& each : inquired_) {
    each.by = reachable_on_node_of(each.by);
    plan.panel.push_back(each.by);
  }
  plan.panel = with_peers(std::move(plan.panel));
  // In a burst, blocks wait for each other everywhere.
  const HoldUp& narrowest = *std::ranges::max_element(inquired_, {}, &HoldUp::blocks_us);
  const bool stands_out = std::ranges::all_of(worst, [&](const HoldUp& each) {
    return node_of(each.by) == node_of(narrowest.by) || 2 * each.blocks_us <= narrowest.blocks_us;
  });
  if (stands_out && narrowest.blocks_us > 0) {
    plan.tried = narrowest;
  }
  context_.count("speed_tested");
  opinions_asked_.clear();
  inquiry_.emplace(context_, loss_, peer_speed_, std::move(plan));
}

// The council wants the word of two nodes, and this may be the only one whose work was held up.
void SlowNodes::ask_for_opinions(const HoldUp& hold_up) {
  const auto peers = inquiry_->plan().panel | std::views::reverse;
  for (const Member peer : peers | std::views::take(kOpinionsAsked)) {
    if (const auto examiner = spokesman_of(*context_.view, node_of(peer))) {
      context_.send(*examiner, HoldUps{{hold_up}});
    }
  }
}

void SlowNodes::complain(Member who, PathFault fault) {
  context_.count("slow_node_reported");
  const auto [filed, is_new] = complaints_.try_emplace({who, fault});
  // The council drops a complaint once either end has changed its standing.
  const View& view = *context_.view;
  const Epoch since = std::max(view.state(who.rank).since, view.state(context_.self.rank).since);
  if (is_new || filed->second.epoch < since) council_client_.complain(who, fault);
  filed->second = {view.epoch(), context_.now + kComplaintHolds};
}

// A verdict has other nodes test, and they pass on their own. That must end once no work waits, or
// the two ends of a slow path would have each other tested for ever.
bool SlowNodes::shares_verdicts() const {
  return context_.now < work_waited_at_ + 2 * kComplaintHolds;
}

void SlowNodes::end_inquiry() {
  for (const SpeedTest::Suspect& slow : inquiry_->slow()) {
    const auto cause = std::ranges::find(inquired_, slow.who, &HoldUp::by);
    const bool held_blocks =
        slow.wait == Duration::zero() || (cause != inquired_.end() && cause->blocks_us > 0);
    complain(slow.who, fault_of(slow, held_blocks));
    failing_rates_[node_of(slow.who)] = slow.effort.busier_way(slow.effort.most_cost_of_packet());
    if (!shares_verdicts()) continue;
    HoldUp verdict{slow.who, kVerdictUs};
    if (held_blocks) {
      verdict.blocks_us = kVerdictUs;
      verdict.block_bytes =
          static_cast<uint64_t>(slow.effort.busier_way(0)) * (kExpectedBack / seconds(1));
    }
    ask_for_opinions(verdict);
    // If only the path between the two is slow, its other end will find the same of this node.
    verdict.by = context_.self;
    if (const auto examiner = spokesman_of(*context_.view, node_of(slow.who))) {
      context_.send(*examiner, HoldUps{{verdict}});
    }
  }
  pass_on_at_ = context_.now + kHoldUpsGather;
  harmless_ = {};
  if (inquiry_->found_all_prompt() && !is_verdict(inquired_.front())) {
    harmless_ = {inquired_.front().small_us, longest_inquired_us_, context_.now};
  }
  // A late node that two trials have cleared is the bottleneck, where a probe takes a call's place.
  if (inquiry_->slow().empty() && !opinions_asked_.empty() && peer_speed_.repeats > 0) {
    pass_on_at_ += std::min(kRestPerSlack * context_.slack(), kExpectedBack / 2);
  }
  inquiry_.reset();
}

Time SlowNodes::tick_inquiry() {
  if (!context_.view->is_up(context_.self)) inquiry_.reset();
  // Behind its own full link this rank would find all nodes late, and its probes displace calls.
  if (context_.congestion.own_peak(context_.now) > kMostQueueDelay &&
      restraint_of_inquiry(context_.restraint()) > Duration::zero()) {
    inquiry_.reset();
    hold_ups_.clear();
  }
  // A routine survey gives way to one of the nodes that have begun to cost more.
  if (inquiry_ && inquiry_->plan().is_routine && inquiry_->found_all_prompt() &&
      !are_hold_ups_routine()) {
    inquiry_.reset();
    pass_on_at_ = context_.now;
  }
  if (!inquiry_ && are_hold_ups_due()) pass_on_hold_ups();
  if (!inquiry_) return kNever;
  const Time next = inquiry_->tick(!is_trying());
  for (const Member who : inquiry_->likely_slow()) {
    // An opinion that was asked for asks for no more, or the asking would never end.
    const bool holds_up_work = hold_ups_.contains(node_of(who));
    if (!holds_up_work || contains(opinions_asked_, who)) continue;
    opinions_asked_.push_back(who);
    ask_for_opinions({who, hold_ups_[node_of(who)].small_us, 0});
  }
  for (const Member who : inquiry_->take_starved()) {
    context_.count("starved_node_found");
    complain(who, PathFault::kLate);
    if (shares_verdicts()) ask_for_opinions({who, kVerdictUs});
  }
  if (next == kNever) end_inquiry();
  return next;
}

Time SlowNodes::tick_returns() {
  Time next = kNever;
  std::erase_if(returns_,
                [&](const auto& each) { return context_.now >= each.second.holds_until; });
  for (auto& [node, asked] : returns_) {
    if (!asked.test) continue;
    const Time due = asked.test->tick(!is_trying());
    next = std::min(next, due);
    if (due != kNever) continue;
    const bool is_starved = !asked.test->take_starved().empty();
    if (is_starved) starved_in_[node] = asked.epoch;
    asked.has_passed = asked.test->slow().empty() && !is_starved;
    asked.test.reset();
    asked.holds_until = context_.now + (asked.has_passed ? kReturnResultHolds : Duration::zero());
    for (const Member who : asked.waiting) context_.send(who, SpeedReport{asked.has_passed});
  }
  return next;
}

Time SlowNodes::tick() {
  std::erase_if(complaints_, [&](const auto& each) {
    if (context_.now < each.second.until) return false;
    council_client_.withdraw(each.first.first, each.first.second);
    return true;
  });
  for (const PacketLoss::Lossy& lossy : lossy_nodes_.tick()) {
    complain(lossy.who, lossy.is_heavy ? PathFault::kLoss : PathFault::kLate);
  }
  const Time next = tick_inquiry();
  return std::min({next, tick_returns(), lossy_nodes_.due()});
}

}  // namespace holdfast::core
