#include "client/recipes/ledger_takeovers.h"

#include <algorithm>
#include <set>

#include "base/plural.h"
#include "protocol/kademlia/odds.h"
#include "protocol/membership/view/thin_ranks.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostSightings = 65536;
constexpr uint64_t kNewSightingsPerEviction = 16;
// At most so many ranks run one task, and so many guests that still may are remembered.
constexpr size_t kMostLiveTries = 16;
// A rank that the store cannot spare leaves a task to the others for this long. It is also the time
// that a silent owner has to turn out dead, as one that is writing a core file does.
constexpr Duration kWaitForSpareRank = seconds(2);
// A rank that might bring a second crash on an innocent task leaves it to the others for this long.
constexpr Duration kWaitForOtherRank = seconds(5);

// Only then does its crash risk a copy.
bool is_storer(const Crew& crew, const Owner& owner) {
  return owner.is_rank && !crew.is_thin(owner);
}

// A thin rank counts as dead with its node's storers, though it may be on its way to another node.
bool may_be_stray(const Crew& crew, std::span<const TaskTry> tries) {
  return std::ranges::any_of(tries, [&](const TaskTry& each) {
    return crew.is_thin(each.owner) && crew.has_died(each.owner) && !crew.is_gone(each.owner);
  });
}

bool share_domain(const Crew& crew, const Owner& one, const Owner& other) {
  const std::optional<DomainId> domain = crew.domain_of(one);
  return domain && domain == crew.domain_of(other);
}

// Owners count once if they share a group, or a domain that is now lost.
size_t count_apart(const Crew& crew, std::span<const TaskTry> tries,
                   absl::FunctionRef<bool(const TaskTry&)> counts) {
  std::set<uint32_t> groups;
  std::map<DomainId, uint32_t> group_of_lost;
  for (const TaskTry& each : tries) {
    if (!counts(each)) continue;
    const std::optional<DomainId> lost = crew.lost_domain_of(each.owner);
    groups.insert(lost ? group_of_lost.try_emplace(*lost, each.group).first->second : each.group);
  }
  return groups.size();
}

size_t count_crashes(const Crew& crew, std::span<const TaskTry> tries) {
  return count_apart(crew, tries, [](const TaskTry& each) { return each.has_crashed; });
}

// Crashes that count as one, as their domain might have been going down, though it still stands.
bool has_crashed_several_nodes(const Crew& crew, std::span<const TaskTry> tries) {
  std::set<NodeId> nodes;
  for (const TaskTry& each : tries) {
    const Owner& owner = each.owner;
    if (each.has_crashed && owner.is_rank && crew.domain_of(owner) && !crew.lost_domain_of(owner)) {
      nodes.insert(crew.node_of(owner.member.rank));
    }
  }
  return nodes.size() > 1;
}

// A task may freeze its owners, so each try waits four times longer than the last.
Duration wait_after(size_t frozen_owners) {
  return doubled(kWaitForSpareRank / 4, 2 * frozen_owners, Duration::max());
}

// A smaller job does not survive the two crashes that it takes to fail a task, whatever is done
// here, and yet its tasks must be taken over.
bool survives_two_crashes(const Crew& crew) { return crew.copies() >= kHoldersToServe; }

}  // namespace

Owner Takeovers::claimant() {
  return self_.is_rank ? self_ : Owner{self_.job, false, client_.guest_seat()};
}

// A suspended rank is down in its own view too, and yet works on.
bool Takeovers::is_self(const Owner& owner) const {
  return self_.is_rank && owner.fields() == self_.fields();
}

Takeovers::Verdict Takeovers::judge_first_try() {
  using enum Verdict::Action;
  return {is_storer(*client_.crew(), self_) && second_tries_.awaits_repair() ? kLeave : kTake};
}

Takeovers::Verdict Takeovers::judge(uint64_t task, const TaskPage& page, size_t place) {
  using enum Verdict::Action;
  const TaskSlot& slot = page.slots[place];
  if (slot.stage == TaskSlot::Stage::kFree) return judge_first_try();
  if (slot.is_finished() || slot.has_failed()) {
    sightings_.erase(task);
    return {};
  }
  const CrewPtr crew = client_.crew();
  const bool is_put_back = slot.stage == TaskSlot::Stage::kPutBack;
  const bool is_ownerless = is_put_back || (!is_self(slot.owner) && crew->has_stopped(slot.owner));
  const Duration waited = unchanged_for(task, slot, is_ownerless);
  if (!is_ownerless && std::cmp_less(waited / milliseconds(1), slot.lease_ms)) return {};

  std::vector<TaskTry> tries = review_tries(*crew, page, place);
  const size_t crashes = std::ranges::count_if(tries, &TaskTry::has_crashed);
  const std::string reason = counted(crashes, "owner") + " crashed or exited while running it";
  const bool has_crashed_enough = count_crashes(*crew, tries) >= max_crashes_;
  const Verdict::Action action =
      has_crashed_enough ? kSetAside : weigh(*crew, tries, is_put_back, waited);
  if (action == kSetAside) {
    if (waited < kTimeToClaimStrays && may_be_stray(*crew, tries)) return {kLeave};
    return {action, std::move(tries),
            has_crashed_enough ? reason : reason + ", and the job cannot spare another rank"};
  }
  if (action != kLeave) add_own_try(*crew, tries, place);
  return {action, std::move(tries)};
}

