#include "protocol/membership/membership.h"

#include "protocol/membership/council/canvasser.h"
#include "protocol/membership/council/council.h"
#include "protocol/membership/council/council_client.h"
#include "protocol/membership/council/view_broadcast.h"
#include "protocol/membership/detector/co_watcher.h"
#include "protocol/membership/detector/heartbeats.h"
#include "protocol/membership/detector/lasting_links.h"
#include "protocol/membership/detector/path_tests.h"
#include "protocol/membership/detector/slow_hops.h"
#include "protocol/membership/detector/slow_nodes.h"
#include "protocol/membership/detector/suspicions.h"
#include "protocol/membership/detector/witness.h"
#include "protocol/membership/lifecycle/closer.h"
#include "protocol/membership/lifecycle/drains.h"
#include "protocol/membership/lifecycle/exit_reports.h"
#include "protocol/membership/lifecycle/joins.h"
#include "protocol/membership/lifecycle/readmission.h"
#include "protocol/membership/lifecycle/recoveries.h"
#include "protocol/membership/lifecycle/sightings.h"
#include "protocol/membership/view/restoring.h"
#include "protocol/membership/view/thin_ranks.h"
#include "wire/codec.h"

namespace holdfast::core {

// Wires the roles together, and hands each event to those that it concerns.
class Membership::Roles {
  friend class Membership;

 public:
  Roles(Context& context, Router& router, std::function<void(const ViewNews&)> on_view)
      : context_(context),
        congestion_(context.congestion),
        lateness_(context.lateness),
        router_(router),
        silence_clock_(context.silence_clock),
        told_of_end_(context.told_of_end),
        tell_owner_(std::move(on_view)),
        broadcast_(context, context.view, context.stranded, router,
                   [this](const ViewNews& news, bool moved) { adopt(news, moved); }),
        proposer_(context, acceptor_, [this](const Change& change) { broadcast_.decide(change); }),
        council_client_(context, router, council_) {}

 private:
  // A Prepare or Accept for the successor of a view that this rank has yet to get.
  struct EarlyBallot {
    Member from;
    Epoch epoch;
    MembershipMessage message;
  };

  [[nodiscard]] bool replaced() const { return context_.replaced(); }
  [[nodiscard]] bool active() const { return !context_.closed(); }

  void adopt(const ViewNews& news, bool standings_changed) {
    changed_ = true;
    // The delays that got this rank suspended are over, and must not slow the next verdict.
    if (std::ranges::count(news.up, context_.self.rank) > 0) {
      congestion_ = {};
      lateness_ = {};
    }
    acceptor_.on_view();
    proposer_.on_view();
    canvasser_.on_view();
    if (!replaced()) {
      if (standings_changed) heartbeats_.on_view();
      suspicions_.on_view();
      lasting_links_.on_view();
      readmission_.on_view();
      closer_.on_view();
      exit_reports_.on_view();
      council_client_.on_view(!news.down.empty());
      upkeep_.on_view(standings_changed);
      council_.on_view(standings_changed);
    }
    recoveries_.on_view();
    joins_.on_view();
    drains_.on_view();
    tell_owner_(news);
    if (early_ && early_->epoch <= context_.view->epoch()) {
      EarlyBallot ballot = *std::exchange(early_, std::nullopt);
      dispatch(ballot.from, ballot.epoch, std::move(ballot.message));
    }
  }

  void dispatch(Member from, Epoch epoch, MembershipMessage&& message) {
    if (from.rank.value >= context_.layout().size() || context_.stranded) return;
    // Whoever was sent a first page gets the rest, whatever has become of either end.
    if (auto* fetch = std::get_if<FetchPage>(&message))
      return handle(from, epoch, std::move(*fetch));
    if (context_.view->has_abandoned(epoch)) return tell_stranded(from, epoch, message);
    // A process may have decided the very view that replaced it, and be the only one to know.
    if (replaced() && !std::holds_alternative<Heartbeat>(message)) {
      return handle(from, epoch, FetchView{});
    }
    std::visit([&](auto& body) { handle(from, epoch, std::move(body)); }, message);
  }

