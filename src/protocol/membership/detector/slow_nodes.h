#pragma once

#include <map>
#include <optional>

#include "protocol/kademlia/router.h"
#include "protocol/membership/detector/lossy_nodes.h"
#include "protocol/membership/detector/speed_test.h"

namespace holdfast::core {

class CouncilClient;

// Has slow nodes suspended, and tests them again when they ask to return. SpeedTest has the rule.
//
// Every rank notes for how long other nodes hold up its work, and tells its node's first rank, the
// examiner. That tests the nodes that have cost most, and complains of those that fail. So a job in
// which nothing waits sends no probe, and a node's probes do not grow with its ranks.
//
// In a busy job some work always waits. Once a survey has found all nodes prompt, hold-ups of the
// same size earn only a routine survey, which comes later and sends fewer probes.
//
// Lost packets need no survey, as TCP counts them: see LossyNodes.
class SlowNodes {
 public:
  SlowNodes(const Context& context, const Router& router, CouncilClient& council_client)
      : context_(context), router_(router), council_client_(council_client) {}

  void on_held_up(const HoldUp& hold_up);
  void on_hold_ups(Member from, const HoldUps& told);
  void on_ask(Member suspended);
  void on_probe(Member from, SpeedProbe&& probe);
  void on_broken(Member peer);
  void on_own_pause();
  // Heartbeats wake it often enough to see new hold-ups.
  Time tick();

 private:
  struct Return {
    std::optional<SpeedTest> test;
    Epoch epoch;      // In which the test began.
    Members waiting;  // For its result.
    bool has_passed = false;
    Time holds_until = kNever;
  };
  struct Filed {
    Epoch epoch;
    Time until;
  };

  // The worst hold-ups before a survey that found all nodes prompt, and when that ended.
  struct Harmless {
    uint64_t small_us = 0;
    uint64_t longest_us = 0;
    Time at = Time::min();
  };

  [[nodiscard]] NodeId node_of(Member who) const { return context_.layout().node_of(who.rank); }
  [[nodiscard]] Member reachable_on_node_of(Member who) const;
  [[nodiscard]] Members with_peers(Members panel) const;
  [[nodiscard]] bool is_trying() const;
  [[nodiscard]] bool are_hold_ups_routine() const;
  [[nodiscard]] bool are_hold_ups_due() const;
  void pass_on_hold_ups();
  void begin_inquiry(const std::vector<HoldUp>& worst, bool is_routine);
  void ask_for_opinions(const HoldUp& hold_up);
  void complain(Member who, PathFault fault);
  [[nodiscard]] bool shares_verdicts() const;
  void end_inquiry();
  Time tick_inquiry();
  Time tick_returns();

  const Context& context_;
  const Router& router_;
  CouncilClient& council_client_;
  std::map<NodeId, HoldUp> hold_ups_;  // Since they were last passed on.
  Time pass_on_at_;
  Harmless harmless_;
  Time work_waited_at_ = Time::min();
  PacketLoss loss_{context_};
  LossyNodes lossy_nodes_{context_, loss_};
  PeerSpeed peer_speed_;
  std::map<NodeId, double> failing_rates_;  // At which nodes were last found slow.
  std::optional<SpeedTest> inquiry_;
  std::vector<HoldUp> inquired_;  // What began it.
  uint64_t longest_inquired_us_ = 0;
  Members opinions_asked_;  // About these, in this inquiry.
  std::map<std::pair<Member, PathFault>, Filed> complaints_;
  std::map<NodeId, Return> returns_;
  std::map<NodeId, Epoch> starved_in_;  // When a test for its return last found it so.
};

}  // namespace holdfast::core
