#include "protocol/membership/detector/suspicions.h"

#include "protocol/flow/transport.h"
#include "protocol/membership/council/council_client.h"
#include "protocol/membership/detector/co_watcher.h"
#include "protocol/membership/detector/heartbeats.h"
#include "protocol/membership/detector/witness.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxSuspicions = 64;
constexpr uint32_t kMaxSuspicionDepth = 8;
constexpr uint32_t kQuickRounds = 4;
constexpr int kAnswersAllowed = 3;
constexpr int kWaitsPerOverflow = 4;
// A rank that runs, on a node that answers, has only bad connections. By then TCP has resent what
// they held, or they have been replaced.
constexpr Duration kRunningRankWait = seconds(2);
// TCP resends a probe by itself. Another is needed only if the far end has dropped the connection.
constexpr Duration kProbeInterval = seconds(1);
// Small calls go round such a rank, so a freeze of half a second need cost no view and no copy.
constexpr Duration kSpareRankWait = milliseconds(470);
constexpr Duration kKilledNodeWait = milliseconds(15);
constexpr Duration kRoundMargin = milliseconds(60);
constexpr Duration kSlowestRound = milliseconds(500);

}  // namespace

Suspicions::Suspicion* Suspicions::find(Member suspect) {
  const auto found = std::ranges::find(suspicions_, suspect, &Suspicion::suspect);
  return found == suspicions_.end() ? nullptr : &*found;
}

Suspicions::Suspicion* Suspicions::start(Member suspect, uint32_t depth) {
  if (Suspicion* known = find(suspect)) return known;
  const View& view = *context_.view;
  if (suspect == context_.self || !view.is_up(context_.self) || !view.is_up(suspect) ||
      isolation_.is_cut_off() || suspicions_.size() == kMaxSuspicions) {
    return nullptr;
  }
  suspicions_.push_back(
      {.suspect = suspect,
       .epoch = view.epoch(),
       .opened = context_.now,
       .ask_at = context_.now + kOverdue + kAnswersAllowed * slack_for_answer(suspect),
       .probe_at = context_.now,
       .depth = depth});
  return &suspicions_.back();
}

void Suspicions::open(Member suspect, Doubt doubt) {
  if (!context_.view->is_current(suspect) || heartbeats_.may_be_starting(suspect)) return;
  Suspicion* suspicion = start(suspect, 0);
  if (suspicion == nullptr) return;
  suspicion->watcher.reset();
  suspicion->is_deaf = suspicion->is_deaf || doubt == Doubt::kDeaf;
  suspicion->missed = suspicion->missed || doubt != Doubt::kBlocks;
  suspicion->needs_answer = suspicion->needs_answer || doubt != Doubt::kOverdue;
  if (doubt == Doubt::kOverdue && !suspicion->node) suspicion->ask_at = context_.now;
}

bool Suspicions::test_reach() {
  if (has_doubts() || context_.now < next_reach_test_) return false;
  next_reach_test_ = context_.now + kProbeInterval;
  const View& view = *context_.view;
  std::vector<Rank> ranks = router_.neighbours();
  std::erase_if(ranks, [&](Rank rank) { return same_node(view.member(rank), context_.self); });
  if (!ranks.empty()) open(view.member(ranks[context_.random() % ranks.size()]), Doubt::kBlocks);
  return has_doubts();
}

void Suspicions::close_if(absl::FunctionRef<bool(const Suspicion&)> ends) {
  std::erase_if(suspicions_, [&](const Suspicion& suspicion) {
    if (!ends(suspicion)) return false;
    if (suspicion.accused) council_client_.withdraw(suspicion.suspect);
    return true;
  });
}