  void tell_stranded(Member from, Epoch epoch, const MembershipMessage& message) {
    context_.count("abandoned_view_refused");
    if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
      broadcast_.update(from, heartbeat->address, epoch);
    } else if (std::holds_alternative<FetchView>(message)) {
      handle(from, epoch, FetchView{});
    }
  }

  void handle(Member from, Epoch epoch, Heartbeat&& heartbeat) {
    if (from.incarnation < context_.view->state(from.rank).incarnation) {
      context_.count("replaced_process_told");
      return broadcast_.update(from, heartbeat.address, epoch);
    }
    if (!context_.view->is_current(from))
      return broadcast_.fetch_from_stranger(from, heartbeat.address);
    heartbeats_.on_heartbeat(from, heartbeat);
    broadcast_.inform(from, epoch);
  }

  void handle(Member from, Epoch /*epoch*/, Probe&& probe) {
    context_.send(from, ProbeAnswer{probe.stamp, closer_.work(), context_.job_ended()});
  }

  void handle(Member from, Epoch /*epoch*/, ProbeAnswer&& answer) {
    const Time sent = time_of(answer.stamp);
    // A suspended rank's answer has waited for its pause or cut to end, and not in a queue.
    if (!lasting_links_.on_probe_answer(from) && context_.view->is_up(from)) {
      congestion_.note(context_.now - sent, context_.now);
    }
    suspicions_.on_probe_answer(from, sent);
    witness_.on_probe_answer(from, sent);
    path_tests_.on_probe_answer(from, sent);
    if (Proof* proof = readmission_.proof()) proof->on_probe_answer(from, sent);
    upkeep_.on_probe_answer(from, sent, answer.work != ProbeAnswer::Work::kGoesOn);
    recoveries_.on_probe_answer(from, sent, answer.work);
    closer_.on_probe_answer(from, sent, answer);
  }

  void handle(Member from, Epoch epoch, AskWitness&& ask) {
    // A rank that knows of its suspension asks for its proof. One that does not must learn of it.
    const bool is_unaware =
        !context_.view->is_up(from) && epoch < context_.view->state(from.rank).since;
    if (!active() || is_unaware) return broadcast_.inform(from, epoch);
    if (!isolation_.is_cut_off()) witness_.on_ask(from, ask);
  }

  void handle(Member from, Epoch /*epoch*/, Testimony&& testimony) {
    suspicions_.on_testimony(from, testimony);
    upkeep_.on_testimony(testimony);
    if (testimony.finding == Finding::kAnswers) path_tests_.on_vouched(from, testimony.suspect);
    if (Proof* proof = readmission_.proof()) proof->on_testimony(testimony);
  }

  void handle(Member from, Epoch /*epoch*/, AskCoWatcher&& ask) { co_watcher_.on_ask(from, ask); }

  void handle(Member /*from*/, Epoch /*epoch*/, Stalled&& stalled) {
    suspicions_.stalls().on(stalled);
  }

  void handle(Member /*from*/, Epoch /*epoch*/, NodeHeard&& heard) {
    suspicions_.on_node_heard(heard);
  }

  void handle(Member from, Epoch /*epoch*/, FullProbe&& probe) {
    if (!probe.is_answer) {
      if (probe.padding.is_refused()) probe.padding = {};
      return context_.send(from, FullProbe{probe.stamp, true, std::move(probe.padding)});
    }
    path_tests_.on_full_answer(from, time_of(probe.stamp));
  }

  void handle(Member from, Epoch /*epoch*/, AskPathTest&& ask) {
    if (active()) path_tests_.on_ask(from, ask);
  }

  void handle(Member /*from*/, Epoch /*epoch*/, PathReport&& report) {
    path_tests_.on_report(report);
    Proof* proof = readmission_.proof();
    if (proof != nullptr && report.suspect == context_.self && report.works)
      proof->on_path_passed();
  }

  void handle(Member from, Epoch /*epoch*/, Congested&& notice) {
    slow_hops_.on_congested(from, notice);
  }

  void handle(Member from, Epoch /*epoch*/, SpeedProbe&& probe) {
    slow_nodes_.on_probe(from, std::move(probe));
  }

  void handle(Member from, Epoch /*epoch*/, HoldUps&& told) { slow_nodes_.on_hold_ups(from, told); }

