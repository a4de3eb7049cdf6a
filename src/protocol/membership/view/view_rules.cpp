// How a Change turns one view into the next. Replication's safety rests on two rules here:
// a list is replaced only by one that meets the floor, and a range's generation rises whenever
// its list changes or one of its members goes up or down. view_lists.cpp makes the new lists.

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/checksum.h"
#include "protocol/kademlia/placement.h"
#include "protocol/membership/view/release.h"
#include "protocol/membership/view/restoring.h"
#include "protocol/membership/view/rosters.h"
#include "protocol/membership/view/view.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

// Older or heavier changes are forgotten, and a rank that needs them is sent a whole view.
constexpr size_t kMaxHistory = 512;
constexpr size_t kMaxHistoryEntries = size_t{1} << 15;
constexpr size_t kMostEndedWell = 256;  // Besides one for each rank.

size_t entries_in(const Change& change) {
  return change.silent.size() + change.dead.size() + change.resumed.size() +
         change.finished.size() + change.joins.size() + change.promotions.size() +
         change.loads.size() + change.leaves.size() + change.exited.size() + change.sighted.size() +
         change.thin.size() + change.thin_ends.size();
}

void set_standing(RankState& rank, Standing standing, Epoch epoch) {
  if (rank.standing == Standing::kDead && !rank.counts_for_floor()) rank.was_out = true;
  rank.standing = standing;
  rank.since = epoch;
  rank.bad_path.reset();
  rank.is_gone = false;
  if (standing == Standing::kUp) rank.claimant = 0;
}

void depart(RankState& leaver, Departure step, Epoch epoch) {
  if (leaver.departure == Departure::kNone) leaver.leaving_since = epoch;
  leaver.departure = std::max(leaver.departure, step);
}

// How a set of ranks is spread over nodes and domains.
class Spread {
 public:
  explicit Spread(const Layout& layout)
      : layout_(layout), in_node_(layout.node_count()), in_domain_(layout.domain_count()) {}

  void add(Rank rank) {
    if (in_node_[layout_.node_of(rank).value]++ == 0) ++span_.nodes;
    if (in_domain_[layout_.domain_of(rank).value]++ == 0) ++span_.domains;
  }
  void remove(Rank rank) {
    if (--in_node_[layout_.node_of(rank).value] == 0) --span_.nodes;
    if (--in_domain_[layout_.domain_of(rank).value] == 0) --span_.domains;
  }
  // Whether `other` would bring the set closer to `floor`.
  [[nodiscard]] bool needs(Rank other, Floor floor) const {
    return (span_.nodes < floor.nodes && in_node_[layout_.node_of(other).value] == 0) ||
           (span_.domains < floor.domains && in_domain_[layout_.domain_of(other).value] == 0);
  }

 private:
  const Layout& layout_;
  std::vector<uint32_t> in_node_;
  std::vector<uint32_t> in_domain_;
  Floor span_;
};

// A restarted leaver counts for the floor again. A fill that was planned without it must not end
// below that, as the reserves would be let go.
void replan_fills(const View& view, std::vector<RangeState>& ranges, const Change& change,
                  bool stayers_have_changed) {
  if (change.joins.empty() || !stayers_have_changed) return;
  for (RangeState& range : ranges) {
    if (!range.fillers.empty() && !view.meets_floor(range.list())) {
      range.generation = range.generation.next();
    }
  }
}

}  // namespace

