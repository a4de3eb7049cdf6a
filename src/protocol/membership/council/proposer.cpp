#include "protocol/membership/council/proposer.h"

#include "protocol/flow/timing.h"
#include "protocol/membership/council/canvasser.h"
#include "protocol/membership/view/seating.h"

namespace holdfast::core {
namespace {

constexpr Duration kRepeat = milliseconds(40);
constexpr Duration kSlowestRepeat = milliseconds(320);
constexpr Duration kYield = milliseconds(10);
// A recovery needs every survivor's vote. Beyond this many, it has others canvass them.
constexpr size_t kMaxAskedAtOnce = 128;
// It has less time than TCP takes to find a link cut.
constexpr uint32_t kAsksBeforeDoubt = 2;

}  // namespace

Electorate council_electorate(const View& view) {
  Electorate electorate{view.council(), majority_of(view.council().size())};
  std::ranges::sort(electorate.voters);
  return electorate;
}

void Proposer::propose(Electorate electorate, Draft draft) {
  electorate_ = std::move(electorate);
  draft_ = std::move(draft);
  enter(Phase::kYielding);
}

void Proposer::enter(Phase phase) {
  phase_ = phase;
  answered_.assign(electorate_.voters.size(), false);
  answers_ = 0;
  repeats_ = 0;
  due_ = waiting_since_ = context_.now;
}

std::vector<Member> Proposer::unanswered() const {
  std::vector<Member> missing;
  for (size_t index = 0; index < answered_.size(); ++index) {
    if (!answered_[index]) missing.push_back(electorate_.voters[index]);
  }
  return missing;
}

Time Proposer::tick() {
  while (phase_ != Phase::kIdle && context_.now >= due_) {
    if (phase_ == Phase::kDecided) {
      phase_ = Phase::kIdle;
      if (acceptor_.allows(change_)) decide_(std::exchange(change_, {}));
    } else if (phase_ == Phase::kYielding) {
      highest_round_ = std::max(highest_round_, acceptor_.promised().round) + 1;
      ballot_ = {highest_round_, context_.self};
      adopted_ = {};
      enter(Phase::kPreparing);
    } else {
      ask();
    }
  }
  return phase_ == Phase::kIdle ? kNever : due_;
}

// Repeats keep their ballot, so a round completes however slow the voters are.
void Proposer::ask() {
  const bool preparing = phase_ == Phase::kPreparing;
  due_ =
      context_.now + doubled(kRepeat, repeats_++, kSlowestRepeat) + slack_for(2, context_.slack());
  const Prepare prepare{ballot_};
  const Accept accept = preparing ? Accept{} : Accept{ballot_, change_, electorate_.excluded};
  const std::vector<Member> missing = unanswered();
  if (missing.size() > kMaxAskedAtOnce) {
    canvass(context_.layout().root(), {ballot_, preparing ? std::nullopt : std::optional(accept)});
  } else {
    for (const Member voter : missing) {
      MembershipMessage message =
          preparing ? MembershipMessage(prepare) : MembershipMessage(accept);
      if (electorate_.excluded.empty()) {
        context_.send(voter, std::move(message));
      } else {
        if (repeats_ > kAsksBeforeDoubt) context_.detours.doubt(voter, context_.now);
        send_to_voter(context_, voter, std::move(message));
      }
    }
  }
  if (!std::ranges::binary_search(missing, context_.self)) return;
  on_vote(context_.self, preparing ? acceptor_.answer(prepare) : acceptor_.answer(accept));
}

// The ranks of a small block have links to each other. One of them is asked for all: each in turn,
// and only those that have voted if there are any, as the others may be dead.
void Proposer::canvass(Block block, const Canvass& question) {
  const Layout& layout = context_.layout();
  if (block.size() > kMaxAskedAtOnce) {
    canvass(layout.half(block, false), question);
    return canvass(layout.half(block, true), question);
  }
  const auto& voters = electorate_.voters;
  std::vector<Rank> missing;
  std::vector<Rank> voted;
  for (uint32_t place = block.begin; place < block.end; ++place) {
    const Rank rank = layout.by_id()[place];
    const auto voter = std::ranges::lower_bound(voters, rank, {}, &Member::rank);
    if (voter == voters.end() || voter->rank != rank || *voter == context_.self) continue;
    (answered_[voter - voters.begin()] ? voted : missing).push_back(rank);
  }
  if (missing.empty()) return;
  const std::vector<Rank>& helpers = voted.empty() ? missing : voted;
  const Member helper = context_.view->member(helpers[(repeats_ - 1) % helpers.size()]);
  if (repeats_ > kAsksBeforeDoubt) context_.detours.doubt(helper, context_.now);
  send_to_voter(context_, helper, Canvass{question.ballot, question.accept, std::move(missing)});
}

// The promises go first, so that what they have accepted is known before the last vote counts.
void Proposer::on_tally(Tally&& tally) {
  const auto count = [&](Rank voter, MembershipMessage&& vote) {
    if (voter.value < context_.layout().size())
      on_vote(context_.view->member(voter), std::move(vote));
  };
  for (PromiseOf& each : tally.promises) count(each.voter, std::move(each.promise));
  for (const Rank voter : tally.voters) {
    count(voter, tally.accepted ? MembershipMessage(Accepted{tally.ballot})
                                : MembershipMessage(Promise{tally.ballot}));
  }
}

bool Proposer::count_vote(Member from) {
  const auto& voters = electorate_.voters;
  const auto found = std::ranges::lower_bound(voters, from);
  if (found == voters.end() || *found != from || answered_[found - voters.begin()]) return false;
  answered_[found - voters.begin()] = true;
  ++answers_;
  return true;
}

void Proposer::on_vote(Member from, MembershipMessage&& vote) {
  if (phase_ != Phase::kPreparing && phase_ != Phase::kAccepting) return;
  if (auto* promise = std::get_if<Promise>(&vote)) {
    on_promise(from, std::move(*promise));
  } else if (const auto* accepted = std::get_if<Accepted>(&vote)) {
    if (phase_ != Phase::kAccepting || accepted->ballot != ballot_) return;
    if (count_vote(from) && answers_ == electorate_.quorum) enter(Phase::kDecided);
  } else if (const auto* outbid = std::get_if<Outbid>(&vote); outbid->by > ballot_) {
    context_.count("ballot_outbid");
    highest_round_ = std::max(highest_round_, outbid->by.round);
    enter(Phase::kYielding);
    // The seats of a dead council can only get in the way of a recovery, which needs every vote.
    const bool recovers = !electorate_.excluded.empty();
    const Duration yield =
        recovers ? doubled(kYield, defeats_++, 4 * kYield)
                 : doubled(kYield + slack_for(2, context_.slack()), defeats_++, kCallDeadline);
    due_ += yield + Duration(context_.random() % yield.count());
  }
}

void Proposer::on_promise(Member from, Promise&& promise) {
  if (phase_ != Phase::kPreparing || promise.ballot != ballot_ || !count_vote(from)) return;
  if (promise.accepted > adopted_ && (promise.change.fork || !electorate_.forks)) {
    adopted_ = promise.accepted;
    change_ = std::move(promise.change);
  }
  if (answers_ < electorate_.quorum) return;
  if (adopted_.round > 0) {
    context_.count("accepted_change_adopted");
  } else if (std::optional<Change> change = draft_()) {
    change_ = std::move(*change);
    change_.author = context_.self;
  } else {
    return stop();
  }
  enter(Phase::kAccepting);
}

void Proposer::on_view() {
  stop();
  highest_round_ = 0;
  defeats_ = 0;
}

}  // namespace holdfast::core