void Suspicions::on_heard(Member from) {
  if (suspicions_.empty()) return;
  // What a dead process sent can still arrive after its port has refused a connection.
  for (Suspicion& suspicion : suspicions_) {
    if (is_domain_mate(from.rank, suspicion.suspect.rank)) suspicion.domain_runs = true;
    if (suspicion.refused || !suspicion.node || !suspicion.node->on_heard(from)) continue;
    // Where the job has no third node, its siblings are the witnesses already.
    const Members witnesses =
        first_witnesses(*context_.view, context_.self.rank, suspicion.suspect.rank);
    if (witnesses.empty() || same_node(witnesses.front(), from)) continue;
    suspicion.may_run = true;
    ask(from, suspicion.suspect);
  }
  close_if([&](const Suspicion& suspicion) {
    return suspicion.suspect == from && !suspicion.needs_answer && suspicion.breaks == 0 &&
           !suspicion.refused;
  });
}

void Suspicions::on_probe_answer(Member from, Time sent) {
  for (Suspicion& suspicion : suspicions_) {
    if (suspicion.node && sent >= suspicion.node->began()) suspicion.node->on_heard(from);
  }
  close_if([&](const Suspicion& suspicion) {
    return suspicion.suspect == from && sent >= suspicion.opened;
  });
}

void Suspicions::on_testimony(Member from, const Testimony& testimony) {
  Suspicion* suspicion = find(testimony.suspect);
  if (suspicion == nullptr || time_of(testimony.stamp) < suspicion->first_asked) return;
  if (suspicion->may_run && same_node(from, testimony.suspect)) {
    // That it runs does not mean that anyone else can reach it.
    if (testimony.finding == Finding::kAnswers) return context_.count("suspect_seen_running");
    suspicion->may_run = testimony.node_heard;
  }
  if (std::ranges::count(suspicion->witnesses, from) > 0) suspicion->witness_answered = true;
  if (testimony.node_heard) suspicion->witness_heard_node = context_.now;
  if (testimony.finding == Finding::kAnswers) {
    context_.count("suspect_vouched_for");
    close_if([&](const Suspicion& each) { return each.suspect == testimony.suspect; });
  } else {
    suspicion->finding = testimony.finding;
  }
}

void Suspicions::on_node_heard(const NodeHeard& heard) {
  Suspicion* suspicion = find(heard.suspect);
  if (suspicion == nullptr || time_of(heard.stamp) < suspicion->first_asked) return;
  context_.count("suspect_heard_elsewhere");
  suspicion->witness_heard_node = context_.now;
}

void Suspicions::on_broken(Member peer) {
  for (Suspicion& each : suspicions_) {
    if (each.node) each.node->on_link_lost(peer);
  }
  Suspicion* suspicion = find(peer);
  if (suspicion == nullptr && heartbeats_.watches(peer) && !heartbeats_.may_be_starting(peer)) {
    suspicion = start(peer, 0);
  }
  if (suspicion == nullptr) return;
  // A dying process closes its sockets one by one, so the first probe may still reach its listener.
  const Duration pause = doubled(milliseconds(1), suspicion->breaks++, kHeartbeatPeriod);
  suspicion->probe_at = std::min(suspicion->probe_at, context_.now + pause);
}

void Suspicions::on_refused(Member peer) {
  const View& view = *context_.view;
  for (Suspicion& each : suspicions_) {
    if (each.node) each.node->on_link_lost(peer);
  }
  Suspicion* suspicion = find(peer);
  if (suspicion == nullptr && heartbeats_.watches(peer)) {
    // A witness confirmed its silence when it was suspended, so the refusal needs none.
    if (!view.is_up(peer)) return council_client_.accuse(peer, true);
    suspicion = start(peer, 0);
  }
  if (suspicion == nullptr || suspicion->refused) return;
  suspicion->refused = true;
  suspicion->watcher.reset();
  suspicion->node.reset();
  suspicion->may_run = false;
  suspicion->ask_at = context_.now;
}

void Suspicions::on_view() {
  const View& view = *context_.view;
  close_if([&](const Suspicion& suspicion) {
    const auto unchanged = [&](Member who) {
      return view.is_up(who) && view.state(who.rank).since <= suspicion.epoch;
    };
    return !unchanged(suspicion.suspect) || !unchanged(context_.self);
  });
}

void Suspicions::on_own_pause() {
  close_if([](const Suspicion& suspicion) { return !suspicion.refused; });
}

