#include "protocol/membership/lifecycle/recoveries.h"

#include <set>

#include "protocol/flow/timing.h"
#include "protocol/membership/lifecycle/old_values.h"
#include "protocol/membership/lifecycle/strangers.h"
#include "protocol/membership/view/seating.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr Duration kProbePause = milliseconds(50);
constexpr size_t kProbeRounds = 10;
// Rounds take the nodes in turn, so that a long list costs few descriptors at a time.
constexpr size_t kProbesInRound = 64;
// More dials to the silent would use up this rank's budget. The command has dialed them all.
constexpr size_t kMostNodesDialed = 8;

bool has_recoveries(const View& view, const std::vector<Recovery>& recoveries, Epoch since) {
  const auto changes = view.last_changes(view.epoch().value - since.value);
  return std::ranges::any_of(changes,
                             [&](const Change& change) { return change.recoveries == recoveries; });
}

// A recovery may need every seat that is left, and has no time to wait for TCP to find a link cut.
void doubt_links_to_seats(const Context& context, const Recovery& recovery) {
  for (const Member seat : context.view->council()) {
    if (seat != context.self && !std::ranges::binary_search(recovery.dead, seat.rank)) {
      context.detours.doubt(seat, context.now);
    }
  }
}

}  // namespace

void Recoveries::on_call(CallId id, const Call& call, ProbeAnswer::Work own) {
  std::optional<Recovery> recovery = decode_value<Recovery>(call.value);
  const auto unknown = [&](Rank rank) { return rank.value >= context_.layout().size(); };
  if (!recovery || std::ranges::any_of(recovery->dead, unknown)) {
    return context_.host.complete(id, {Status::kInvalid});
  }
  if (attempt_) return context_.host.complete(id, {Status::kUnavailable});
  std::vector<Rank>& dead = recovery->dead;
  std::ranges::sort(dead);
  dead.erase(std::unique(dead.begin(), dead.end()), dead.end());
  std::set<Member> willing;
  if (own != ProbeAnswer::Work::kMustGo) willing.insert(context_.self);
  begin(id, {.recoveries = {{dead, recovery->reset_lost, recovery->accept_old_values}}}, *recovery,
        std::move(willing));
}

void Recoveries::force_join(const Join& join) {
  Change change{.joins = {join, join}};
  change.joins.front().confirmed = false;
  change.joins.back().confirmed = true;
  if (!attempt_) begin(std::nullopt, std::move(change), {{join.replaces.rank}});
}

void Recoveries::begin(std::optional<CallId> id, Change change, Recovery request,
                       std::set<Member> willing) {
  const Time now = context_.now;
  const View& view = *context_.view;
  attempt_ = {.id = id,
              .change = std::move(change),
              .request = std::move(request),
              .willing = std::move(willing),
              .first_epoch = view.epoch(),
              .began = now,
              .deadline = now + context_.settings.call_deadline,
              .due = now};
  if (id) find_known_dead();
  std::vector<Member> leavers;
  if (risks_old_values()) leavers = surviving_leavers(all_dead(), view);
  std::erase(leavers, context_.self);
  // An answer from a restart, a leaver or a rank that is taken for dead may make the flag needless.
  const bool may_learn_more =
      !unseen_restarts().empty() || !leavers.empty() || !attempt_->known_dead.empty();
  if (!may_learn_more && risks_old_values()) return end(Status::kCancelled);
  if (std::ranges::binary_search(attempt_->request.dead, context_.self.rank)) {
    return end(Status::kConflict, {context_.self.rank});
  }
  to_probe_ = std::move(leavers);
  std::vector<Rank> declared = attempt_->request.dead;
  // The ranks that are up come first. Any other that lives would have asked to come back.
  std::ranges::stable_partition(declared, [&](Rank rank) { return view.is_up(rank); });
  std::set<NodeId> dialed;
  for (const Rank rank : declared) {
    if (context_.is_linked(rank) ||
        (dialed.size() < kMostNodesDialed && dialed.insert(view.layout().node_of(rank)).second)) {
      to_probe_.push_back(view.member(rank));
    }
  }
  std::ranges::copy(attempt_->known_dead, std::back_inserter(to_probe_));
}

std::vector<Restart> Recoveries::unseen_restarts() const {
  std::vector<Restart> unseen;
  std::ranges::copy_if(attempt_->request.restarts, std::back_inserter(unseen),
                       [&](const Restart& each) { return is_unseen(each, *context_.view); });
  return unseen;
}