void View::apply(const Change& change) {
  const Epoch before = std::exchange(epoch_, epoch_after(change));
  if (before.era != epoch_.era) begin_era(before);
  apply_reports(restore_, change.loads, *layout_);
  const auto exists = [&](Member who) { return who.rank.value < ranks_.size(); };
  if (!change.council.empty() && std::ranges::all_of(change.council, exists)) {
    council_ = change.council;
  }

  keep_stranded_down(change);
  const std::optional<Floor> stayed = staying_;
  const std::vector<Member> moved = apply_standings(change);
  const bool recovering = !change.recoveries.empty();
  if (recovering) lower_floor();
  if (!moved.empty() || recovering) {
    std::vector<bool> rank_moved(ranks_.size());
    for (const Member who : moved) rank_moved[who.rank.value] = true;
    for (RangeState& range : ranges_) {
      const bool affected = std::ranges::any_of(range.list(), [&](Member who) {
        return rank_moved[who.rank.value] && std::ranges::binary_search(moved, who);
      });
      const bool dropped = (affected || recovering) && drop_suspended(range);
      if (affected || dropped) range.generation = range.generation.next();
    }
  }
  replan_fills(*this, ranges_, change, staying_ != stayed);
  for (const Promotion& promotion : change.promotions) apply_promotion(promotion);
  if (std::ranges::any_of(change.recoveries, &Recovery::reset_lost)) reset_lost();
  review_ranges(change);
  if (recovering) waive_floor();
  raise_floor();
  confirm_spare_leavers();
  for (const GuestLife& life : change.lives) apply_life(life);
  apply_thin(change);
  apply_closing(change);
  last_holders_.reset();
  has_urgent_copies_.reset();
  remember(change);
}

void View::review_ranges(const Change& change) {
  const bool accepts_old_values =
      std::ranges::any_of(change.recoveries, &Recovery::accept_old_values);
  for (RangeId id; id.value < ranges_.size(); id = id.next()) {
    if (accepts_old_values && is_undecidable(*this, id)) {
      ranges_[id.value].excuses_the_gone = true;
      ranges_[id.value].generation = range(id).generation.next();
    }
    if (!range(id).roster.dropped.empty() && is_lost(id)) renew_roster(id);
    if (range(id).fillers.empty()) continue;
    prune_reserves(id);
    reset_if_given_up(id);
  }
}

void View::apply_life(const GuestLife& life) {
  if (!has_yet_to_admit(life)) return;
  std::erase_if(lives_, [&](const GuestLife& each) { return each.member == life.member; });
  lives_.insert(std::ranges::lower_bound(lives_, life), life);
}

// The views that are given up may have given out versions that no survivor knows. A new offset
// keeps those from recurring. The skip only keeps later versions above them, as far as a guess can.
void View::begin_era(Epoch last_of_old) {
  constexpr uint32_t kSkip = 1024;
  constexpr uint32_t kSkipsBelow = uint32_t{1} << (62 - kSequenceBits);  // Half of all there are.
  era_ends_.push_back(last_of_old);
  version_offset_ = hash_of(encode(epoch_) + encode(version_offset_)) % kVersionOffsets;
  for (RangeState& range : ranges_) {
    range.generation.value += range.generation.value < kSkipsBelow ? kSkip : 1;
  }
}

std::vector<Member> View::apply_standings(const Change& change) {
  std::map<Member, bool> was_up;
  const auto set = [&](Member who, Standing standing) {
    if (!is_current(who) || state(who.rank).standing == standing) return;
    was_up.try_emplace(who, is_up(who));
    set_standing(ranks_[who.rank.value], standing, epoch_);
  };
  const auto set_dead = [&](Member who, bool is_gone) {
    set(who, Standing::kDead);
    if (is_gone && is_current(who)) ranks_[who.rank.value].is_gone = true;
  };
  for (const Member who : change.resumed) set(who, Standing::kUp);
  for (const Member who : change.silent) {
    if (is_up(who)) set(who, Standing::kSilent);
  }
  for (const auto& [who, path] : change.bad_paths) {
    if (is_current(who) && !is_up(who)) ranks_[who.rank.value].bad_path = path;
  }
  for (const Member who : change.dead) set_dead(who, false);
  for (const Member who : change.exited) set_dead(who, true);
  const auto exists = [&](Rank rank) { return rank.value < ranks_.size(); };
  for (const Recovery& recovery : change.recoveries) {
    for (const Rank rank : recovery.dead | std::views::filter(exists)) {
      set_dead(member(rank), true);
    }
  }
  apply_departures(change);
  for (const Member who : releasable(*this, change.leaves)) {
    ranks_[who.rank.value].departure = Departure::kReleased;
    set_dead(who, true);
  }
  last_holders_.reset();
  apply_joins(change, set_dead);
  for (const Drain& drain : change.drains) apply_drain(drain);
  if (!was_up.empty() || !change.joins.empty() || !change.leaves.empty() ||
      !change.drains.empty()) {
    index_suspended();
  }

  std::erase_if(was_up, [&](const auto& entry) { return entry.second == is_up(entry.first); });
  const auto moved = std::views::keys(was_up);
  return {moved.begin(), moved.end()};
}