bool Suspicions::is_stuck() const {
  return isolation_.is_cut_off() ||
         std::ranges::any_of(suspicions_, [](const Suspicion& suspicion) {
           return suspicion.rounds > kQuickRounds;
         });
}

Time Suspicions::tick() {
  const Time now = context_.now;
  if (isolation_.is_cut_off()) close_if([](const Suspicion& /*any*/) { return true; });
  forget_orphans_with_watchers();
  Time next = kNever;
  // By index, because asking may start further suspicions.
  for (size_t index = 0; index < suspicions_.size(); ++index) {  // NOLINT(modernize-loop-convert)
    Suspicion& due = suspicions_[index];
    const Suspicion* watcher = due.watcher ? find(*due.watcher) : nullptr;
    if (watcher != nullptr && watcher->seems_slow()) continue;
    const bool is_on_its_way =
        now < due.probed + kProbeInterval && context_.is_linked(due.suspect.rank);
    if (now >= due.probe_at || (now >= due.ask_at && !is_on_its_way)) {
      due.probe_at = kNever;
      due.probed = now;
      context_.send(due.suspect, Probe{stamp_of(now)});
    }
    if (now >= due.ask_at) ask_witnesses(due);
    Suspicion& suspicion = suspicions_[index];
    next = std::min({next, judge(suspicion), suspicion.probe_at, suspicion.ask_at});
  }
  return next;
}

bool Suspicions::same_node(Member one, Member other) const {
  return context_.layout().node_of(one.rank) == context_.layout().node_of(other.rank);
}

void Suspicions::ask(Member witness, Member suspect) {
  const Duration slack = heartbeats_.slack_asked_by(suspect);
  const auto slack_ms = static_cast<uint16_t>(slack / milliseconds(1));
  context_.send(witness, AskWitness{suspect, stamp_of(context_.now), slack_ms});
}

// They listen until the next round. None is dialed, as that would be too late.
void Suspicions::ask_co_watchers(const Suspicion& suspicion) {
  if (!suspicion.node || suspicion.node->first_heard() || suspicion.refused) return;
  const Member suspect = suspicion.suspect;
  const auto for_ms = static_cast<uint16_t>((suspicion.ask_at - context_.now) / milliseconds(1));
  for (const Member other : co_watchers_of(*context_.view, context_.self.rank, suspect.rank)) {
    if (!context_.is_linked(other.rank)) continue;
    context_.send(other, AskCoWatcher{suspect, stamp_of(context_.now), for_ms});
  }
}

void Suspicions::ask_witnesses(Suspicion& suspicion) {
  const Time now = context_.now;
  const Member suspect = suspicion.suspect;
  // Each new witness dials the suspect, so those that have answered stay.
  const bool was_answered = std::exchange(suspicion.witness_answered, false);
  if (!was_answered) suspicion.witnesses = witnesses_for(suspect.rank, suspicion.rounds);
  const Members witnesses = suspicion.witnesses;
  for (const Member witness : witnesses) ask(witness, suspect);
  if (suspicion.may_run) ask(*suspicion.node->first_heard(), suspect);
  if (!suspicion.node && !suspicion.only_blocks()) suspicion.node.emplace(context_, suspect.rank);
  // A rank that is the whole council may have outlived every witness, and then decides alone.
  const bool last_alive = suspicion.rounds > kQuickRounds && !suspicion.finding &&
                          context_.view->council() == std::vector{context_.self};
  if (witnesses.empty() || last_alive) {
    suspicion.finding = suspicion.refused ? Finding::kRefuses : Finding::kSilent;
  }
  const Duration round = kWitnessWait + slack_for_answer(suspect) + kRoundMargin;
  // Quick rounds are for finding a witness that is alive, about a node that may not be.
  const bool hurries = suspicion.rounds < kQuickRounds && !was_answered && !suspicion.seems_slow();
  suspicion.ask_at = now + (hurries ? round : std::max(round, kSlowestRound));
  ask_co_watchers(suspicion);
  suspicion.first_asked = std::min(suspicion.first_asked, now);
  if (suspicion.rounds++ > 0) return;
  context_.count("witnesses_asked");
  if (suspicion.node) probe_domain(suspicion);
  if (suspicion.depth < kMaxSuspicionDepth && !suspicion.needs_answer) {
    doubt_orphans(suspect, suspicion.depth + 1);
  }
}

