#pragma once

#include <functional>
#include <map>
#include <random>
#include <string_view>

#include "protocol/flow/background_budget.h"
#include "protocol/flow/call_meter.h"
#include "protocol/flow/congestion.h"
#include "protocol/flow/detours.h"
#include "protocol/flow/host.h"
#include "protocol/flow/lateness.h"
#include "protocol/flow/memory_account.h"
#include "protocol/flow/patience.h"
#include "protocol/flow/precedence.h"
#include "protocol/flow/settings.h"
#include "protocol/flow/silence_clock.h"
#include "protocol/membership/view/view.h"
#include "wire/stats.h"

namespace holdfast::core {

// What lies between two ranks. Nodes are on one machine where it stands in for a cluster.
enum class Remoteness : uint8_t { kSameMachine, kSameDomain, kOtherDomain };

// What the parts of one rank's state machine share. Peer owns it and the parts hold it as const, so
// they can send, count and draw numbers, but only read the rest.
struct Context {
  Member self;
  Settings settings;
  Host& host;
  ViewPtr view;
  Time now;
  mutable std::minstd_rand random;
  mutable Stats stats;
  mutable std::map<std::string_view, uint64_t> events;
  Congestion congestion;
  mutable Patience round_patience{milliseconds(8), milliseconds(8)};
  mutable Patience call_patience{milliseconds(12), kHeartbeatPeriod};  // A first call may dial.
  Lateness lateness;
  mutable BackgroundBudget background;
  Duration least_round_trip{};  // As the host last gave it.
  mutable Precedence precedence;
  mutable MemoryAccount memory;
  mutable Detours detours;
  bool stranded = false;     // A recovery has abandoned this rank's view.
  bool told_of_end = false;  // A neighbour, a roll call or the job's record says that it has ended.
  bool has_open_writes = false;
  mutable bool is_parting = false;  // It is drained and has handed over, so it begins no write.
  SilenceClock silence_clock;
  // When a call of this rank last failed to reach enough keepers.
  mutable Time keepers_missed_at = Time::min();
  mutable CallMeter meter{stats, now, self.rank.value};
  // As NeedPolls::need_for. The rank is flushed whenever the answer may have changed.
  std::function<KeeperNeed(Member)> need_for_keeper = [](Member) { return KeeperNeed::kNone; };
  std::function<bool(NodeId)> is_vital = [](NodeId) { return false; };  // As NeedPolls::is_vital.

  // Whether each range that lists the member could go on without it.
  std::function<bool(Member)> can_go_round = [](Member) { return false; };
  // As Membership::on_stalled_by.
  std::function<Time(Member, Time)> on_stalled_by = [](Member, Time) { return kNever; };

  // Whether a restart, a recovery or a drain has put this process out of a job that may run on.
  [[nodiscard]] bool replaced() const {
    return stranded || !view->is_current(self) || view->state(self.rank).is_drained_out();
  }
  [[nodiscard]] bool job_ended() const { return told_of_end || view->closing(); }
  // Whether this process is out of the job for good, so that all its calls end kClosed.
  [[nodiscard]] bool closed() const { return job_ended() || replaced(); }
  // The time without this rank's own pauses. Measure how long others have been silent with it.
  [[nodiscard]] Time awake() const { return silence_clock.at(now); }
  [[nodiscard]] bool has_exited(Member who) const {
    const RankState& state = view->state(who.rank);
    return host.has_exited(who, state.address, state.listener);
  }
  [[nodiscard]] const Layout& layout() const { return view->layout(); }
  [[nodiscard]] Duration slack() const { return congestion.slack(now); }
  [[nodiscard]] Duration restraint() const { return congestion.restraint(congestion.peak(now)); }
  // Whether so many answers are slow that the detector would be quicker than a way round.
  [[nodiscard]] bool meets_queues() const;
  [[nodiscard]] Duration backstop() const {
    return kResendBackstop + std::min(slack(), kResendBackstop);
  }
  static constexpr int kLegsOfCall = 4;  // Each may cross the network, and wait for a processor.
  // How long round trips have lately queued.
  [[nodiscard]] Duration queue() const {
    return congestion.peak(now) - kLegsOfCall * least_round_trip;
  }
  // The part of that which rewrites may have added. Busy processors slow round trips too.
  [[nodiscard]] Duration queue_of_repair() const {
    const Duration beyond_delay = congestion.peak(now) - congestion.lasting_delay();
    return std::min(queue() - kLegsOfCall * lateness.usual(), beyond_delay);
  }
  // As BackgroundBudget::turn_at. Work that no view makes due at all ranks needs no `since`.
  [[nodiscard]] Time background_turn_at(
      Time since = Time::min(),
      BackgroundBudget::Work work = BackgroundBudget::Work::kMessages) const;
  [[nodiscard]] uint32_t ranks_per_node() const { return layout().size() / layout().node_count(); }

  [[nodiscard]] bool can_link_all_ranks() const {
    return 2 * layout().size() <= settings.link_budget;
  }
  [[nodiscard]] bool is_linked(Rank rank) const {
    return host.link_to(view->member(rank)) == LinkState::kOpen;
  }

  // By its own link or by a detour.
  [[nodiscard]] Time last_heard(Member peer) const {
    return std::max(host.last_heard(peer), detours.last_heard(peer));
  }

  [[nodiscard]] Remoteness remoteness_of(Rank rank) const {
    if (view->state(rank).address.ip == view->state(self.rank).address.ip) {
      return Remoteness::kSameMachine;
    }
    return layout().domain_of(rank) == layout().domain_of(self.rank) ? Remoteness::kSameDomain
                                                                     : Remoteness::kOtherDomain;
  }

  // Names the way to a rank, for BaseDelays. A message to its own node crosses no switch.
  [[nodiscard]] uint32_t path_to(Rank rank) const {
    return layout().node_of(rank) == layout().node_of(self.rank)
               ? 0
               : 1 + layout().domain_of(rank).value % kDomainPaths;
  }
  static constexpr uint32_t kDomainPaths = 31;

  // Takes the way round a bad link, if the message has one: see wire/ways_round.h.
  void send(Member to, Message&& message) const {
    if (!detours.links.empty()) [[unlikely]] {
      return send_past_bad_links(to, std::move(message));
    }
    send_directly(to, std::move(message));
  }
  void send_past_bad_links(Member to, Message&& message) const;
  void send_by(Member hop, Member to, Forwardable&& message) const;  // Directly if `hop` is `to`.
  // Drops a message for a replaced incarnation, whose address is gone from the view.
  void send_directly(Member to, Message&& message) const {
    if (!view->is_current(to) || to == self) return;
    ++stats.messages_sent;
    host.send(to, view->state(to.rank).address, {view->epoch(), std::move(message)});
  }
  void send(Rank to, Message&& message) const { send(view->member(to), std::move(message)); }

  // Counts a rare path, so that tests can prove that they reach it. `name` is a literal.
  void count(std::string_view name) const { ++events[name]; }
};

}  // namespace holdfast::core