Duration Takeovers::unchanged_for(uint64_t task, const TaskSlot& slot, bool is_ownerless) {
  if (sightings_.size() >= kMostSightings && !sightings_.contains(task)) {
    // Most must last until their pages come round again, and those that never will must go in time.
    if (client_.random() / 2 % kNewSightingsPerEviction != 0) return {};
    const auto some = sightings_.lower_bound(client_.random() % (sightings_.rbegin()->first + 1));
    sightings_.erase(some);
  }
  Sighting& seen = sightings_[task];
  const Time now = client_.now();
  if (seen.claim != slot.claim || seen.renewals != slot.renewals ||
      seen.is_ownerless != is_ownerless) {
    seen = {slot.claim, slot.renewals, is_ownerless, now};
  }
  return now - seen.since;
}

// The task's owners that have crashed, or still may. One whose lease ran out may yet be running it.
std::vector<TaskTry> Takeovers::review_tries(const Crew& crew, const TaskPage& page, size_t place) {
  std::vector<TaskTry> tries = page.tries;
  std::erase_if(tries, [&](const TaskTry& each) { return each.place != place; });
  if (tries.empty() && page.slots[place].stage == TaskSlot::Stage::kClaimed) {
    tries.push_back({static_cast<uint8_t>(place), page.slots[place].owner});
  }
  for (TaskTry& each : tries) {
    if (each.owner.job != crew.job()) continue;
    if (!each.owner.is_rank) {
      each.has_crashed = each.has_crashed || client_.has_guest_vanished(each.owner.member);
    } else {
      // It is judged afresh, as a rank that was taken for dead may come back.
      each.has_crashed = !is_self(each.owner) && crew.has_ended_unasked(each.owner);
    }
  }
  std::erase_if(tries, [&](const TaskTry& each) {
    return !each.has_crashed && crew.has_stopped(each.owner) && !crew.is_silent(each.owner);
  });
  return tries;
}

// The other storers that are up, and may still be running the task.
std::vector<Member> Takeovers::fellows_in(const Crew& crew, std::span<const TaskTry> tries) const {
  std::vector<Member> fellows;
  for (const TaskTry& each : tries) {
    if (is_storer(crew, each.owner) && !is_self(each.owner) && !crew.has_stopped(each.owner)) {
      fellows.push_back(each.owner.member);
    }
  }
  return fellows;
}

// No owner has crashed yet, but a slow task may crash all of them in the end.
Takeovers::Verdict::Action Takeovers::weigh_lapsed_lease(const Crew& crew,
                                                         std::span<const TaskTry> tries,
                                                         Duration waited) {
  using enum Verdict::Action;
  if (!is_storer(crew, self_)) return kTake;
  const std::vector<Member> fellows = fellows_in(crew, tries);
  const auto is_own = [&](const TaskTry& each) { return is_self(each.owner); };
  if (fellows.empty() || std::ranges::any_of(tries, is_own)) return kTake;
  if (fellows.size() >= kMostLiveTries) return kLeave;
  const SecondTries::Risk risk = second_tries_.look(fellows);
  if (risk.margin == CrashMargin::kEnough) return kTakeListed;
  // No rank may ever have a margin, as with three copies. It is then enough that repair would
  // follow.
  if (!risk.may_stop_store && waited >= wait_after(fellows.size())) return kTakeListed;
  // A job that cannot spare two ranks still relieves an owner that hangs, if that risks no data.
  // With one copy, the owner's own crash would lose some anyway.
  const bool takes_risk = fellows.size() == 1 && (!risk.may_lose_data || crew.copies() == 1);
  return takes_risk && !risk.has_company ? kTakeListed : kLeave;
}

// A silent rank's copies are replaced only after 30 s, which is too long to wait for a margin at
// every pause.
Takeovers::Verdict::Action Takeovers::weigh_one_silence(const Crew& crew) {
  using enum Verdict::Action;
  if (!is_storer(crew, self_) || !survives_two_crashes(crew)) return kTake;
  return second_tries_.look({}).may_lose_data ? kLeave : kTakeListed;
}