  void handle(Member from, Epoch /*epoch*/, AskSpeedTest&& /*ask*/) {
    if (active()) slow_nodes_.on_ask(from);
  }

  void handle(Member /*from*/, Epoch /*epoch*/, SpeedReport&& report) {
    if (Proof* proof = readmission_.proof()) proof->on_speed_tested(report.has_passed);
  }

  void handle(Member from, Epoch epoch, Petition&& petition) {
    broadcast_.inform(from, epoch);
    // Requests of different eras are never merged: those of an abandoned view could not be told
    // apart.
    if (active() && petition.epoch.era == context_.view->epoch().era) {
      council_client_.on_petition(std::move(petition));
    }
  }

  void handle(Member from, Epoch epoch, Referral&& referral) {
    handle(from, epoch,
           Petition{context_.self.rank, 0, referral.epoch, std::move(referral.requests)});
    if (active() && council_.can_decide()) context_.send(from, Receipt{referral.stamp});
  }

  void handle(Member from, Epoch /*epoch*/, Receipt&& receipt) {
    // A longer wait says that the seat was stopped, not that the network is slow.
    const Duration waited = context_.now - time_of(receipt.stamp);
    if (waited < kCallDeadline) congestion_.note(waited, context_.now);
    council_.on_receipt(from);
  }

  template <class Ask>
  requires std::same_as<Ask, Prepare> || std::same_as<Ask, Accept> || std::same_as<Ask, Canvass>
  void handle(Member from, Epoch epoch, Ask&& ask) {
    const View& view = *context_.view;
    if (epoch > view.epoch()) {
      early_ = {from, epoch, std::forward<Ask>(ask)};
    } else if (epoch < view.epoch()) {
      context_.count("ballot_for_decided_view");
      broadcast_.inform(from, epoch);
    } else if (context_.told_of_end) {
      // This rank is about to drop its copies, so no recovery may carry on with its vote.
      closer_.tell_of_end(from);
    } else if (acceptor_.listens_to(from, view) &&
               acceptor_.listens_to(ask.ballot.proposer, view)) {
      if constexpr (std::same_as<Ask, Canvass>) {
        canvasser_.on_canvass(std::forward<Ask>(ask));
      } else {
        context_.send(from, acceptor_.answer(ask));
      }
      if (acceptor_.has_accepted_recovery()) closer_.hold_roll();
    }
  }

  template <class Vote>
  requires std::same_as<Vote, Promise> || std::same_as<Vote, Accepted> || std::same_as<Vote, Outbid>
  void handle(Member from, Epoch epoch, Vote&& vote) {
    if (epoch != context_.view->epoch()) return;
    MembershipMessage message = std::forward<Vote>(vote);
    if (context_.view->is_current(from)) canvasser_.on_vote(from.rank, message);
    proposer_.on_vote(from, std::move(message));
  }

  void handle(Member /*from*/, Epoch epoch, Tally&& tally) {
    if (epoch == context_.view->epoch()) proposer_.on_tally(std::move(tally));
  }

  void handle(Member from, Epoch /*epoch*/, Decided&& decided) {
    if (trusts(from, decided.epoch)) broadcast_.on_decided(from, decided);
  }

  void handle(Member /*from*/, Epoch /*epoch*/, Nudge&& /*nudge*/) {}

  void handle(Member from, Epoch epoch, FetchView&& /*fetch*/) {
    const View& view = *context_.view;
    if (view.is_current(from)) broadcast_.update(from, view.state(from.rank).address, epoch);
  }

  void handle(Member from, Epoch /*epoch*/, FetchPage&& fetch) { broadcast_.on_fetch(from, fetch); }

  void handle(Member from, Epoch epoch, ViewUpdate&& update) {
    // A view that had to be fetched has probably missed the next rank too.
    if (trusts(from, epoch) && broadcast_.on_update(from, std::move(update)) && active())
      heartbeats_.beat();
  }

  void handle(Member from, Epoch /*epoch*/, Farewell&& farewell) {
    closer_.on_farewell(from, farewell);
  }

  void handle(Member from, Epoch epoch, Roll&& /*roll*/) { closer_.on_roll(from, epoch); }