// A rank that this view calls dead may have been restarted since. Only the record can rule that
// out, so without one the user has to name it. One that was named to a recovery which this rank has
// accepted, and which never finished, needs no naming again.
void Recoveries::find_known_dead() {
  const View& view = *context_.view;
  const Recovery& request = attempt_->request;
  std::vector<bool> restarted(view.layout().size(), request.notes_are_missing);
  for (const Restart& restart : unseen_restarts()) restarted[restart.member.rank.value] = true;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    const Member who = view.member(rank);
    if (rank == context_.self.rank || std::ranges::binary_search(request.dead, rank)) continue;
    if ((view.is_dead(who) && !restarted[rank.value]) || !acceptor_.listens_to(who, view)) {
      attempt_->known_dead.push_back(who);
    }
  }
  // A council that still decides asks nobody else.
  if (council_survives(all_dead())) attempt_->known_dead.clear();
}

bool Recoveries::survives(Member who, const Recovery& recovery) const {
  return !std::ranges::binary_search(recovery.dead, who.rank) &&
         (who == context_.self || !context_.view->is_dead(who));
}

bool Recoveries::council_survives(const Recovery& recovery) const {
  const std::vector<Member>& seats = context_.view->council();
  const auto left =
      std::ranges::count_if(seats, [&](Member who) { return survives(who, recovery); });
  return static_cast<size_t>(left) >= majority_of(seats.size());
}

Recovery Recoveries::all_dead() const {
  Recovery all = attempt_->request;
  for (const Member who : attempt_->known_dead) all.dead.push_back(who.rank);
  std::ranges::sort(all.dead);
  return all;
}

// A forced join has no flag to ask for. It rests on proof that the old process has ended.
bool Recoveries::risks_old_values() const {
  return attempt_->id && !attempt_->request.accept_old_values &&
         dead_could_have_written(all_dead(), *context_.view, attempt_->willing);
}

// Any message will do, as the probes may be stuck on a link that a cut has stalled. One from a rank
// that has died since only makes the user name it. A drained process may run on, but never votes.
void Recoveries::on_heard(Member from) {
  if (!attempt_ || attempt_->proposing || context_.view->state(from.rank).is_drained_out()) return;
  std::erase(attempt_->known_dead, from);
}

void Recoveries::on_probe_answer(Member from, Time sent, ProbeAnswer::Work work) {
  if (!attempt_ || sent < attempt_->began) return;
  if (work != ProbeAnswer::Work::kMustGo) attempt_->willing.insert(from);
  if (!std::ranges::binary_search(attempt_->request.dead, from.rank)) return;
  if (std::ranges::count(attempt_->answering, from.rank) == 0) {
    attempt_->answering.push_back(from.rank);
  }
}

// A rank that restarted in a view which only it and the dead know is not in this one, and has no
// vote. So the recovery waits until that view is fetched, or it would shut that rank out.
void Recoveries::on_later_view(Member from, Epoch epoch) {
  if (!attempt_ || !attempt_->id || std::ranges::binary_search(attempt_->request.dead, from.rank))
    return;
  attempt_->heard_of = std::max(attempt_->heard_of, epoch);
}

void Recoveries::on_view() {
  if (!attempt_) return;
  const View& view = *context_.view;
  const Change& wanted = attempt_->change;
  if (wanted.joins.empty() ? has_recoveries(view, wanted.recoveries, attempt_->first_epoch)
                           : !view.is_current(wanted.joins.front().replaces)) {
    return end(Status::kOk);
  }
  // A new era changes the next incarnation. The join can then never apply, and its process asks
  // anew.
  if (!wanted.joins.empty() && view.admission_of(wanted.joins.front()) == Admission::kOutdated) {
    return end(Status::kConflict);
  }
  std::erase_if(attempt_->known_dead, [&](Member who) {
    return view.state(who.rank).standing != Standing::kDead || !view.is_current(who);
  });
  if (attempt_->proposing && risks_old_values()) return end(Status::kCancelled);
  // The user declared the processes that were probed dead, not their replacements.
  for (const Rank rank : attempt_->request.dead) {
    const bool came_back = view.is_up(rank) && view.state(rank).since > attempt_->first_epoch;
    if (came_back) return end(Status::kConflict, {rank});
  }
}

void Recoveries::on_own_pause() {
  if (attempt_ && !attempt_->proposing) attempt_->probes = 0;
}

void Recoveries::end_all(Status status) {
  if (attempt_) end(status);
}

