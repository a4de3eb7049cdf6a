#include "protocol/membership/detector/path_tests.h"

#include "protocol/membership/council/council_client.h"
#include "protocol/membership/council/disputes.h"
#include "protocol/membership/detector/node_check.h"
#include "protocol/membership/detector/rate_trial.h"
#include "protocol/membership/detector/witness.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxTests = 4;
constexpr uint32_t kBreaksForgiven = 2;
constexpr Duration kPrompt = kMostQueueDelay;
// The suspect may take so many times as long as the control, plus one timeout of TCP's. A new
// connection and a probe's first packets take it several round trips besides.
constexpr int kTimesSlower = 4;
constexpr int kRoundTrips = 8;
constexpr Duration kAllowance = milliseconds(250);
constexpr Duration kWithoutResend = milliseconds(150);  // TCP resends after 200 ms.
// It resends sooner if the next probe shows the gap, so a loss may delay an answer by just that.
constexpr Duration kDelayOfLoss = kPrompt * 4 / 5;
constexpr uint32_t kAnswersPerDelay = 8;  // A busy machine delays a few too.
// So many small probes in a row, with none lost, are no luck on a port that loses packets.
constexpr uint32_t kAnswersToVouch = 16;
constexpr uint32_t kAnswersToComplain = 10;
constexpr Duration kLongestTest = seconds(4);
constexpr Duration kControlWait = milliseconds(600);
// A link that only this rank cannot use gets this long to heal before one end is suspended.
constexpr Duration kCutWait = milliseconds(600);
// How long a result holds: a complaint is repeated, and the node is not tested again.
constexpr Duration kResultHolds = seconds(2);

// Sends nothing if there is no memory for it.
void send_full_probe(const Context& context, Member to) {
  Value padding = probe_padding(kFullProbeBytes);
  if (!padding.is_refused())
    context.send(to, FullProbe{stamp_of(context.now), false, std::move(padding)});
}

}  // namespace

void PathTests::doubt(Member follower) {
  Test* test = start(follower, Purpose::kFirstOpinion);
  if (test != nullptr && test->purpose == Purpose::kSilence) test->purpose = Purpose::kFirstOpinion;
}

void PathTests::on_ask(Member from, const AskPathTest& ask) {
  const Member suspect = ask.suspect;
  if (context_.view->is_up(suspect)) {
    const auto result = results_.find(node_of(suspect));
    if (from != suspect && result != results_.end() && result->second.passed_in)
      results_.erase(result);
    Test* test = start(suspect, from == suspect ? Purpose::kFirstOpinion : Purpose::kSecondOpinion);
    if (test == nullptr || from == suspect) return;
    if (test->purpose == Purpose::kSilence) test->purpose = Purpose::kSecondOpinion;
    if (test->askers.size() < kMaxTests) test->askers.emplace_back(from, suspect);
  } else if (from == suspect && context_.view->is_current(suspect)) {
    test_for_return(suspect);
  }
}

// One test serves all the ranks of a node.
void PathTests::test_for_return(Member suspect) {
  const auto result = results_.find(node_of(suspect));
  if (result != results_.end() && result->second.passed_in) {
    if (context_.now < result->second.holds_until &&
        *result->second.passed_in >= context_.view->state(suspect.rank).since) {
      return context_.send(suspect, PathReport{suspect, true});
    }
    results_.erase(result);
  }
  if (node_of(suspect) == node_of(context_.self) || !control_for(suspect))
    return context_.send(suspect, PathReport{suspect, true});
  Test* test = start(suspect, Purpose::kReturn);
  if (test != nullptr && !contains(test->returning, suspect)) test->returning.push_back(suspect);
}

PathTests::Test* PathTests::start(Member suspect, Purpose purpose) {
  const View& view = *context_.view;
  if (!view.is_current(suspect) || node_of(suspect) == node_of(context_.self)) return nullptr;
  const auto running = std::ranges::find(
      tests_, node_of(suspect), [&](const Test& test) { return node_of(test.suspect.who); });
  if (running != tests_.end()) return &*running;
  std::erase_if(results_,
                [&](const auto& each) { return context_.now >= each.second.holds_until; });
  if (tests_.size() == kMaxTests || results_.contains(node_of(suspect))) return nullptr;
  if (purpose != Purpose::kReturn && !(view.is_up(suspect) && view.is_up(context_.self)))
    return nullptr;
  if (purpose != Purpose::kSilence) context_.send(suspect, Probe{stamp_of(context_.now)});
  return &tests_.emplace_back(Test{{suspect}, {}, purpose, context_.now, view.epoch()});
}

