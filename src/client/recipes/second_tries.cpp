#include "client/recipes/second_tries.h"

#include <algorithm>
#include <set>

#include "client/recipes/hidden_keys.h"
#include "protocol/flow/deadlines.h"
#include "protocol/kademlia/codes.h"
#include "wire/stats.h"

namespace holdfast::core {
namespace {

// Repair makes new views or rewrites blocks, and begins within 30 s of a silence. If it has done
// neither for this long it is stuck, as in a full store.
constexpr Duration kStuckRepair = seconds(60);
// An entry whose program has dropped the task ends with its lease. A short lease may also run out
// while the task still runs, so an entry counts for at least this long.
constexpr uint64_t kShortestListingMs = 60'000;
// A rank's ranges are among so many that are nearest to it, but for very uneven domains.
constexpr size_t kNearRanges = 32;
// A search judges many tasks in a row, which share one count of the blocks.
constexpr Duration kBlockCountLife = milliseconds(200);

// Those who will hold the range once repair is done, if the silent come back.
Members future_holders(const View& view, RangeId id) {
  const auto may_hold = [&](Rank rank) {
    return !view.is_dead(view.member(rank)) && !view.is_leaving(rank);
  };
  Members holders;
  for (const Rank rank : view.placement(id, may_hold)) holders.push_back(view.member(rank));
  return holders;
}

Members holders_but(const Members& holders, absl::FunctionRef<bool(Member)> goes) {
  Members rest;
  std::ranges::remove_copy_if(holders, std::back_inserter(rest), goes);
  return rest;
}

CrashMargin margin_of_range(const View& view, RangeId id, Member self,
                            std::span<const Member> others) {
  const auto is_other = [&](Member who) {
    return view.is_up(who) && std::ranges::count(others, who) > 0;
  };
  const auto is_at_risk = [&](Member who) { return who == self || is_other(who); };
  const Members future = future_holders(view, id);
  const Members future_rest = holders_but(future, is_at_risk);
  if (contains(future, self) && std::ranges::any_of(future, is_other) &&
      !view.meets_floor(future_rest)) {
    return CrashMargin::kAfterOthers;
  }
  const Members& holders = view.range(id).holders;
  // A filler or a reserve stands in for a holder that the range lacks.
  if (view.range(id).counts_on(self) && !contains(holders, self)) return CrashMargin::kAfterRepair;
  const Members rest = holders_but(holders, [&](Member who) {
    return is_at_risk(who) || !view.is_up(who) || view.is_leaving(who.rank);
  });
  if (!contains(holders, self) || view.meets_floor(rest)) return CrashMargin::kEnough;
  if (std::ranges::any_of(holders, is_other)) return CrashMargin::kAfterOthers;
  const bool improves = view.meets_floor(future_rest) || future_rest.size() > rest.size();
  return improves ? CrashMargin::kAfterRepair : CrashMargin::kNone;
}

CrashMargin margin_of_council(const View& view, Member self, std::span<const Member> others) {
  if (!view.is_seated(self)) return CrashMargin::kEnough;
  size_t up = 0;
  size_t at_risk = 0;
  for (const Member seat : view.council()) {
    if (seat == self || !view.is_up(seat)) continue;
    ++up;
    at_risk += std::ranges::count(others, seat) > 0 ? 1 : 0;
  }
  if (2 * (up - at_risk) > view.council().size()) return CrashMargin::kEnough;
  if (at_risk > 0) return CrashMargin::kAfterOthers;
  return up + 1 < view.council().size() ? CrashMargin::kAfterRepair : CrashMargin::kNone;
}

// Every block must be left a fragment to spare, for an unrelated crash. That includes those that
// are written while the tasks run.
CrashMargin margin_of_blocks(const View& view, const Safety& safety, Member self,
                             std::span<const Member> others) {
  if (!view.codes_blocks()) return CrashMargin::kEnough;
  const RangeId own{self.rank.value};
  std::vector<Member> keepers{self};
  std::ranges::copy_if(others, std::back_inserter(keepers), [&](Member who) {
    return view.is_up(who) && std::ranges::count(view.layout().crew_of(own), who.rank) > 0;
  });
  const bool is_alone = keepers.size() == 1;
  const auto next =
      choose_code(view.layout(), own, [&](Rank rank) { return view.takes_roles(rank); });
  if (!is_alone && next && keepers.size() >= next->code.parity) return CrashMargin::kAfterOthers;
  if (safety.spare_fragments_without(keepers) > 0) return CrashMargin::kEnough;
  return is_alone ? CrashMargin::kAfterRepair : CrashMargin::kAfterOthers;
}

CrashMargin margin_of_view(const View& view, Member self, std::span<const Member> others) {
  if (!view.is_up(self)) return CrashMargin::kAfterRepair;  // It gets its ranges when it is back.
  CrashMargin margin = margin_of_council(view, self, others);
  for (const RangeId id : view.ranges_of(self)) {
    margin = std::max(margin, margin_of_range(view, id, self, others));
  }
  // A rank that has just returned or restarted is about to be given its ranges.
  size_t seen = 0;
  view.layout().walk(view.layout().id_of(self.rank), [&](Rank near) {
    margin = std::max(margin, margin_of_range(view, {near.value}, self, others));
    return ++seen < kNearRanges;
  });
  return margin;
}

// Whether repair would find enough ranks to bring ranges back to the floor.
bool leaves_a_floor(const View& view, std::span<const Member> going) {
  const auto stays = [&](Rank rank) {
    return view.takes_roles(rank) && std::ranges::count(going, view.member(rank)) == 0;
  };
  Members holders;
  for (const Rank rank : view.placement(RangeId{}, stays)) holders.push_back(view.member(rank));
  return view.meets_floor(holders);
}

}  // namespace

SharedRecord<SecondTries::List> SecondTries::list_of(Client& client) {
  return {client, hidden_key("", "second-tries")};
}

void SecondTries::read_running() {
  list_.read();
  const CrewPtr crew = client_.crew();
  const Time now = client_.now();
  auto earlier = std::exchange(first_seen_, {});
  running_.clear();
  for (const Entry& entry : list_->entries) {
    const std::pair key{entry.claim, entry.renewals};
    const Time since = first_seen_[key] = earlier.try_emplace(key, now).first->second;
    const bool has_expired = std::cmp_greater_equal((now - since) / milliseconds(1),
                                                    std::max(entry.lease_ms, kShortestListingMs));
    const bool may_run = !crew->has_stopped(entry.owner) || crew->is_silent(entry.owner);
    if (may_run && !has_expired) running_.push_back(entry);
  }
}

// Only the ranges of a rank's crew have fragments on it.
void SecondTries::count_blocks() {
  if (client_.now() < blocks_due_) return;
  const RangeId own{client_.member().value().rank.value};
  std::set<Member> primaries;
  ranges_asked_ = 0;
  client_.inspect_view([&](const View& view) {
    if (!view.codes_blocks()) return;
    for (const Rank rank : view.layout().crew_of(own)) {
      if (const std::optional<Member> primary = view.primary({rank.value})) {
        primaries.insert(*primary);
      } else if (!view.is_lost({rank.value})) {
        ++ranges_asked_;
      }
    }
    for (RangeId range; range.value < view.layout().size(); range = range.next()) {
      const std::optional<Member> primary = view.primary(range);
      ranges_asked_ += primary && primaries.contains(*primary) ? 1 : 0;
    }
  });
  std::vector<Call> calls;
  calls.reserve(primaries.size());
  for (const Member primary : primaries) {
    calls.push_back({.op = Op::kStats, .target = primary.rank.value});
  }
  blocks_ = {};
  if (calls.empty()) return;
  // One that does not answer leaves its ranges uncounted, and fails no claim.
  const std::unique_ptr<Client::Flight> flight = client_.begin_flight();
  flight->start(0, std::move(calls));
  for (size_t left = primaries.size(); left > 0;) {
    for (const auto& [index, outcome] : flight->collect(kCallDeadline)) {
      if (const auto stats = decode_value<Stats>(outcome.value)) blocks_.add(stats->blocks);
      --left;
    }
  }
  blocks_due_ = client_.now() + kBlockCountLife;
}

SecondTries::Risk SecondTries::look(std::span<const Member> fellows) {
  count_blocks();
  read_running();
  const Member self = client_.member().value();
  std::vector<Member> going{self};
  going.insert(going.end(), fellows.begin(), fellows.end());
  for (const Entry& entry : running_) {
    if (std::ranges::count(going, entry.owner.member) == 0) going.push_back(entry.owner.member);
  }
  const std::span<const Member> others = std::span(going).subspan(1);
  Epoch epoch;
  Risk risk{.has_company = others.size() > fellows.size()};
  client_.inspect_view([&](const View& view) {
    const Safety safety(view, {}, blocks_, ranges_asked_);
    risk.margin =
        std::max(margin_of_view(view, self, others), margin_of_blocks(view, safety, self, others));
    risk.may_lose_data = risk.margin != CrashMargin::kEnough && !safety.can_lose(going);
    risk.may_stop_store = risk.may_lose_data || !leaves_a_floor(view, going) ||
                          margin_of_council(view, self, others) != CrashMargin::kEnough;
    risk.awaits_silent = std::ranges::any_of(view.suspended(), [&](Rank rank) {
      return view.state(rank).standing == Standing::kSilent;
    });
    epoch = view.epoch();
  });
  if (is_repair_stuck(epoch) && risk.margin == CrashMargin::kAfterRepair) {
    risk.margin = CrashMargin::kNone;
  }
  return risk;
}

bool SecondTries::is_repair_stuck(Epoch epoch) {
  const Time now = client_.now();
  const std::pair repair(epoch, blocks_.unsafe);
  if (std::exchange(repair_, repair) != repair) repair_moved_ = now;
  repair_moved_ = std::min(repair_moved_, now);
  return now - repair_moved_ >= kStuckRepair;
}

// A calm job makes no call for this, and a repaired one asks once in each view.
bool SecondTries::awaits_repair() {
  const CrewPtr crew = client_.crew();
  if (needs_no_repair_in_ == crew->epoch()) return false;
  CrashMargin margin = CrashMargin::kEnough;
  if (crew->domains_with_deaths() > 1) {
    count_blocks();
    const Member self = client_.member().value();
    client_.inspect_view([&](const View& view) {
      const Safety safety(view, {}, blocks_, ranges_asked_);
      margin = std::max(margin_of_view(view, self, {}), margin_of_blocks(view, safety, self, {}));
    });
  }
  if (margin == CrashMargin::kAfterRepair && !is_repair_stuck(crew->epoch())) return true;
  needs_no_repair_in_ = crew->epoch();
  return false;
}

bool SecondTries::has_own() const {
  return std::ranges::any_of(
      running_, [&](const Entry& entry) { return entry.owner.member == client_.member(); });
}

bool SecondTries::enter(uint64_t claim, uint64_t lease_ms) {
  List next{running_};
  next.entries.push_back({client_.self(), claim, lease_ms});
  const Time began = client_.now();
  if (list_.replace(std::move(next))) {
    conflicts_ = 0;
    return true;
  }
  list_.back_off(began, conflicts_++);
  return false;
}

void SecondTries::renew(Client& client, uint64_t claim) {
  if ((claim & kListed) == 0) return;
  SharedRecord<List> list = list_of(client);
  list.read();
  list.update([&](List& state) {
    const auto entry = std::ranges::find(state.entries, claim, &Entry::claim);
    if (entry == state.entries.end()) return false;
    ++entry->renewals;
    return true;
  });
}

void SecondTries::leave(Client& client, uint64_t claim) {
  if ((claim & kListed) == 0) return;
  SharedRecord<List> list = list_of(client);
  list.read();
  const bool has_left = list.update([&](List& state) {
    return std::erase_if(state.entries, [&](const Entry& each) { return each.claim == claim; }) > 0;
  });
  if (has_left && list->entries.empty()) std::ignore = list.erase();
}

}  // namespace holdfast::core