void Recoveries::end(Status status, const std::vector<Rank>& ranks) {
  if (has_proposer()) proposer_.stop();
  const std::optional<CallId> id = std::exchange(attempt_, std::nullopt)->id;
  if (id) context_.host.complete(*id, {.status = status, .value = encode_value(ranks)});
}

Time Recoveries::tick() {
  if (!attempt_) return kNever;
  const Time now = context_.now;
  if (now >= attempt_->deadline) {
    std::vector<Rank> missing;
    if (has_proposer()) {
      for (const Member voter : proposer_.unanswered()) {
        if (!std::ranges::binary_search(attempt_->request.dead, voter.rank))
          missing.push_back(voter.rank);
      }
    }
    end(has_proposer() ? Status::kUnknown : Status::kUnavailable, missing);
    return kNever;
  }
  if (attempt_->proposing) {
    if (proposer_.idle()) propose();
  } else if (now >= attempt_->due) {
    if (!attempt_->answering.empty()) {
      context_.count("recovery_refused");
      end(Status::kConflict, std::vector(attempt_->answering));
      return kNever;
    }
    if (!may_propose()) {
      probe();
    } else if (risks_old_values()) {
      end(Status::kCancelled);
      return kNever;
    } else {
      propose();
    }
  }
  return std::min(attempt_->due, attempt_->deadline);
}

bool Recoveries::may_propose() const {
  if (!attempt_->id) return true;
  const bool probed =
      attempt_->probes >= kProbeRounds || (to_probe_.empty() && unseen_restarts().empty());
  return probed && context_.view->epoch() >= attempt_->heard_of;
}

void Recoveries::probe() {
  const size_t count = std::min(to_probe_.size(), kProbesInRound);
  for (size_t index = 0; index < count; ++index) {
    const Member who = to_probe_[(attempt_->probes * count + index) % to_probe_.size()];
    context_.send(who, Probe{stamp_of(context_.now)});
  }
  // A restart that still runs has a later view, in which nothing may have to be given up.
  const std::vector<Restart> unseen = unseen_restarts();
  const size_t asked = std::min(unseen.size(), kProbesInRound);
  for (size_t index = 0; index < asked; ++index) {
    const Restart& restart = unseen[(attempt_->probes * asked + index) % unseen.size()];
    if (restart.address != Address{}) ask_stranger(context_, restart.member, restart.address);
  }
  ++attempt_->probes;
  attempt_->due = context_.now + kProbePause;
}

void Recoveries::propose() {
  const View& view = *context_.view;
  const Recovery all = all_dead();
  const auto declared = [&](Rank rank) { return std::ranges::binary_search(all.dead, rank); };
  // This view may be old, and a rank that it calls dead may have come back and know a later one.
  // A forced join is exempt: the other seat of two has had a part in every decision.
  const auto must_vote = [&](Member who) {
    const bool seated = std::ranges::count(view.council(), who.rank, &Member::rank) > 0;
    return attempt_->id || seated ? !declared(who.rank) : survives(who, all);
  };
  Change change = attempt_->change;
  Electorate electorate = council_electorate(view);
  doubt_links_to_seats(context_, all);
  if (!council_survives(all)) {
    context_.count("recovery_without_council");
    electorate = {.forks = dead_could_have_decided(all, view)};
    if (electorate.forks) {
      const auto tag = static_cast<uint32_t>(context_.random());
      change.fork = {view.epoch(), {view.epoch().era.count + 1, tag}};
    }
    std::vector<Rank> incumbents;
    for (const Member seat : view.council()) incumbents.push_back(seat.rank);
    for (uint32_t index = 0; index < view.layout().size(); ++index) {
      const Member who = view.member({index});
      if (!must_vote(who)) {
        electorate.excluded.push_back(who.rank);
        continue;
      }
      electorate.voters.push_back(who);
      if (!view.is_up(who)) change.resumed.push_back(who);
    }
    electorate.quorum = electorate.voters.size();
    const auto eligible = [&](Rank rank) { return must_vote(view.member(rank)); };
    for (const Rank rank : seat_council(view.layout(), incumbents, eligible)) {
      change.council.push_back(view.member(rank));
    }
  }
  const auto lowering =
      lowering_by(change, view, [&](Member who) { return context_.has_exited(who); });
  attempt_->proposing = !lowering || context_.host.put_on_record(*lowering);
  attempt_->due = attempt_->proposing ? kNever : context_.now + kProbePause;
  if (attempt_->proposing) proposer_.propose(std::move(electorate), [change] { return change; });
}

}  // namespace holdfast::core
