#include "protocol/replication/range.h"

#include "protocol/kademlia/placement.h"
#include "protocol/storage/board.h"

namespace holdfast::core {
namespace {

// How long a copy with no role waits to be of use in a repair.
constexpr Duration kKeepUnlisted = std::chrono::seconds(60);
// Writes to other ranges wait for the memory that such a copy, or one of a range that is down,
// would free. After this long they end Full instead. It outlasts the pause between two tries at a
// copy.
constexpr Duration kAwaitUnused = kExpectedBack / 2;

// The log is committed up to each place where the view says that a member's part begins or ends. A
// reserve must apply its part before a copy drops its tail. The list must apply them all, or its
// next primary could begin a copy before such a place, and leave out the entries in between.
Sequence committed_by_view(const RangeState& state, Member self) {
  const bool is_listed = state.lists(self);
  Sequence committed = is_listed && !state.fillers.empty() ? state.fillers.back().first - 1 : 0;
  for (const Reserve& reserve : state.reserves) {
    if (is_listed || reserve.member == self) committed = std::max(committed, reserve.last);
  }
  return committed;
}

}  // namespace

Range::Range(const Services& services, RangeId id) : services_(services), id_(id) { on_view(); }

void Range::on_view() {
  serves_scans_ = is_primary();
  const RangeState& state = services_.context.view->range(id_);
  is_served_ = services_.context.view->serves(id_);
  if (state.generation != state_.generation) begin_generation(state);
  if (primary_) primary_->repair().on_view();
  consider_discarding();
}

// Dropping the old role is what fences an old primary: nothing here answers its generation again.
void Range::begin_generation(const RangeState& state) {
  const Context& context = services_.context;
  // A deputy's gets go on to the primary, whose origins count on it to have kept them.
  const bool was_deputy = primary_ && primary_->pipeline().is_deputy();
  std::vector<Request> gets = primary_ ? primary_->take_gets() : std::vector<Request>{};
  must_step_up_ = must_step_up_ || (!(primary_ && !was_deputy) && !state_.list().empty());
  primary_.reset();
  unfinished_.clear();
  prepare_replica(state);

  absl::erase_if(awaited_, [&](const auto& pair) { return pair.second <= context.now; });
  for (const Member member : state_.list()) {
    if (!state.lists(member)) awaited_[member.rank] = context.now + context.settings.repair_delay;
  }
  state_ = state;

  ballot_ = fruitless_ballots_ = 0;
  late_leader_.reset();
  begin_term();
  // They wait for a round of the new generation, as if they had just arrived.
  if (!(is_primary() || was_deputy) || !context.view->serves(id_) || state.answers_only_saves)
    return;
  for (Request& get : gets) {
    primary_ ? primary_->on(std::move(get)) : services_.requeued.push_back(std::move(get));
  }
}

// The board changes first, so that no walk confirms a term that this rank has left.
void Range::begin_term() {
  const Context& context = services_.context;
  if (Board* board = context.host.own_board()) {
    state_.lists(context.self) ? board->post(term()) : board->withdraw(id_);
  }
  const std::unique_ptr<Follower> last = std::move(follower_);
  election_.reset();
  doubt_.reset();
  outlook_ = {};
  newest_copy_ = 0;
  services_.has_new_leader = services_.has_new_leader || ballot_ > 0;

  const std::optional<Member> next = leader();
  const bool is_first = ballot_ == 0 && state_.generation == state_.roster.since;
  if (next != context.self || ballot_ > 0) replica_.cuts.step_down();
  if (next == context.self && (is_first || !state_.roster.exists())) {
    lead({});
  } else if (next == context.self) {
    election_.emplace(services_, vote_in(term()));
  } else if (next && state_.lists(context.self)) {
    follower_ = std::make_unique<Follower>(services_, replica_, term(), *next);
    if (last) follower_->keep_values_of(*last);
    on_leader_heard();
  }
}

void Range::lead(const Mandate& mandate) {
  const Context& context = services_.context;
  if (is_primary() && std::exchange(must_step_up_, false) && context.view->codes_blocks()) {
    replica_.cuts.step_up(context.now);
  }
  cut_reader_.clear();
  primary_ = std::make_unique<Primary>(services_, replica_, term(), awaited_, block_room_, mandate);
  primary_->coded_writes().adopt(std::exchange(unfinished_, {}));
}

void Range::prepare_replica(const RangeState& state) {
  const Member self = services_.context.self;
  if (state.roster.since != state_.roster.since || !state.lists(self)) replica_.keep_after(kNoLog);
  if (state.born != state_.born) {
    const bool keeps_some = state.kept_from && state.counts_on(self);
    replica_.cuts = {};
    services_.repair.discarded.push_back(
        replica_.keep_only_from(keeps_some ? *state.kept_from : kNoLog));
    if (!keeps_some) {
      discard_recent_keys();
      replica_ = {};
    }
  }
  replica_.table.tally(services_.context.settings.limits, services_.context.layout().copies());
  if (!state.thin || state.waived || !state.lists(self)) {
    replica_.thin_log.reset();
  } else if (!replica_.thin_log) {
    replica_.thin_log = Replica::ThinLog{replica_.committed() + 1};
  }
  const Sequence committed = std::min(committed_by_view(state, self), replica_.last());
  while (replica_.committed() < committed) replica_.commit_next();
  if (contains(state.holders, self)) discard_recent_keys();
}

void Range::discard_recent_keys() {
  if (std::optional<RecentKeys> recent = std::exchange(replica_.recent, std::nullopt)) {
    services_.repair.discarded.push_back(std::move(*recent).take_memory());
  }
}

void Range::consider_discarding() {
  const Context& context = services_.context;
  const View& view = *context.view;
  // A learner may be listed by a view that it has yet to see, so it keeps what it acknowledged.
  const RangeState& state = view.range(id_);
  if (follower_ || state.counts_on(context.self) || state.roster.has_dropped(context.self) ||
      !view.is_up(context.self)) {
    discard_at_ = kNever;
    return;
  }
  const Placement wanted = view.placement(id_, [&](Rank rank) { return view.takes_roles(rank); });
  const bool is_wanted = std::ranges::count(wanted, context.self.rank) > 0;
  discard_at_ = std::min(discard_at_, is_wanted ? context.now + kKeepUnlisted : context.now);
}

void Range::on(Member from, Append&& append) {
  if (!hears(from, append.term) || !follower_) return;
  if (state_.roster.exists()) on_round(append);
  follower_->on(std::move(append));
}

void Range::on(Member from, Appended&& appended) {
  if (primary_ && appended.term.ballot == ballot_) primary_->on(from, appended);
}

void Range::on(Member from, Stage&& stage) {
  if (hears(from, stage.term) && follower_) follower_->on(std::move(stage));
}

void Range::on(Member from, Staged&& staged) {
  if (primary_ && staged.term.ballot == ballot_) primary_->on(from, staged);
}

void Range::on(Member from, CopyStart&& start) {
  const Context& context = services_.context;
  if (!hears(from, start.term)) return;
  if (learner() != nullptr && learner()->copy() == start.copy) return follower_->on(start);
  if (start.copy <= newest_copy_ || context.view->primary(id_) != from ||
      contains(state_.holders, context.self)) {
    return;
  }
  newest_copy_ = start.copy;
  if (state_.lists(context.self)) {
    if (follower_) follower_->begin_fill(start);
    return;
  }
  if (!context.view->range(id_).has_reserve(context.self)) discard_recent_keys();
  follower_ = std::make_unique<Follower>(services_, replica_, from, start);
  consider_discarding();
}

void Range::on(Member /*from*/, CopyStop&& stop) {
  if (learner() == nullptr || learner()->copy() != stop.copy || stop.term.ballot != ballot_) return;
  if (state_.lists(services_.context.self)) return follower_->stop_fill();
  const bool lacked_room = learner()->has_given_up();
  follower_.reset();
  consider_discarding();
  // The rank's other ranges need the room more than the next try needs these stale rows.
  if (lacked_room && discard_at_ != kNever) discard_at_ = services_.context.now;
}

void Range::on(Member from, CopyAsk&& ask) {
  if (primary_ && is_primary()) primary_->repair().on(from, std::move(ask));
}

void Range::on(Member /*from*/, CopyPage&& page) {
  if (learner() != nullptr && page.term.ballot == ballot_) learner()->on(std::move(page));
}

BlockRoom::Ticket Range::ask_for_room(const Request& request, uint64_t bytes) {
  return primary_ && primary_->serves() ? primary_->ask_for_room(request, bytes) : nullptr;
}

void Range::on_missed(const Stage* stage, bool is_lost) {
  if (stage == nullptr && learner() != nullptr) learner()->on_page_lost();
  if (stage != nullptr && follower_ && !is_lost) follower_->on_too_late(*stage);
}

void Range::on_link_lost(Member peer) {
  if (primary_) primary_->on_link_lost(peer);
  if (learner() != nullptr) learner()->on_link_lost(peer);
}

// A spare table may hold rows that were erased long ago. It is soon corrected or discarded.
uint64_t Range::freeing_bytes() const {
  if (is_unused() && unused_since_ <= services_.context.now - kAwaitUnused) return 0;
  return is_spare() ? replica_.memory_bytes() : replica_.freeing_bytes();
}

Time Range::flush() {
  if (is_unused()) {
    unused_since_ = std::min(unused_since_, services_.context.now);
  } else if (learner() == nullptr) {
    unused_since_ = kNever;
  }
  const Time ballot_at = primary_ ? kNever : review_ballot();
  if (primary_) return primary_->flush();
  const Time next = std::min(ballot_at, cut_reader_.tick());
  if (follower_) return std::min(next, follower_->tick());
  return replica_.cuts.is_idle() ? std::min(next, discard_at_) : next;
}

}  // namespace holdfast::core