std::optional<Member> PathTests::control_for(Member suspect) const {
  std::vector<Rank> ranks = router_.neighbours();
  const auto is_near = [&](Rank rank) {
    return context_.layout().domain_of(rank) == context_.layout().domain_of(context_.self.rank);
  };
  std::erase_if(ranks, [&](Rank rank) {
    const NodeId node = context_.layout().node_of(rank);
    return node == node_of(suspect) || node == node_of(context_.self);
  });
  // With two domains the best witness is in this rank's own, and so avoids the uplink too.
  const auto is_far_and_up = [&](Rank rank) {
    return !is_near(rank) && context_.view->is_up(rank);
  };
  if (!context_.view->is_up(suspect) && !is_near(suspect.rank) &&
      std::ranges::any_of(ranks, is_far_and_up)) {
    std::erase_if(ranks, is_near);
  }
  if (ranks.empty()) return std::nullopt;
  std::ranges::rotate(ranks, ranks.begin() + context_.random() % ranks.size());
  const Members best = best_witnesses(*context_.view, context_.self.rank, suspect.rank, ranks);
  return best.empty() ? std::nullopt : std::optional(best.front());
}

void PathTests::on_probe_answer(Member from, Time sent) {
  for (Test& test : tests_) {
    for (End* end : {&test.suspect, &test.control}) {
      if (end->who != from || sent < test.opened) continue;
      ++end->answers;
      end->last_answer = context_.now;
      end->delayed_answers += context_.now - sent - kDelayOfLoss > end->round_trip ? 1 : 0;
      end->slowest = std::max(end->slowest, context_.now - sent);
      end->round_trip = std::min(end->round_trip, context_.now - sent);
    }
  }
  const auto filed = complaints_.find(from);
  if (filed != complaints_.end() && filed->second.fault == PathFault::kCut) {
    council_client_.withdraw(from, PathFault::kCut);
    complaints_.erase(filed);
  }
}

void PathTests::on_full_answer(Member from, Time sent) {
  for (Test& test : tests_) {
    for (End* end : {&test.suspect, &test.control}) {
      if (end->who != from || sent < test.probed) continue;
      end->answered_full = std::min(end->answered_full, context_.now);
    }
  }
}

void PathTests::on_report(const PathReport& report) {
  for (Test& test : tests_) {
    if (test.suspect.who == report.suspect) test.works_for_control = report.works;
  }
}

void PathTests::report(Test& test, bool works) {
  for (const auto& [asker, suspect] : std::exchange(test.askers, {})) {
    context_.send(asker, PathReport{suspect, works});
  }
}

void PathTests::on_vouched(Member witness, Member suspect) {
  if (!context_.view->is_current(suspect) || node_of(witness) == node_of(suspect)) return;
  for (Test& test : tests_) {
    if (test.suspect.who == suspect && !test.voucher) test.voucher = witness;
  }
}

// A connection that the other end gave up long ago breaks at its first use, and loses the probe.
void PathTests::on_broken(Member peer) {
  for (Test& test : tests_) {
    if (test.probed == kNever || (peer != test.suspect.who && peer != test.control.who)) continue;
    if (test.breaks++ >= kBreaksForgiven) continue;
    // A dial that times out is no such break, and must not put the verdict off.
    if (context_.now < test.probed + kAllowance) {
      send_full_probes(test);
    } else {
      send_full_probe(context_, peer);
    }
  }
}