  [[nodiscard]] bool trusts(Member from, Epoch epoch) const {
    return epoch.era != context_.view->epoch().era || acceptor_.listens_to(from, *context_.view);
  }

  void on_loaded(CallId id, const Call& call) {
    if (replaced()) {
      const View& view = *context_.view;
      const bool is_drained =
          view.is_current(context_.self) && view.state(context_.self.rank).is_drained_out();
      return context_.host.complete(
          id, {Status::kClosed, 0, 0, is_drained ? encode_value(LoadOrders{}) : Value{}});
    }
    if (auto report = decode_value<LoadReport>(call.value))
      council_client_.request({.loads = {*report}});
    context_.host.complete(
        id, {active() ? Status::kOk : Status::kClosed, 0, 0,
             encode_value(orders_for(context_.self.rank, *context_.view, 1 + call.argument))});
  }

  void on_saved(CallId id, const Call& call) {
    const auto report = decode_value<SaveReport>(call.value);
    if (report) council_client_.request({.saves = {*report}});
    if (report && !report->failure.empty()) closer_.give_up_last_save();
    context_.host.complete(id, {report ? Status::kOk : Status::kInvalid});
  }

  void on_await(CallId id, const Call& call) {
    for (const Member who :
         decode_value<std::vector<Member>>(call.value).value_or(std::vector<Member>{})) {
      if (context_.view->numbering().is_thin(who.rank)) {
        council_client_.request({.thin = await_restart(*context_.view, who.rank)});
      } else if (context_.view->is_current(who)) {
        sightings_.await_restart(who);
      }
    }
    context_.host.complete(id, {});
  }

  void pass_on(CallId id, Requests&& requests) {
    council_client_.request(std::move(requests));
    context_.host.complete(id, {});
  }

  // A tick that comes very late means that this process was not running. The silence of others in
  // that time proves nothing, so the roles drop what they concluded from it.
  void notice_own_pause() {
    if (due_ == kNever || context_.now <= due_) return;
    if (!timeouts_.was_absent(context_.now - due_)) return;
    context_.count("listened_afresh");
    heartbeats_.on_own_pause();
    suspicions_.on_own_pause();
    isolation_.on_own_pause();
    witness_.on_own_pause();
    path_tests_.on_own_pause();
    slow_nodes_.on_own_pause();
    council_.on_own_pause();
    recoveries_.on_own_pause();
  }

  Time tick() {
    if (!changed_ && context_.now < due_) return due_;
    // Deciding a view gives every role more to do.
    do {
      changed_ = false;
      due_ = replaced() ? kNever : std::min({broadcast_.tick(), active() ? tick_roles() : kNever});
    } while (changed_);
    if (!active()) {
      joins_.end_all(Status::kClosed);
      drains_.end_all(Status::kClosed);
      recoveries_.end_all(Status::kClosed);
    }
    if (replaced()) {
      closer_.end_all(Status::kClosed);
      return due_;
    }
    return due_ = std::min(due_, closer_.tick());
  }

  Time tick_detector() {
    slow_hops_.tick();
    const Time next = std::min({heartbeats_.tick(), isolation_.tick(suspicions_.has_doubts()),
                                suspicions_.tick(), witness_.tick()});
    return isolation_.is_cut_off() ? next : std::min(next, lasting_links_.tick());
  }

  // A refusal is word from the peer's machine too.
  void note_reachable(Member peer) {
    if (!isolation_.on_heard(peer)) return;
    heartbeats_.on_own_pause();
    changed_ = true;
  }

  // In this order, each role's output reaches the next within the same tick.
  Time tick_roles() {
    sightings_.tick();
    const Time next = std::min(
        {tick_detector(), path_tests_.tick(), slow_nodes_.tick(),
         lasting_links_.delays_return(readmission_.is_needed()) ? kNever : readmission_.tick(),
         joins_.tick(), drains_.tick(), exit_reports_.tick(), council_client_.tick(),
         upkeep_.tick(), recoveries_.tick()});
    return std::min({next, recoveries_.has_proposer() ? kNever : council_.tick(), proposer_.tick(),
                     canvasser_.tick()});
  }

