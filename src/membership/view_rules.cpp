// How a Change turns one view into the next. Replication's safety rests on two rules here:
// a list is replaced only by one that meets the floor, and a range's generation rises whenever
// its list changes or one of its holders goes up or down.

#include <algorithm>
#include <map>

#include "kademlia/placement.h"
#include "membership/restoring.h"
#include "membership/view.h"

namespace holdfast::core {
namespace {

// Older or heavier changes are forgotten, and a rank that needs them is sent a whole view.
constexpr size_t kMaxHistory = 512;
constexpr size_t kMaxHistoryEntries = size_t{1} << 15;

size_t entries_in(const Change& change) {
  return change.silent.size() + change.dead.size() + change.resumed.size() +
         change.finished.size() + change.joins.size() + change.promotions.size() +
         change.loads.size();
}

}  // namespace

void View::apply(const Change& change) {
  epoch_ = epoch_.next();
  closing_ = closing_ || change.closing;
  apply_reports(restore_, change.loads);
  const auto exists = [&](Member who) { return who.rank.value < ranks_.size(); };
  if (!change.council.empty() && std::ranges::all_of(change.council, exists)) {
    council_ = change.council;
  }

  const std::vector<Member> moved = apply_standings(change);
  const bool recovering = !change.recoveries.empty();
  if (recovering) lower_floor();
  if (!moved.empty() || recovering) {
    std::vector<bool> rank_moved(ranks_.size());
    for (const Member who : moved) rank_moved[who.rank.value] = true;
    for (RangeState& range : ranges_) {
      const bool affected = std::ranges::any_of(range.holders, [&](Member who) {
        return rank_moved[who.rank.value] && std::ranges::binary_search(moved, who);
      });
      const bool dropped = (affected || recovering) && drop_suspended(range);
      if (affected || dropped) range.generation = range.generation.next();
    }
  }
  for (const Promotion& promotion : change.promotions) apply_promotion(promotion);
  if (std::ranges::any_of(change.recoveries, &Recovery::reset_lost)) reset_lost();
  if (!recovering && !change.promotions.empty()) raise_floor();
  remember(change);
}

std::vector<Member> View::apply_standings(const Change& change) {
  std::map<Member, bool> was_up;
  const auto set = [&](Member who, Standing standing) {
    if (!is_current(who) || state(who.rank).standing == standing) return;
    was_up.try_emplace(who, is_up(who));
    ranks_[who.rank.value].standing = standing;
    ranks_[who.rank.value].since = epoch_;
  };
  for (const Member who : change.resumed) set(who, Standing::kUp);
  for (const Member who : change.silent) {
    if (is_up(who)) set(who, Standing::kSilent);
  }
  for (const Member who : change.dead) set(who, Standing::kDead);
  for (const Recovery& recovery : change.recoveries) {
    for (const Rank rank : recovery.dead) {
      if (rank.value < ranks_.size()) set(member(rank), Standing::kDead);
    }
  }
  for (const Member who : change.finished) {
    if (is_current(who)) ranks_[who.rank.value].finished = true;
  }
  for (const Join& join : change.joins) {
    if (!is_current(join.replaces)) continue;
    set(join.replaces, Standing::kDead);
    ranks_[join.replaces.rank.value] = {.incarnation = join.replaces.incarnation.next(),
                                        .address = join.address,
                                        .nonce = join.nonce,
                                        .since = epoch_};
    // Votes are about one view only, so the new process can take the seat from the next one on.
    std::ranges::replace(council_, join.replaces, member(join.replaces.rank));
  }
  if (!was_up.empty() || !change.joins.empty()) index_suspended();

  std::vector<Member> moved;
  for (const auto& [who, up] : was_up) {
    if (up != is_up(who)) moved.push_back(who);
  }
  return moved;
}

bool View::drop_suspended(RangeState& range) const {
  Members up = those_up(range.holders);
  if (up.size() == range.holders.size() || !meets_floor(up)) return false;
  range.holders = std::move(up);
  return true;
}

void View::apply_promotion(const Promotion& promotion) {
  if (promotion.range.value >= ranges_.size()) return;
  RangeState& range = ranges_[promotion.range.value];
  if (range.generation != promotion.generation) return;
  range.generation = range.generation.next();

  Members wanted = those_up(promotion.holders);
  const KademliaId target = layout_->id_of(promotion.range);
  std::ranges::sort(wanted, {},
                    [&](Member who) { return distance(layout_->id_of(who.rank), target); });
  wanted.erase(std::unique(wanted.begin(), wanted.end()), wanted.end());
  if (meets_floor(wanted)) range.holders = std::move(wanted);
}

void View::lower_floor() {
  std::vector<bool> nodes(layout_->node_count());
  std::vector<bool> domains(layout_->domain_count());
  for (uint32_t index = 0; index < ranks_.size(); ++index) {
    if (ranks_[index].standing == Standing::kDead) continue;
    nodes[layout_->node_of({index}).value] = true;
    domains[layout_->domain_of({index}).value] = true;
  }
  const auto count = [](const std::vector<bool>& set) {
    return static_cast<uint32_t>(std::count(set.begin(), set.end(), true));
  };
  floor_ = {std::min(floor_.nodes, count(nodes)), std::min(floor_.domains, count(domains))};
}

// The floor follows the weakest list back up, so no list is ever below it.
void View::raise_floor() {
  Floor weakest = full_floor(*layout_);
  if (floor_ == weakest) return;
  for (uint32_t index = 0; index < ranges_.size(); ++index) {
    const Floor span = span_of(ranges_[index].holders);
    weakest = {std::min(weakest.nodes, span.nodes), std::min(weakest.domains, span.domains)};
    // A list that waits for repair may name dead ranks, and a higher floor could strand it.
    if (!serves({index}) && !is_lost({index})) return;
  }
  floor_ = {std::max(floor_.nodes, weakest.nodes), std::max(floor_.domains, weakest.domains)};
}

void View::reset_lost() {
  for (uint32_t index = 0; index < ranges_.size(); ++index) {
    if (!is_lost({index})) continue;
    const auto place_on = [&](absl::FunctionRef<bool(Rank)> eligible) {
      Members holders;
      for (const Rank rank : place(*layout_, {index}, eligible)) holders.push_back(member(rank));
      return holders;
    };
    Members holders = place_on([&](Rank rank) { return is_up(rank); });
    if (!meets_floor(holders)) {
      holders = place_on([&](Rank rank) { return !is_dead(member(rank)); });
    }
    if (!meets_floor(holders)) continue;
    const Generation generation = ranges_[index].generation.next();
    ranges_[index] = {generation, generation, std::move(holders)};
  }
}

void View::index_suspended() {
  suspended_.clear();
  std::map<NodeId, DomainId> silent_nodes;
  for (uint32_t index = 0; index < ranks_.size(); ++index) {
    const Rank rank{index};
    if (!is_up(rank)) suspended_.push_back(rank);
    if (state(rank).standing == Standing::kSilent) {
      silent_nodes.emplace(layout_->node_of(rank), layout_->domain_of(rank));
    }
  }
  std::map<DomainId, size_t> in_domain;
  size_t largest = 0;
  for (const auto& [node, domain] : silent_nodes) largest = std::max(largest, ++in_domain[domain]);
  // The 5% is rounded up, as any two nodes may fail in a job of any size.
  mass_suspicion_ = silent_nodes.size() > largest + (layout_->node_count() + 19) / 20;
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