void View::apply_departures(const Change& change) {
  for (const Member who : change.finished) {
    if (is_current(who)) ranks_[who.rank.value].finished = true;
  }
  for (const Member who : change.sighted) {
    if (is_current(who)) ranks_[who.rank.value].awaited_in = epoch_;
  }
  for (const Leave& leave : change.leaves) {
    if (leave.step == Departure::kReleased && is_held_by_seat(*this, leave.member)) {
      ranks_[leave.member.rank.value].was_out = true;
    }
    if (!is_current(leave.member) || leave.step == Departure::kReleased) continue;
    RankState& leaver = ranks_[leave.member.rank.value];
    leaver.finished = leaver.finished || !leaver.drained;
    depart(leaver, leave.step, epoch_);
  }
}

// The view decides this, since leavers that each judged for themselves could all count on another.
// So all but the fewest go, and one that is only paused is still needed when it returns.
void View::confirm_spare_leavers() {
  const auto waits = [](const RankState& each) { return each.departure == Departure::kWaiting; };
  if (std::ranges::none_of(ranks_, waits)) return;
  Spread running(*layout_);
  for (Rank rank; rank.value < ranks_.size(); rank = rank.next()) {
    if (is_up(rank) && (!is_leaving(rank) || waits(state(rank)))) running.add(rank);
  }
  for (Rank rank; rank.value < ranks_.size(); rank = rank.next()) {
    if (!waits(state(rank))) continue;
    if (is_up(rank)) running.remove(rank);
    if (!running.needs(rank, floor_)) {
      ranks_[rank.value].departure = Departure::kConfirmed;
    } else if (is_up(rank)) {
      running.add(rank);
    }
  }
  index_departures();
}

void View::apply_drain(const Drain& drain) {
  if (!can_grant(drain)) return;
  for (const Member who : drain.members) {
    if (is_gone(who) || is_leaving(who.rank)) continue;
    RankState& leaver = ranks_[who.rank.value];
    depart(leaver, Departure::kAsked, epoch_);
    leaver.drained = true;
    leaver.awaited_in = epoch_;
  }
}

void View::apply_joins(const Change& change,
                       absl::FunctionRef<void(Member, bool is_gone)> set_dead) {
  std::vector<Move> moves = change.joins.empty() ? std::vector<Move>{} : layout_->moves();
  for (const Join& join : change.joins) {
    if (admission_of(join) != Admission::kAllowed) continue;
    if (join.exited || join.confirmed) set_dead(join.replaces, join.exited);
    ranks_[join.replaces.rank.value].claimant = join.nonce;
    ranks_[join.replaces.rank.value].awaited_in = epoch_;
    if (join.confirmed) admit(join, moves);
    if (join.evicts) last_holders_.reset();  // They may have counted on the old process.
  }
  if (!change.joins.empty()) layout_ = Layout::with_moves(layout_, std::move(moves));
}

// Containers that restart together on a new machine each bring a name of their own. `moves` has
// those that this change has admitted so far, which the layout has yet to hear of.
Site View::site_of_joiner(const Join& join, const std::vector<Move>& moves) const {
  const std::optional<Rank> mate = join.named_by_user ? std::nullopt : rank_on(join.kernel);
  if (!mate) return join.site;
  const auto move = std::ranges::find(moves, *mate, &Move::rank);
  return move != moves.end() ? move->site : layout_->sites()[mate->value];
}