// If the watcher has failed, nobody is watching the ranks that it watched.
void Suspicions::doubt_orphans(Member watcher, uint32_t depth) {
  for (const Member orphan : watched_by(*context_.view, watcher.rank)) {
    if (heartbeats_.may_be_starting(orphan) || find(orphan) != nullptr) continue;
    if (Suspicion* suspicion = start(orphan, depth)) suspicion->watcher = watcher;
  }
}

// Otherwise one late heartbeat on a full link would set off inquiries all along the ring.
void Suspicions::forget_orphans_with_watchers() {
  const auto is_watched = [&](const Suspicion& each) {
    return each.watcher && context_.view->is_up(*each.watcher) && find(*each.watcher) == nullptr;
  };
  for (auto found = std::ranges::find_if(suspicions_, is_watched); found != suspicions_.end();
       found = std::ranges::find_if(suspicions_, is_watched)) {
    close_if([orphan = found->suspect](const Suspicion& each) { return each.suspect == orphan; });
  }
}

Members Suspicions::witnesses_for(Rank suspect, uint32_t round) const {
  const View& view = *context_.view;
  const Rank self = context_.self.rank;
  Members first = first_witnesses(view, self, suspect);
  const auto is_linked = [&](Rank rank) { return context_.is_linked(rank); };
  if (round == 0 && std::ranges::any_of(first, is_linked, &Member::rank)) return first;
  // The preferred witnesses, which share no hardware with either end, may all be dead with nobody
  // left to report that. So every other late round takes any rank.
  if (round >= kQuickRounds && round % 2 == 0) {
    const uint32_t size = view.layout().size();
    const uint32_t skip = context_.random() % size;
    Members any;
    for (uint32_t steps = 0; steps < size && any.size() < kWitnesses; ++steps) {
      const Rank rank = view.ring().after(self, (skip + steps) % size);
      if (rank != self && rank != suspect && view.is_up(rank)) any.push_back(view.member(rank));
    }
    // Suspended ranks may be the only other survivors, and those wait for their dead examiners.
    const std::vector<Rank>& suspended = view.suspended();
    if (!any.empty() && !suspended.empty())
      any.push_back(view.member(suspended[skip % suspended.size()]));
    return any;
  }
  std::vector<Rank> linked = router_.neighbours();
  std::erase_if(linked, std::not_fn(is_linked));
  if (linked.empty()) return first;
  std::ranges::rotate(linked, linked.begin() + context_.random() % linked.size());
  for (const Member who : first) {
    if (std::ranges::count(linked, who.rank) == 0) linked.push_back(who.rank);
  }
  return best_witnesses(view, self, suspect, linked);
}

Duration Suspicions::slack_for_answer(Member suspect) const {
  return timeouts_.slack_for_answer(heartbeats_.slack_asked_by(suspect));
}

bool Suspicions::is_domain_mate(Rank rank, Rank suspect) const {
  const Layout& layout = context_.layout();
  return layout.domain_of(rank) == layout.domain_of(suspect) &&
         layout.node_of(rank) != layout.node_of(suspect);
}

// A domain that falls silent gets no patience. Its nodes would go in different views, each of which
// would take the rest for sound copies and keepers.
void Suspicions::probe_domain(Suspicion& suspicion) {
  const Layout& layout = context_.layout();
  const Rank suspect = suspicion.suspect.rank;
  suspicion.domain_runs = suspicion.domain_runs || is_domain_mate(context_.self.rank, suspect) ||
                          layout.nodes_in(layout.domain_of(suspect)) == 1;
  if (suspicion.domain_runs || suspicion.refused || context_.meets_queues() ||
      !context_.can_go_round(suspicion.suspect)) {
    return;
  }
  std::optional<Rank> mate;
  for (uint32_t steps = 1; steps < layout.size(); ++steps) {
    const Rank rank{(suspect.value + steps) % layout.size()};
    if (!is_domain_mate(rank, suspect) || !context_.view->is_up(rank)) continue;
    if (!mate || context_.is_linked(rank)) mate = rank;
    if (context_.is_linked(rank)) break;
  }
  if (mate) context_.send(*mate, Probe{stamp_of(context_.now)});
}