  const Context& context_;
  Congestion& congestion_;
  Lateness& lateness_;
  Router& router_;
  SilenceClock& silence_clock_;
  bool& told_of_end_;
  std::function<void(const ViewNews&)> tell_owner_;
  ViewBroadcast broadcast_;
  Acceptor acceptor_;
  Proposer proposer_;
  Canvasser canvasser_{context_, acceptor_};
  CouncilUpkeep upkeep_{context_};
  DetectorTimeouts timeouts_{context_};
  Council council_{context_, proposer_, upkeep_};
  CouncilClient council_client_;
  Heartbeats heartbeats_{context_, timeouts_, suspicions_};
  Isolation isolation_{context_, router_};
  SlowHops slow_hops_{context_, router_};
  SlowNodes slow_nodes_{context_, router_, council_client_};
  LastingLinks lasting_links_{context_, router_};
  Suspicions suspicions_{context_, timeouts_, heartbeats_, router_, isolation_, council_client_};
  Witness witness_{context_, timeouts_};
  CoWatcher co_watcher_{context_, timeouts_, heartbeats_};
  PathTests path_tests_{context_, router_, council_client_};
  Readmission readmission_{context_, council_client_};
  Recoveries recoveries_{context_, acceptor_, proposer_};
  ExitReports exit_reports_{context_, council_client_};
  Joins joins_{context_, council_client_, recoveries_};
  Drains drains_{context_, council_client_};
  Sightings sightings_{context_, council_client_};
  Closer closer_{context_, told_of_end_, council_client_, [this] {
                   changed_ = true;
                   tell_owner_({});
                 }};
  std::optional<EarlyBallot> early_;  // Waits for the view that it belongs to.
  Time due_ = kNever;
  bool changed_ = true;
};

Membership::Membership(Context& context, Router& router,
                       std::function<void(const ViewNews&)> on_view)
    : roles_(std::make_unique<Roles>(context, router, std::move(on_view))) {
  roles_->readmission_.on_view();
}

Membership::~Membership() = default;

bool Membership::hears_nobody() { return roles_->active() && roles_->isolation_.hears_nobody(); }

std::vector<Rank> Membership::dead_to_declare() const { return roles_->closer_.dead_to_declare(); }

void Membership::on_heard(Member from, Epoch epoch, uint32_t packets) {
  Roles& roles = *roles_;
  if (roles.context_.view->has_abandoned(epoch)) return;
  roles.note_reachable(from);
  const Time now = roles.context_.now;
  roles.congestion_.note_arrival(packets, now);
  if (const Duration late = roles.heartbeats_.on_heard(from); late > Duration{}) {
    roles.congestion_.note(late, now);
  }
  roles.suspicions_.on_heard(from);
  roles.co_watcher_.on_heard(from);
  on_heard_by_hop(from, epoch);
}

void Membership::on_heard_by_hop(Member from, Epoch epoch) {
  Roles& roles = *roles_;
  if (roles.context_.view->has_abandoned(epoch)) return;
  roles.closer_.on_heard(from);
  roles.recoveries_.on_heard(from);
  if (roles.sightings_.on_heard(from)) roles.changed_ = true;
  if (epoch > roles.context_.view->epoch()) {
    roles.broadcast_.want(from, epoch);
    if (roles.trusts(from, epoch)) roles.recoveries_.on_later_view(from, epoch);
    roles.changed_ = true;
  }
}

void Membership::on_message(Member from, Epoch epoch, MembershipMessage&& message) {
  roles_->changed_ = true;
  roles_->dispatch(from, epoch, std::move(message));
}

void Membership::on_link_lost(Member peer, LinkLoss loss) {
  Roles& roles = *roles_;
  roles.changed_ = true;
  roles.closer_.on_link_lost(peer);
  if (!roles.active() || !roles.context_.view->is_current(peer)) return;
  roles.council_client_.on_link_lost(peer.rank);
  roles.lasting_links_.on_link_lost(peer, loss);
  if (loss == LinkLoss::kRefused) {
    roles.note_reachable(peer);
    roles.suspicions_.on_refused(peer);
    roles.witness_.on_refused(peer);
    if (Proof* proof = roles.readmission_.proof()) proof->on_refused(peer);
  } else {
    roles.suspicions_.on_broken(peer);
    roles.witness_.on_broken(peer);
    roles.path_tests_.on_broken(peer);
    roles.slow_nodes_.on_broken(peer);
  }
}