Time PathTests::advance(Test& test) {
  const Time now = context_.now;
  if (test.probed == kNever) {
    if (!test.voucher && test.purpose != Purpose::kReturn &&
        context_.detours.leads_to(test.suspect.who)) {
      test.voucher = context_.detours.links.at(test.suspect.who).hop;
    }
    if (!test.voucher && !test.suspect.answered_small()) {
      const Time end = test.opened + kResultHolds;
      return now < end ? end : kNever;
    }
    if (test.purpose == Purpose::kSilence) {
      if (test.suspect.answered_small()) return kNever;
      test.purpose = Purpose::kFirstOpinion;
    }
    // Any other node may be cut from one of the two ends as well.
    const bool has_voucher = test.voucher && node_of(*test.voucher) != node_of(context_.self);
    const std::optional<Member> control =
        has_voucher ? test.voucher : control_for(test.suspect.who);
    if (!control) return kNever;
    test.control = {*control};
    context_.count("path_tested");
    context_.send(test.control.who, Probe{stamp_of(now)});
    return send_full_probes(test);
  }
  if (test.control.answered_full == kNever) {
    return now < test.probed + kControlWait ? test.probed + kControlWait : abstain(test);
  }
  return test.suspect.answered_full == kNever ? on_late(test) : on_both_answered(test);
}

Time PathTests::send_full_probes(Test& test) {
  test.probed = context_.now;
  test.repeated = test.probe_at = kNever;
  for (End* end : {&test.suspect, &test.control}) {
    end->answered_full = kNever;
    send_full_probe(context_, end->who);
  }
  return context_.now + kControlWait;
}

Time PathTests::on_both_answered(Test& test) {
  if (!test.askers.empty() && lost_nothing_small(test.suspect) &&
      test.suspect.answered_full < test.control.answered_full + kWithoutResend) {
    if (test.suspect.answers < kAnswersToVouch) {
      if (test.suspect.last_answer > test.last_probe) test.probe_at = kNever;
      return probe_again(test);
    }
    report(test, true);
  }
  return pass(test);
}

Time PathTests::probe_again(Test& test) {
  if (test.probe_at == kNever || context_.now >= test.probe_at) {
    context_.send(test.suspect.who, Probe{stamp_of(context_.now)});
    test.last_probe = context_.now;
    // The loss may be at this rank's own port.
    if (test.repeated != kNever) context_.send(test.control.who, Probe{stamp_of(context_.now)});
    const bool is_stuck = test.repeated != kNever && !lost_nothing_small(test.suspect);
    test.probe_at = context_.now + kPrompt + (is_stuck ? kHeartbeatPeriod : Duration::zero());
  }
  return test.probe_at;
}

// Where queues are full, TCP loses packets and backs off for longer than any round trip shows. So
// the verdict that nothing passes waits many times the slowest round trip of the test.
Time PathTests::verdict_at(const Test& test) const {
  const Duration slowest =
      std::max({test.control.answered_full - test.probed, test.suspect.slowest, context_.slack()});
  return slack_for(2 * kRoundTrips, slowest) +
         (test.suspect.answered_small() ? test.repeated + 2 * kAllowance : test.opened + kCutWait);
}

bool PathTests::lost_nothing_small(const End& end) const {
  return end.slowest < kWithoutResend && end.delayed_answers <= end.answers / kAnswersPerDelay &&
         end.last_answer + kHeartbeatPeriod + kWithoutResend > context_.now;
}

bool PathTests::loses_only_between(const Test& test) const {
  return test.suspect.answered_small() && test.works_for_control == true &&
         lost_nothing_small(test.control);
}

std::optional<PathFault> PathTests::verdict(const Test& test) const {
  const End& suspect = test.suspect;
  const bool is_slow = lost_nothing_small(suspect);
  // No other node will complain of this. Lost packets can look the same once, but hardly twice.
  if ((is_slow || loses_only_between(test)) && test.works_for_control == true && last_slow_ &&
      last_slow_->node == node_of(suspect.who) && context_.now < last_slow_->at + kExpectedBack) {
    return PathFault::kLargeCut;
  }
  if (is_slow || test.works_for_control == false) return PathFault::kSlow;
  const bool delivers =
      suspect.answered_small() || node_last_heard(context_, suspect.who.rank) >= test.probed;
  if (!test.works_for_control || !lost_nothing_small(test.control)) return std::nullopt;
  if (!delivers) return PathFault::kCut;
  // A large round that is sent anew on each connection keeps every small probe from passing.
  const bool is_clogged = !suspect.answered_small() && context_.detours.leads_to(suspect.who);
  return is_clogged ? std::optional(PathFault::kLargeCut) : std::nullopt;
}