void View::admit(const Join& join, std::vector<Move>& moves) {
  const Rank rank = join.replaces.rank;
  Site site = site_of_joiner(join, moves);
  if (state(rank).drained || (state(rank).finished && !is_leaving(rank))) {
    if (ended_well_.size() >= ranks_.size() + kMostEndedWell)
      ended_well_.erase(ended_well_.begin());
    ended_well_.push_back(member(rank));
  }
  ranks_[rank.value] = {.incarnation = join.incarnation,
                        .address = join.address,
                        .nonce = join.nonce,
                        .since = epoch_,
                        .kernel = join.kernel,
                        .listener = join.listener};
  // Votes are about one view only, so the new process can take the seat from the next one on.
  std::ranges::replace(council_, join.replaces, member(rank));

  std::erase_if(moves, [&](const Move& move) { return move.rank == rank; });
  // Processes that race to one new node, each with another domain, must not pass for two nodes.
  for (const Move& other : moves) {
    if (other.site.node == site.node && is_up(other.rank)) site.domain = other.site.domain;
  }
  if (site == layout_->sites()[rank.value]) return;
  moves.insert(std::ranges::lower_bound(moves, rank, {}, &Move::rank), {rank, std::move(site)});
}

// A floor that counted a rank whose departure is confirmed could not be met once it has gone.
void View::lower_floor() {
  const auto survives = [](const RankState& each) { return each.standing != Standing::kDead; };
  const Floor staying = span_of_ranks(
      [&](const RankState& each) { return survives(each) && each.counts_for_floor(); });
  floor_ = lower_of(floor_, staying.nodes > 0 ? staying : span_of_ranks(survives));
}

// The floor follows the weakest list back up, so no list is ever below it. It does not rise for a
// leaver's sake.
void View::raise_floor() {
  Floor weakest = full_floor(*layout_);
  if (floor_ == weakest) return;
  weakest = lower_of(weakest, span_of_ranks([](const RankState& each) { return !each.is_down(); }));
  for (uint32_t index = 0; index < ranges_.size(); ++index) {
    if (is_lost({index})) continue;  // Only a reset changes it, and that lists the best there are.
    const Members list = ranges_[index].list();
    weakest = lower_of(weakest, span_of(list));
    // A list that waits for repair may name dead ranks, and a higher floor could strand it.
    const auto may_run = [&](Member who) { return !is_dead(who); };
    if (!serves({index}) && std::ranges::any_of(list, may_run)) return;
  }
  floor_ = {std::max(floor_.nodes, weakest.nodes), std::max(floor_.domains, weakest.domains)};
}

void View::index_suspended() {
  suspended_.clear();
  for (uint32_t index = 0; index < ranks_.size(); ++index) {
    const Rank rank{index};
    if (!is_up(rank)) suspended_.push_back(rank);
  }
  index_departures();
  index_depleted();
}

// The dead still count: a rank can be taken for dead while it runs, and `recover` relies on no list
// ever being made without it.
void View::index_departures() {
  const auto stays = [](const RankState& each) { return each.counts_for_floor(); };
  staying_.reset();
  if (!layout_->moves().empty() || !std::ranges::all_of(ranks_, stays)) {
    staying_ = span_of_ranks(stays);
  }
}

void View::remember(const Change& change) {
  history_.push_back(std::make_shared<const Change>(change));
  size_t kept = 1;
  size_t entries = entries_in(change);
  for (; kept < std::min(history_.size(), kMaxHistory); ++kept) {
    entries += entries_in(*history_[history_.size() - 1 - kept]);
    if (entries > kMaxHistoryEntries) break;
  }
  history_.erase(history_.begin(), history_.end() - static_cast<ptrdiff_t>(kept));
}

}  // namespace holdfast::core
