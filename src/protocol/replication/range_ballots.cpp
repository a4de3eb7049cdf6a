// How a range's holders choose which of them leads, within one generation.
//
// An origin whose call is late sends it to a follower, which passes it on. If the leader gives no
// sign of life, that follower stands for its next ballot, and leads as a deputy. The view's primary
// stands again as soon as it is a player, since only it serves blocks, snapshots and repair. It
// also stands if it hears no leader, so every failed election is followed by another.
#include "protocol/replication/range.h"

#include "protocol/membership/view/rosters.h"

namespace holdfast::core {
namespace {

constexpr uint32_t kMostHedgesOut = 2;  // For which the leader has yet to give a sign.
// Holders that disagree on the leader pass a call round for a moment.
constexpr size_t kMostPasses = 12;
constexpr Duration kSilenceOfDeputy = milliseconds(400);
constexpr Duration kSilenceOnBench = milliseconds(1600);  // A deputy probes it more often.
constexpr Duration kLateAgainWithin = seconds(3);
constexpr Duration kLongestPatience = seconds(2);

}  // namespace

// As far as this rank knows. Only an election tells for certain.
bool Range::is_player(Member who) const {
  const std::optional<Lineup> lineup = services_.lineups.find(id_);
  return !lineup || contains(lineup->players, who);
}

bool Range::hears(Member from, Term term) {
  if (term.ballot > ballot_) enter_ballot(term.ballot);
  if (term.ballot == ballot_) return true;
  services_.context.count("old_ballot_refused");
  services_.context.send(from, SignOfLife{this->term()});
  return false;
}

void Range::enter_ballot(uint32_t ballot) {
  const Context& context = services_.context;
  std::vector<Request> calls = doubt_ ? doubt_->take_hedges() : std::vector<Request>{};
  if (primary_) {
    context.count("leader_outbid");
    std::ranges::move(primary_->take_gets(), std::back_inserter(calls));
    unfinished_ = primary_->coded_writes().unfinished();
    primary_->send_back();
    primary_.reset();
    // It forgets which cuts are away.
    must_step_up_ = must_step_up_ || !replica_.cuts.is_idle();
  }
  std::ranges::move(calls, std::back_inserter(services_.requeued));
  const bool was_primary_leading = leader() == context.view->primary(id_);
  ballot_ = ballot;
  ++fruitless_ballots_;
  if (leader() == context.view->primary(id_)) {
    handed_back_at_ = context.now;
  } else if (was_primary_leading) {
    relapses_ = context.now < handed_back_at_ + kLateAgainWithin ? relapses_ + 1 : 0;
  }
  begin_term();
  consider_discarding();
}

void Range::on_round(const Append& append) {
  if (append.writers_epoch) services_.replier.note_epoch(*append.writers_epoch);
  if (append.lineup) {
    services_.lineups.note(id_, *append.lineup);
    services_.post_benched(term(), [&](Member who) { return !is_player(who); });
  }
  if (append.round >= outlook_.round) {
    outlook_.round = append.round;
    outlook_.is_pledged = append.is_final;
  }
  fruitless_ballots_ = 0;
  on_leader_heard();
  if (is_primary() && is_player(services_.context.self)) outlook_.stand_at = services_.context.now;
}

void Range::on_leader_heard() {
  const Context& context = services_.context;
  doubt_.reset();
  outlook_.stand_at = kNever;
  if (!is_primary()) return;
  const Duration silence = is_player(context.self) ? kSilenceOfDeputy : kSilenceOnBench;
  outlook_.stand_at = context.now + silence + context.slack();
}

bool Range::is_too_early(const Request& request) const {
  if (primary_ || !state_.roster.exists()) return false;
  return leader() == services_.context.self || (is_primary() && !request.is_small_call());
}

bool Range::passes_on(Request& request) {
  const Context& context = services_.context;
  if (request.hedge == Hedge::kToLeader && !request.path.hops.empty()) {
    context.send(request.path.hops.back(), SignOfLife{term()});
    request.hedge = Hedge::kNone;
  }
  // A deputy passes its gets on to the next generation. All else is refused, as by any follower.
  if (request.generation != state_.generation && request.op != Op::kGet) return false;
  if (!follower_ || !state_.lists(context.self) || !request.is_small_call() ||
      !context.view->has_ballots(id_) || request.path.hops.size() >= kMostPasses) {
    return false;
  }
  // A benched primary may be slow. Sending the origin on costs it half as many messages.
  if (is_primary() && !is_player(context.self) && request.path.deputy < ballot_ &&
      !request.path.is_hedge && request.path.sharing != Sharing::kMerged) {
    request.path.deputy = ballot_;
    services_.replier.pass_back({std::move(request.path), Verdict::kMoved});
    return true;
  }
  if (request.hedge == Hedge::kToFollower) {
    doubt_leader(request);
    // The leader is silent, or has more calls than it can serve.
    if (context.now >= outlook_.hedge_passed_at + kHoldUp) outlook_.hedges_out = 0;
    if (outlook_.hedges_out >= kMostHedgesOut) return true;
    ++outlook_.hedges_out;
    outlook_.hedge_passed_at = context.now;
    request.hedge = Hedge::kToLeader;
  }
  context.count("call_passed_to_leader");
  request.path.hops.push_back(context.self.rank);
  request.target = leader()->rank;
  request.note_departure(context.now);
  context.send(leader()->rank, std::move(request));
  return true;
}

// Candidates that keep outbidding each other, or a primary that is late again and again, get more
// and more time. That leaves the primary time for its other work.
void Range::doubt_leader(const Request& hedge) {
  const Context& context = services_.context;
  if (!is_player(context.self) || !can_bench(*context.view, id_)) return;
  Members others = state_.holders;
  others.erase(std::ranges::find(others, *leader()));
  if (leaves_a_lone_copy(*context.view, id_, others)) {
    services_.membership.on_stalled_by(*leader(), context.now - kHeartbeatPeriod);
    return;
  }
  if (!doubt_) {
    const bool is_relapse =
        leader() == context.view->primary(id_) && context.now < handed_back_at_ + kLateAgainWithin;
    const uint32_t doublings = fruitless_ballots_ + (is_relapse ? relapses_ : 0);
    doubt_.emplace(services_, term(), doubled(services_.patience(), doublings, kLongestPatience));
  }
  doubt_->keep(hedge);
  services_.replier.pass_back({hedge.path, Verdict::kHedgeTaken});
  services_.membership.on_stalled_by(*leader(), doubt_->began());
}

void Range::stand(std::optional<Member> late) {
  const Context& context = services_.context;
  outlook_.stand_at = kNever;
  if (outlook_.is_pledged || !context.view->has_ballots(id_) || !state_.lists(context.self)) return;
  Term next = term();
  do {
    ++next.ballot;
  } while (context.view->leader(next) != context.self);
  // The primary can always have the last word.
  if (next.ballot > (is_primary() ? kLastBallot : kLastBallot / 4 * 3)) return;
  context.count(is_primary() ? "lead_taken_back" : "takeover_begun");
  late_leader_ = late;
  enter_ballot(next.ballot);
}

void Range::on(Member from, AskVote&& ask) {
  if (!hears(from, ask.term)) return;
  services_.context.send(from, vote_in(ask.term));
}

void Range::on(Member from, Vote&& vote) {
  if (election_ && vote.term.ballot == ballot_) election_->on(from, vote);
}

void Range::on(Member from, Noted&& noted) {
  if (primary_ && noted.term.ballot == ballot_) primary_->on(from, noted);
}

void Range::on(Member from, Doubting&& doubting) {
  const Context& context = services_.context;
  if (!hears(from, doubting.term)) return;
  const bool has_heard = context.last_heard(*leader()) > context.now - doubting.silence;
  context.send(from, SignOfLife{term(), doubting.stamp, has_heard});
}

void Range::on(Member from, SignOfLife&& sign) {
  if (sign.term.ballot > ballot_) enter_ballot(sign.term.ballot);
  if (sign.term.ballot != ballot_) return;
  if (leader() == from && outlook_.hedges_out > 0) --outlook_.hedges_out;
  if (!doubt_) return;
  leader() == from || sign.has_heard_leader ? doubt_.reset() : doubt_->on(from, sign);
}

void Range::on(Member from, Summons&& summons) {
  if (hears(from, summons.term)) stand(std::nullopt);
}

// Without ballots, nobody else can lead in this generation. And what follows from a list that does
// not serve, such as a fill, counts on each of its members to have every write.
void Range::on_elected() {
  const Context& context = services_.context;
  const Election election = *std::exchange(election_, std::nullopt);
  const Lineup& lineup = election.newest();
  const bool has_ballots = context.view->has_ballots(id_);
  if (has_ballots && lineup.generation == state_.generation && lineup.ballot > ballot_) {
    return enter_ballot(lineup.ballot);
  }
  services_.lineups.note(id_, lineup);
  const bool is_excused = context.view->range(id_).excuses_the_gone;
  if (has_ballots ? contains(lineup.players, context.self)
                  : lineup.has_all(state_.holders) && !is_excused) {
    if (late_leader_ && election.has_voted(*late_leader_)) late_leader_.reset();
    fruitless_ballots_ = 0;
    services_.has_new_leader = true;
    return lead({lineup, std::exchange(late_leader_, std::nullopt), relapses_});
  }
  if (!has_ballots) {
    context.count("lineup_listed");
    return services_.membership.promote(
        {.range = id_,
         .generation = state_.generation,
         .holders = is_excused ? election.players_by_users_word() : lineup.players,
         .is_lineup = true});
  }
  context.count("candidate_was_benched");
  Members players;
  std::ranges::copy_if(state_.holders, std::back_inserter(players),
                       [&](Member who) { return contains(lineup.players, who); });
  const auto voter =
      std::ranges::find_if(players, [&](Member who) { return election.has_voted(who); });
  if (!players.empty()) {
    context.send(voter != players.end() ? *voter : players[context.random() % players.size()],
                 Summons{term()});
  }
  on_leader_heard();
}

Time Range::review_ballot() {
  const Time now = services_.context.now;
  if (doubt_ && doubt_->is_over()) doubt_.reset();
  const Time late_at = doubt_ && !outlook_.is_pledged ? doubt_->tick() : kNever;
  if (now >= late_at) {
    stand(leader());
    doubt_.reset();
  } else if (now >= outlook_.stand_at) {
    stand(std::nullopt);
  }
  if (election_ && election_->is_complete()) on_elected();
  if (election_) return election_->tick();
  return std::min(doubt_ ? late_at : kNever, outlook_.stand_at);
}

}  // namespace holdfast::core