void Membership::on_call(CallId id, Call&& call) {
  Roles& roles = *roles_;
  roles.changed_ = true;
  if (call.op >= Op::kClose && !roles.replaced()) return roles.closer_.on_call(id, call);
  if (call.op == Op::kLoaded) return roles.on_loaded(id, call);
  if (!roles.active()) return roles.context_.host.complete(id, {Status::kClosed});
  if (call.op == Op::kSaved) return roles.on_saved(id, call);
  if (call.op == Op::kAwait) return roles.on_await(id, call);
  if (call.op == Op::kStop) return roles.pass_on(id, {.stops = {roles.context_.self}});
  if (call.op == Op::kThinExit) {
    return roles.pass_on(id, {.thin = exit_before_open(*roles.context_.view, {call.target})});
  }
  if (call.op == Op::kSeal) return roles.pass_on(id, {.seals = {roles.context_.self}});
  if (call.op == Op::kJoin) return roles.joins_.on_call(id, call);
  if (call.op == Op::kDrain) return roles.drains_.on_call(id, call);
  if (call.op == Op::kRecover) {
    roles.closer_.hold_roll();
    return roles.recoveries_.on_call(id, call, roles.closer_.work());
  }
  roles.context_.host.complete(id, {Status::kInvalid});
}

bool Membership::is_in_doubt() const {
  const Context& context = roles_->context_;
  return roles_->active() && (!context.view->is_up(context.self) || roles_->suspicions_.is_stuck());
}

void Membership::test_reach() {
  if (roles_->active() && roles_->suspicions_.test_reach()) roles_->changed_ = true;
}

void Membership::admit(const GuestLife& life) {
  if (!roles_->active()) return;
  roles_->changed_ = true;
  roles_->council_client_.request({.lives = {life}});
}

void Membership::report(std::vector<ThinState> thin) {
  if (!roles_->active()) return;
  roles_->changed_ = true;
  Requests requests{.thin = std::move(thin)};
  requests.thin_ends = take_plain_ends(requests.thin, *roles_->context_.view);
  roles_->council_client_.request(std::move(requests));
}

void Membership::promote(Promotion promotion) {
  roles_->changed_ = true;
  roles_->council_client_.request({.promotions = {std::move(promotion)}});
}

void Membership::complain(Member follower) {
  roles_->changed_ = true;
  roles_->suspicions_.open(follower, Doubt::kBlocks);
  roles_->path_tests_.on_silent(follower);
}

Time Membership::on_stalled_by(Member holder, Time since) {
  StallReports& stalls = roles_->suspicions_.stalls();
  const Time again_at = stalls.report(holder, since);
  roles_->changed_ = roles_->changed_ || stalls.has(holder);
  return again_at;
}

void Membership::doubt_path(Member follower, bool is_block) {
  constexpr uint64_t kUsualBlockBytes = uint64_t{4} << 20;
  roles_->changed_ = true;
  roles_->path_tests_.doubt(follower);
  on_held_up(follower, kHoldUp, is_block ? kUsualBlockBytes : 0);
}

void Membership::on_held_up(Member follower, Duration time, uint64_t block_bytes) {
  const bool is_block = block_bytes > 0;
  const auto us = static_cast<uint64_t>(time.count());
  roles_->slow_nodes_.on_held_up(
      is_block ? HoldUp{.by = follower, .blocks_us = us, .block_bytes = block_bytes}
               : HoldUp{.by = follower, .small_us = us, .longest_us = us});
}

void Membership::inform(Member peer, Epoch its_epoch) {
  roles_->broadcast_.inform(peer, its_epoch);
}

// In this order, as the detector asks whether this is later than what it has allowed for.
void Membership::on_wake(Time due) {
  const Time now = roles_->context_.now;
  roles_->notice_own_pause();
  if (now >= due) roles_->readmission_.on_wake(now - due);
  if (now >= due) roles_->lateness_.note(now - due, now);
}

Time Membership::tick() {
  const Time due = roles_->tick();
  roles_->silence_clock_.on_run(roles_->context_.now, due);
  return due;
}

}  // namespace holdfast::core