Takeovers::Verdict::Action Takeovers::weigh(const Crew& crew, std::span<const TaskTry> tries,
                                            bool is_put_back, Duration waited) {
  using enum Verdict::Action;
  const auto is_silent = [&](const TaskTry& each) {
    return !is_self(each.owner) && crew.is_silent(each.owner);
  };
  const size_t silences = count_apart(crew, tries, is_silent);
  const bool has_crashed = std::ranges::any_of(tries, &TaskTry::has_crashed);
  if (!self_.is_rank) return kTake;
  if (!has_crashed && !is_put_back && silences == 0) return weigh_lapsed_lease(crew, tries, waited);

  // A silence never fails a task. After a crash, a silence is most likely the next one.
  const bool has_waited = waited >= wait_after(silences);
  if (silences + (has_crashed ? 1 : 0) > 1 && !has_waited) return kLeave;
  const bool is_one_silence =
      silences == 1 && !has_crashed && !is_put_back && fellows_in(crew, tries).empty();
  if (is_one_silence && has_waited) return weigh_one_silence(crew);

  // Until the owner is back or restarted, its domain may be going down node by node.
  const bool is_neighbour = std::ranges::any_of(tries, [&](const TaskTry& each) {
    return share_domain(crew, each.owner, self_) && !crew.is_up(each.owner.member.rank);
  });
  const bool defers = waited < kWaitForOtherRank;
  if (defers && is_neighbour && crew.domain_count() > 1) return kLeave;
  const bool is_hardware = std::ranges::all_of(tries, [&](const TaskTry& each) {
    return !is_silent(each) || crew.is_silent_with_neighbours(each.owner);
  });
  if (is_one_silence && is_hardware) return weigh_one_silence(crew);
  return weigh_risk(crew, tries, is_put_back, waited);
}

Takeovers::Verdict::Action Takeovers::weigh_risk(const Crew& crew, std::span<const TaskTry> tries,
                                                 bool is_put_back, Duration waited) {
  using enum Verdict::Action;
  if (!is_storer(crew, self_)) return kTake;
  const bool has_crashed = std::ranges::any_of(tries, &TaskTry::has_crashed);
  const SecondTries::Risk risk = second_tries_.look(fellows_in(crew, tries));
  // Tasks that one process had together are kept apart, as only one of them may be to blame.
  if (waited < kWaitForOtherRank && second_tries_.has_own()) return kLeave;
  if (risk.margin == CrashMargin::kEnough) return kTakeListed;
  if (risk.margin != CrashMargin::kNone || waited < kWaitForSpareRank) return kLeave;
  if (risk.may_lose_data && survives_two_crashes(crew)) {
    const bool may_pass = risk.has_company || risk.awaits_silent;
    return (has_crashed || is_put_back) && !may_pass ? kSetAside : kLeave;
  }
  if (risk.may_stop_store && has_crashed_several_nodes(crew, tries)) {
    return risk.awaits_silent ? kLeave : kSetAside;
  }

  // A job that has no margin after a single failure must take the risk, or that failure would fail
  // innocent tasks. The crash would stop some ranges, but lose no data.
  const bool is_worn_down = crew.domains_with_deaths() > 1 && crew.copies() > kHoldersToServe;
  return has_crashed && is_worn_down ? kSetAside : kTakeListed;
}

void Takeovers::add_own_try(const Crew& crew, std::vector<TaskTry>& tries, size_t place) {
  TaskTry own{static_cast<uint8_t>(place), claimant()};
  std::erase_if(tries,
                [&](const TaskTry& each) { return each.owner.fields() == own.owner.fields(); });
  // Storers are all remembered, as their number is what limits further tries.
  const auto is_live = [&](const TaskTry& each) {
    return !each.has_crashed && !is_storer(crew, each.owner);
  };
  // The oldest stay, as they would be the first to crash.
  if (std::cmp_greater_equal(std::ranges::count_if(tries, is_live), kMostLiveTries)) {
    tries.erase(std::prev(std::find_if(tries.rbegin(), tries.rend(), is_live).base()));
  }
  std::set<uint32_t> counted_groups;
  for (const TaskTry& each : tries) {
    own.group = std::max(own.group, each.group + 1);
    if (each.has_crashed) counted_groups.insert(each.group);
  }
  const auto mate = std::ranges::find_if(tries, [&](const TaskTry& each) {
    return !counted_groups.contains(each.group) && share_domain(crew, each.owner, own.owner);
  });
  if (mate != tries.end()) own.group = mate->group;
  tries.push_back(own);
}

}  // namespace holdfast::core
