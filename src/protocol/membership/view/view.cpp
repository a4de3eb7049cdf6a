#include "protocol/membership/view/view.h"

#include <algorithm>
#include <stdexcept>

#include "protocol/kademlia/capacity.h"
#include "protocol/kademlia/odds.h"
#include "protocol/kademlia/placement.h"
#include "protocol/membership/view/leavers.h"
#include "protocol/membership/view/restoring.h"
#include "protocol/membership/view/rosters.h"
#include "protocol/membership/view/seating.h"

namespace holdfast::core {
namespace {

// An incarnation is this many times its era's count, plus the rank's restarts.
constexpr uint32_t kIncarnationsInEra = 1'000'000;

void require(bool condition, const char* problem) {
  if (!condition) throw std::invalid_argument(std::string("bad view: ") + problem);
}

bool all_listed(const RangeState& range, const auto& predicate) {
  return std::ranges::all_of(range.holders, predicate) &&
         std::ranges::all_of(range.fillers, predicate, &Filler::member);
}

// The voters without which all that are up may have been benched, and the notaries that can tell.
Members needed_by_election(const View& view, RangeId id) {
  const auto is_up = [&](Member who) { return view.is_up(who); };
  Members needed;
  for (const Member voter : view.range(id).voters()) {
    const auto stays = [&](Member who) { return who != voter && is_up(who); };
    if (may_all_be_benched(view, id, stays)) needed.push_back(voter);
  }
  for (const Member notary : view.range(id).roster.notaries) {
    if (needs_notary(view, id, notary, is_up)) needed.push_back(notary);
  }
  return needed;
}

}  // namespace

ViewPtr View::launch(std::shared_ptr<const Layout> layout, std::span<const Address> addresses,
                     Generation first_generation, bool restoring, std::span<const uint64_t> budgets,
                     std::span<const Kernel> kernels, SavePlan plan, bool codes_blocks,
                     std::span<const ListenerId> listeners, bool lacks_ranks) {
  require(addresses.size() == layout->size(), "each rank needs one address");
  const auto everyone = [](Rank) { return true; };
  auto view = std::make_shared<View>();
  view->ranks_.reserve(addresses.size());
  view->ranges_.reserve(addresses.size());
  for (uint32_t index = 0; index < addresses.size(); ++index) {
    view->ranks_.push_back({.address = addresses[index]});
    if (index < listeners.size()) view->ranks_.back().listener = listeners[index];
    RangeState range{first_generation, first_generation};
    for (const Rank rank : place(*layout, {index}, everyone)) range.holders.push_back({rank});
    view->ranges_.push_back(std::move(range));
  }
  for (const Rank rank : seat_council(*layout, {}, everyone)) view->council_.push_back({rank});
  view->floor_ = full_floor(*layout);
  view->codes_blocks_ = codes_blocks;
  if (restoring) view->version_offset_ = (plan.lineage.launch >> 1) % kVersionOffsets;
  if (budgets.size() == layout->size()) view->capacity_ = safe_capacity(*layout, budgets);
  if (kernels.size() == layout->size()) {
    for (size_t rank = 0; rank < kernels.size(); ++rank) view->ranks_[rank].kernel = kernels[rank];
    if (std::ranges::count(kernels, kernels[0]) == layout->size()) view->only_kernel_ = kernels[0];
  }
  if (restoring) view->restore_ = restore_of(*layout, budgets);
  plan.source.first_generation = first_generation;
  view->plan_ = std::make_shared<SavePlan>(std::move(plan));
  view->ring_ = std::make_shared<Ring>(*layout);
  view->layout_ = std::move(layout);
  for (RangeId id; id.value < view->ranges_.size() && !lacks_ranks; id = id.next()) {
    view->renew_roster(id);
  }
  return view;
}

ViewPtr View::from_image(ViewImage image, std::shared_ptr<const Layout> layout) {
  if (!layout) layout = std::make_shared<Layout>(std::move(image.sites), image.copies);
  const size_t size = layout->size();
  require(image.ranks.size() == size && image.ranges.size() == size, "its sizes disagree");
  const auto known = [&](std::span<const Member> members) {
    return !members.empty() && std::ranges::all_of(members, [&](Member who) {
      return who.rank.value < size && who.incarnation <= image.ranks[who.rank.value].incarnation;
    });
  };
  require(known(image.council), "its council is empty or names an unknown rank");
  for (const RangeState& range : image.ranges) {
    require(known(range.list()), "a range has no holder or an unknown one");
    require(!range.roster.exists() || (known(range.roster.notaries) && known(range.voters())),
            "a range has an unknown voter");
    for (const Reserve& reserve : range.reserves) {
      require(known({&reserve.member, 1}), "a range has an unknown reserve");
    }
  }
  require(std::ranges::all_of(
              image.restore.shares,
              [&](Rank share) { return kind_of_share(share, size) != ShareKind::kEnd; }),
          "its restore names an unknown rank");
  require(std::ranges::is_sorted(image.moves, {}, &Move::rank), "its moves are out of order");
  const Numbering& numbering = image.plan.numbering;
  require(!numbering.has_thin_ranks() ||
              (numbering.storers_per_node > 0 && numbering.per_node > numbering.storers_per_node &&
               numbering.storers() == size),
          "its numbering does not fit its storers");
  require(std::ranges::all_of(image.thin,
                              [&](const ThinState& each) {
                                return numbering.is_thin(each.member.rank) &&
                                       each.host.rank.value < size;
                              }),
          "it names an unknown thin rank or host");
  auto view = std::make_shared<View>();
  view->ring_ = std::make_shared<Ring>(layout->at_launch());
  view->layout_ = Layout::with_moves(layout, std::move(image.moves));
  view->epoch_ = image.epoch;
  view->era_ends_ = std::move(image.era_ends);
  view->ranks_ = std::move(image.ranks);
  view->ranges_ = std::move(image.ranges);
  view->council_ = std::move(image.council);
  view->floor_ = image.floor;
  view->codes_blocks_ = image.codes_blocks;
  view->block_resets_ = image.block_resets;
  view->ended_well_ = std::move(image.ended_well);
  view->capacity_ = image.capacity;
  view->only_kernel_ = image.only_kernel;
  view->version_offset_ = image.version_offset % kVersionOffsets;
  view->closing_ = image.closing;
  view->plan_ = std::make_shared<SavePlan>(std::move(image.plan));
  view->last_save_ = std::move(image.last_save);
  view->seals_for_good_ = image.seals_for_good;
  view->servers_stop_ = image.servers_stop;
  view->lives_ = std::move(image.lives);
  view->thin_states_ = std::move(image.thin);
  view->thin_ends_ = std::move(image.thin_ends);
  view->restore_ = std::move(image.restore);
  view->index_suspended();
  return view;
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): its count of owners is what matters.
ViewPtr View::advance(ViewPtr view, const Change& change) {
  if (view->successor_ && *view->successor_->history_.back() == change) return view->successor_;
  const bool shared = view.use_count() > 1;
  // Every view is made by make_shared<View>, so the object itself is not const.
  auto next = shared ? std::make_shared<View>(*view) : std::const_pointer_cast<View>(view);
  next->successor_ = nullptr;
  next->apply(change);
  if (shared) view->successor_ = next;
  return next;
}

ViewImage View::image() const {
  return {layout_->sites(), layout_->copies(),
          epoch_,           ranks_,
          ranges_,          council_,
          floor_,           closing_,
          restore_,         layout_->moves(),
          era_ends_,        capacity_,
          only_kernel_,     *plan_,
          last_save_,       servers_stop_,
          lives_,           version_offset_,
          codes_blocks_,    block_resets_,
          ended_well_,      seals_for_good_,
          thin_states_,     thin_ends_};
}

std::optional<std::vector<Change>> View::changes_since(Epoch since) const {
  if (since.era != epoch_.era || since > epoch_ || epoch_.value - since.value > history_.size()) {
    return std::nullopt;
  }
  return last_changes(epoch_.value - since.value);
}

std::vector<Change> View::last_changes(size_t count) const {
  std::vector<Change> changes;
  for (const auto& change : std::span(history_).last(std::min(count, history_.size()))) {
    changes.push_back(*change);
  }
  return changes;
}

Epoch View::epoch_after(const Change& change) const {
  const bool forks = change.fork && change.fork->after == epoch_;
  return {epoch_.next().value, forks ? change.fork->era : epoch_.era};
}

bool View::has_abandoned(Epoch other) const {
  if (other.era == epoch_.era || other.era.count > epoch_.era.count) return false;
  return std::ranges::none_of(era_ends_,
                              [&](Epoch end) { return end.era == other.era && other <= end; });
}

bool View::is_seated(Member who) const { return std::ranges::count(council_, who) > 0; }

bool View::has_handed_over(Member who) const {
  if (state(who.rank).departure == Departure::kReleased) return true;
  if (!is_leaving(who.rank) || is_seated(who)) return false;
  const auto runs = [&](Member each) { return is_up(each); };
  for (RangeId id; id.value < ranges_.size(); id = id.next()) {
    // Notaries that leave together must not count on each other.
    const auto stays = [&](Member each) {
      return is_up(each) && !(is_leaving(each.rank) && contains(range(id).roster.notaries, each));
    };
    if (range(id).counts_on(who) || (!is_dead(who) && needs_notary(*this, id, who, stays))) {
      return false;
    }
    // No roster is renewed for the sake of one that is taken for dead.
    if (range(id).roster.has_dropped(who) &&
        (!is_dead(who) || may_all_be_benched(*this, id, runs))) {
      return false;
    }
  }
  return true;
}

Incarnation View::next_incarnation(Rank rank) const {
  const uint32_t restarts = state(rank).incarnation.value % kIncarnationsInEra;
  return {epoch_.era.count * kIncarnationsInEra + restarts + 1};
}

bool View::is_of_this_era(Incarnation incarnation) const {
  return incarnation.value / kIncarnationsInEra == epoch_.era.count;
}

Admission View::admission_of(const Join& join) const {
  const Member old = join.replaces;
  if (!is_current(old) || join.incarnation != next_incarnation(old.rank) ||
      (join.confirmed && state(old.rank).claimant != join.nonce)) {
    return Admission::kOutdated;
  }
  if (is_gone(old) || join.exited) return Admission::kAllowed;
  if (is_up(old) && !join.evicts) return Admission::kUp;
  if (holds_last_copy(old)) return Admission::kLastCopy;
  const bool is_spare = std::ranges::binary_search(last_holders().spare, old);
  return is_spare ? Admission::kSpareCopy : Admission::kAllowed;
}

std::optional<Rank> View::rank_on(Kernel kernel) const {
  if (kernel == Kernel{} || kernel == only_kernel_) return std::nullopt;
  const auto mate = std::ranges::find(ranks_, kernel, &RankState::kernel);
  if (mate == ranks_.end()) return std::nullopt;
  return Rank{static_cast<uint32_t>(mate - ranks_.begin())};
}

bool View::is_being_copied(RangeId id) const {
  if (serves(id)) return is_filling(id) && !has_log_only_members(id);
  return suffice_for_list(*this, id, [&](Rank each) { return takes_roles(each); });
}

const View::LastHolders& View::last_holders() const {
  if (last_holders_) return *last_holders_;
  std::vector<Member> last;
  std::vector<Member> spare;
  for (RangeId id; id.value < ranges_.size(); id = id.next()) {
    const RangeState& state = range(id);
    bool has_one_copy_up = false;
    Members suspended;
    const auto note = [&](Member member, Sequence first) {
      if (!is_up(member) && first == kWholeLog) suspended.push_back(member);
      const auto is_other = [&](Member each) { return each != member && is_up(each); };
      if (first >= state.first_among(is_other)) return;
      last.push_back(member);
      has_one_copy_up |= is_up(member);
    };
    for (const Member holder : state.holders) note(holder, kWholeLog);
    for (const Filler& filler : state.fillers) note(filler.member, filler.first);
    for (const Reserve& reserve : state.reserves) note(reserve.member, reserve.first);
    if (has_one_copy_up && !suspended.empty() && is_being_copied(id)) {
      spare.insert(spare.end(), suspended.begin(), suspended.end());
    }
    if (state.roster.dropped.empty() && serves(id)) continue;
    // The primary ends the roster once it is elected. If it lacks the votes, no wait helps.
    const bool ends = is_lost(id) || can_elect(*this, id, [&](Member who) { return is_up(who); });
    std::ranges::copy(needed_by_election(*this, id), std::back_inserter(ends ? spare : last));
  }
  std::ranges::sort(last);
  std::ranges::sort(spare);
  return last_holders_.emplace(LastHolders{std::move(last), std::move(spare)});
}

bool View::holds_last_copy(Member who) const {
  return std::ranges::binary_search(last_holders().last, who);
}

std::optional<Member> View::primary(RangeId id) const {
  for (const Member holder : range(id).holders) {
    if (is_up(holder)) return holder;
  }
  for (const Filler& filler : range(id).fillers) {
    if (is_up(filler.member)) return filler.member;
  }
  return std::nullopt;
}

std::optional<Member> View::leader(Term term) const {
  if (term.ballot == 0) return primary(term.range);
  if (!has_ballots(term.range)) return std::nullopt;
  const Members& holders = range(term.range).holders;
  return holders[term.ballot % holders.size()];
}

// A lineup leaves out at most two, so such a list always has a player. And its own votes are
// enough.
bool View::has_ballots(RangeId id) const {
  const RangeState& state = range(id);
  return state.roster.exists() && state.holders.size() > kMostBenched &&
         state.roster.dropped.size() <= kMostBenched && !state.excuses_the_gone && serves(id);
}

bool View::serves(RangeId id) const {
  return all_listed(range(id), [&](Member who) { return is_up(who); });
}

bool View::is_filling(RangeId id) const {
  const RangeState& state = range(id);
  return !state.fillers.empty() &&
         state.first_among([&](Member who) { return is_up(who); }) < state.fillers.back().first;
}

bool View::needs_urgent_copy(RangeId id) const {
  const auto stays = [&](Member who) { return is_up(who) && !is_leaving(who.rank); };
  return primary(id) && (is_filling(id) || !all_listed(range(id), stays));
}

bool View::has_urgent_copies() const {
  if (!has_urgent_copies_) {
    has_urgent_copies_ = false;
    for (RangeId id; id.value < ranges_.size() && !*has_urgent_copies_; id = id.next()) {
      // A thin list may wait for room as long as the job runs.
      has_urgent_copies_ = needs_urgent_copy(id) && !(serves(id) && has_log_only_members(id));
    }
  }
  return *has_urgent_copies_;
}

bool View::is_lost(RangeId id) const { return lost_before(id) == kNoLog; }

Sequence View::lost_before(RangeId id) const {
  return range(id).first_among([&](Member who) { return !is_gone(who); });
}

bool View::has_only_dead_holders(RangeId id) const {
  return range(id).first_among([&](Member who) { return !is_dead(who); }) >
         range(id).given_up_before;
}

bool View::lacks_only_the_dead(RangeId id) const {
  return all_listed(range(id), [&](Member who) { return is_up(who) || is_dead(who); });
}

bool View::spans_floor(std::span<const Member> holders) const {
  return !holders.empty() && lower_of(span_of(holders), floor_) == floor_;
}

bool View::meets_floor(std::span<const Member> holders) const {
  if (spans_floor(holders)) return true;
  if (!staying_) return false;
  Members stay;
  std::ranges::copy_if(holders, std::back_inserter(stay),
                       [&](Member who) { return state(who.rank).counts_for_floor(); });
  const Floor least = lower_of(floor_, *staying_);
  return !stay.empty() && lower_of(span_of(stay), least) == least;
}

// A list that is thin only for lack of room must take erases, or no room would come free.
bool View::is_below_floor(RangeId id) const {
  const RangeState& state = range(id);
  if (state.thin && (!staying_ || lower_of(*staying_, floor_) == floor_)) return false;
  const bool spans = state.fillers.empty() ? spans_floor(state.holders) : spans_floor(state.list());
  return !spans && serves(id);
}

std::vector<RangeId> View::ranges_of(Member who) const {
  std::vector<RangeId> found;
  for (uint32_t index = 0; index < ranges_.size(); ++index) {
    if (ranges_[index].counts_on(who)) found.push_back({index});
  }
  return found;
}

Members View::those_up(std::span<const Member> members) const {
  Members up;
  for (const Member who : members) {
    if (is_up(who)) up.push_back(who);
  }
  return up;
}

Floor View::span_of(std::span<const Member> members) const {
  Floor span;
  for (size_t index = 0; index < members.size(); ++index) {
    const Rank rank = members[index].rank;
    bool new_node = true;
    bool new_domain = true;
    for (const Member earlier : members.first(index)) {
      new_node = new_node && layout_->node_of(earlier.rank) != layout_->node_of(rank);
      new_domain = new_domain && layout_->domain_of(earlier.rank) != layout_->domain_of(rank);
    }
    span.nodes += new_node ? 1 : 0;
    span.domains += new_domain ? 1 : 0;
  }
  return span;
}

Floor View::span_of_ranks(absl::FunctionRef<bool(const RankState&)> counts) const {
  std::vector<bool> nodes(layout_->node_count());
  std::vector<bool> domains(layout_->domain_count());
  for (Rank rank; rank.value < ranks_.size(); rank = rank.next()) {
    if (!counts(state(rank))) continue;
    nodes[layout_->node_of(rank).value] = true;
    domains[layout_->domain_of(rank).value] = true;
  }
  const auto count = [](const std::vector<bool>& set) {
    return static_cast<uint32_t>(std::count(set.begin(), set.end(), true));
  };
  return {count(nodes), count(domains)};
}

Floor lower_of(Floor one, Floor other) {
  return {std::min(one.nodes, other.nodes), std::min(one.domains, other.domains)};
}

Floor full_floor(const Layout& layout) {
  const auto hardware = [](const Layout& each) {
    return Floor{each.node_count(), each.domain_count()};
  };
  return lower_of({kHoldersToServe, 2}, lower_of(hardware(layout), hardware(layout.at_launch())));
}

}  // namespace holdfast::core