Time PathTests::on_late(Test& test) {
  const Time now = context_.now;
  const Member suspect = test.suspect.who;
  const bool is_heard = test.suspect.answered_small();
  const Duration queued = is_heard ? kRoundTrips * test.suspect.round_trip : Duration::zero();
  if (test.repeated == kNever) {
    const Duration control_took = test.control.answered_full - test.probed;
    const Time limit = test.probed + kTimesSlower * control_took + queued + kAllowance;
    if (now < limit) return limit;
    if (test.purpose == Purpose::kReturn) return give_up(test);
    test.repeated = now;
    send_full_probe(context_, suspect);
    // Also for a cut, as large messages that are stuck hold up this rank's small ones too.
    if (test.purpose == Purpose::kFirstOpinion) {
      context_.send(test.control.who, AskPathTest{suspect});
    }
  }
  // So that a complaint can say which end the blocks need.
  for (const Member end : {suspect, context_.self}) context_.is_vital(node_of(end));
  if (const Time due = verdict_at(test); now < due) return std::min(due, probe_again(test));
  if (lost_nothing_small(test.suspect) && test.suspect.answers < kAnswersToComplain) {
    return probe_again(test);
  }
  const std::optional<PathFault> fault = verdict(test);
  if (!fault) {
    const Time end = test.opened + kLongestTest;
    if (test.purpose == Purpose::kFirstOpinion && !test.works_for_control && now < end)
      return std::min(end, probe_again(test));
    context_.count("path_test_unclear");
    if (loses_only_between(test)) last_slow_ = {node_of(suspect), now, true};
    return give_up(test);
  }
  if (fault == PathFault::kSlow) {
    report(test, false);
    last_slow_ = {node_of(suspect), now};
  }
  context_.count(fault == PathFault::kCut ? "cut_path_reported" : "slow_path_reported");
  complain(suspect, *fault);
  return give_up(test);
}

// The fault is its node's, so the complaint stands even if that rank has been suspended meanwhile.
void PathTests::complain(Member suspect, PathFault fault) {
  const View& view = *context_.view;
  if (!view.is_up(suspect) && fault == PathFault::kSlow) {
    const std::vector<Rank>& ranks = view.layout().ranks_of(node_of(suspect));
    const auto up = std::ranges::find_if(ranks, [&](Rank rank) { return view.is_up(rank); });
    if (up != ranks.end()) suspect = view.member(*up);
  }
  council_client_.complain(suspect, fault);
  complaints_[suspect] = {fault, context_.now};
  if (!is_between_two(fault) || !must_be_borne({suspect, fault, context_.self}, view)) return;
  context_.count("rounds_sent_round");
  for (const Rank rank : view.layout().ranks_of(node_of(suspect))) {
    if (view.is_up(rank)) context_.detours.take_rounds_too(view.member(rank), context_.now);
  }
}

Time PathTests::give_up(const Test& test) {
  results_[node_of(test.suspect.who)] = {context_.now + kResultHolds};
  return kNever;
}

Time PathTests::pass(const Test& test) {
  for (const Member who : test.returning) context_.send(who, PathReport{who, true});
  results_[node_of(test.suspect.who)] = {context_.now + kResultHolds, test.epoch};
  if (last_slow_ && last_slow_->node == node_of(test.suspect.who) && !last_slow_->passes_at_times) {
    last_slow_.reset();
  }
  return kNever;
}

// Without the control there is no measure.
Time PathTests::abstain(Test& test) {
  if (test.suspect.answered_full != kNever) return pass(test);
  if (!test.control.answered_small()) return kNever;
  if (test.purpose == Purpose::kFirstOpinion && test.control.round_trip <= kPrompt) {
    context_.count("own_port_doubted");
    context_.send(test.control.who, AskPathTest{context_.self});
  }
  return give_up(test);
}

Time PathTests::tick() {
  Time next = kNever;
  std::erase_if(complaints_, [&](const auto& complaint) {
    const auto& [suspect, filed] = complaint;
    if (context_.now < filed.since + kResultHolds) return false;
    council_client_.withdraw(suspect, filed.fault);
    return true;
  });
  for (auto test = tests_.begin(); test != tests_.end();) {
    const Time due = advance(*test);
    next = std::min(next, due);
    test = due == kNever ? tests_.erase(test) : test + 1;
  }
  for (const auto& [suspect, filed] : complaints_)
    next = std::min(next, filed.since + kResultHolds);
  return next;
}

}  // namespace holdfast::core