bool Suspicions::is_spare(Suspicion& suspicion) const {
  const View& view = *context_.view;
  if (!suspicion.domain_runs || stalls_.has(suspicion.suspect) || context_.meets_queues()) {
    return false;
  }
  if (suspicion.spare_in != view.epoch() && context_.can_go_round(suspicion.suspect)) {
    suspicion.spare_in = view.epoch();
  }
  return suspicion.spare_in == view.epoch();
}

// Linux frees a process's memory before it closes its sockets, so ranks that were killed together
// are found dead tens of milliseconds apart. One dead rank is no more than a crash. With a second
// gone and none answering, the node is.
Time Suspicions::judge_death(Suspicion& suspicion) {
  if (suspicion.accused_dead) return kNever;
  const std::optional<NodeCheck>& node = suspicion.node;
  if (node && node->awaits_answers()) {
    const Time due = node->began() + kKilledNodeWait + context_.slack() +
                     timeouts_.slack(heartbeats_.slack_asked_by(suspicion.suspect));
    if (context_.now < due) return due;
  }
  accuse(suspicion, true, node && node->is_silent() && node->has_lost_a_link());
  return kNever;
}

Time Suspicions::judge(Suspicion& suspicion) {
  suspicion.slack = std::max(suspicion.slack, slack_for_answer(suspicion.suspect));
  if (!suspicion.finding) return kNever;
  if (suspicion.refused && suspicion.finding == Finding::kRefuses) return judge_death(suspicion);
  if (suspicion.accused) return kNever;
  const std::optional<NodeCheck>& node = suspicion.node;
  Duration wait = kWitnessWait;
  const Time began = node ? node->began() : suspicion.first_asked;
  const Time heard =
      std::max(suspicion.witness_heard_node, node_last_heard(context_, suspicion.suspect.rank));
  if (suspicion.may_run) wait = kRunningRankWait;
  // A rank that only holds up a range is left to its watcher and to the path tests, for as long as
  // anybody hears its node.
  if (!node) wait = std::max(heard, began) - began + kRunningRankWait;
  // Once a sibling has answered, it has the last word. And a deaf node is heard too.
  if (node && !node->first_heard() && !suspicion.is_deaf && heard > began) {
    // The witnesses' next reports say whether it is still sending.
    wait = std::min(heard - began + kSlowestRound + kRoundMargin, kRunningRankWait);
  }
  // Where few probes vouch for the silence, they may all be waiting for TCP to resend a packet.
  const bool many_probes = node && node->is_silent() && node->is_broad();
  const int answers = many_probes ? 1 : kAnswersAllowed;
  wait += (suspicion.may_run ? kSlacksToStall : answers) * suspicion.slack;
  if (context_.now >= began + wait && wait < kSpareRankWait && is_spare(suspicion)) {
    wait = kSpareRankWait;
  }
  // Flow control keeps no queue that long. It has overflowed, and TCP backs off for seconds.
  wait += kWaitsPerOverflow * std::max(suspicion.slack - kHoldUp, Duration{});
  const Time due = began + wait;
  if (context_.now < due) return due;
  accuse(suspicion, false, node && node->is_silent());
  return kNever;
}

void Suspicions::accuse(Suspicion& suspicion, bool dead, bool whole_node) {
  if (suspicion.accused) council_client_.withdraw(suspicion.suspect);
  suspicion.accused = true;
  suspicion.accused_dead = dead;
  context_.count(dead ? "accused_dead" : "accused_silent");
  if (whole_node) context_.count("accused_with_its_node");
  council_client_.accuse(suspicion.suspect, dead, whole_node);
}

}  // namespace holdfast::core
