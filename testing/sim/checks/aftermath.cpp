#include "testing/sim/checks/aftermath.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "protocol/kademlia/capacity.h"
#include "protocol/kademlia/placement.h"
#include "protocol/membership/view/announcements.h"
#include "protocol/replication/replica.h"
#include "testing/sim/checks/fragments.h"
#include "testing/sim/checks/players.h"
#include "testing/sim/describe.h"
#include "testing/sim/faults/departures.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

constexpr Span kPatience = 2min;  // For what has no promised time.
constexpr Span kPollInterval = 50ms;

// Whether the range is listed, in full, where the placement rule wants it.
bool is_in_place(const View& view, RangeId range) {
  Members wanted;
  for (const Rank rank : view.placement(range, [&](Rank rank) { return view.is_up(rank); })) {
    wanted.push_back(view.member(rank));
  }
  const Members& holders = view.range(range).holders;
  if (wanted.size() == view.layout().copies()) return holders == wanted;
  // A holder that is not wanted stays while nobody takes its place.
  return std::ranges::all_of(wanted, [&](Member who) { return contains(holders, who); }) &&
         std::ranges::all_of(holders, [&](Member who) { return view.is_up(who); });
}

// How long the busiest primary needs to send the missing copies, at the rate that it may not
// exceed.
Span time_to_copy(Cluster& cluster) {
  const View& view = cluster.view();
  std::map<Member, uint64_t> bytes;
  uint64_t most = 0;
  for (RangeId id; id.value < cluster.layout().size(); id = id.next()) {
    const std::optional<Member> primary = view.primary(id);
    const Process* process = primary ? cluster.find(*primary) : nullptr;
    const Table* table = process != nullptr ? process->peer().table(id) : nullptr;
    if (table == nullptr) continue;
    for (const Rank rank : view.placement(id, [&](Rank each) { return view.is_up(each); })) {
      if (contains(view.range(id).holders, view.member(rank))) continue;
      most = std::max(most, bytes[*primary] += table->data_bytes());
    }
  }
  return std::chrono::seconds(most / cluster.repair_rate());
}

// Whether the leaver has a fragment of a block that cannot be rewritten, as a rank that would have
// to take a part or a copy of it is full.
bool is_held_by_full_rank(Cluster& cluster, const Process& leaver) {
  const View& view = cluster.view();
  const auto is_full = [&](Rank rank) {
    const Process* process = cluster.find(view.member(rank));
    if (process == nullptr) return false;
    const Stats stats = process->stats();
    return stats.memory_bytes + 2 * kMostLoggedBytes >= for_user_data(stats.memory_budget);
  };
  const auto crew = view.layout().crew_of({leaver.rank().value});
  return std::ranges::any_of(crew, [&](Rank mate) {
    const RangeId range{mate.value};
    return needs_leaver(cluster, range, leaver.member()) &&
           (std::ranges::any_of(crew, is_full) ||
            std::ranges::any_of(view.range(range).list(), is_full, &Member::rank));
  });
}

// Whether the leaver waits, and no set of the ranks that stay would span the floor.
bool is_needed_by_floor(const Cluster& cluster, const Process& leaver) {
  const View& view = cluster.view();
  if (view.state(leaver.rank()).departure != Departure::kWaiting) return false;
  Members staying;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    if (!view.is_leaving(rank)) staying.push_back(view.member(rank));
  }
  return !view.spans_floor(staying);
}

// Counts the copies that were refused for want of room, and the rewrites that may have been.
struct RefusalsOfRoom {
  explicit RefusalsOfRoom(const Cluster& cluster)
      : copies(cluster.count("learner_full")), rewrites(cluster.count("rewrite_failed")) {}

  [[nodiscard]] bool still_hold(Cluster& cluster, const Process& leaver) const {
    const RefusalsOfRoom now(cluster);
    return now.copies > copies ||
           (now.rewrites > rewrites && is_held_by_full_rank(cluster, leaver));
  }

  uint64_t copies;
  uint64_t rewrites;
};

}  // namespace

Aftermath::Aftermath(Cluster& cluster, Clients& clients, uint64_t seed)
    : cluster_(cluster),
      clients_(clients),
      dice_(seed),
      probes_(harness::find_probes(cluster.layout())) {}

// `lack` says what is still missing, or nothing.
void Aftermath::demand(std::string_view property, Span limit,
                       const std::function<std::string()>& lack) {
  cluster_.announce(fmt::format("demand: {}", property));
  const Instant end = cluster_.now() + limit;
  for (std::string missing = lack(); !missing.empty(); missing = lack()) {
    stop_if_ended();
    if (cluster_.now() >= end) {
      throw Violation(property, fmt::format("{} after {:.0f} s", missing, seconds_of(limit)));
    }
    cluster_.agenda().run_for(kPollInterval);
    // A view that was decided before the healing may show only now that the council is gone.
    if (property != "recover" && council_is_lost()) recover_if_needed();
  }
}

void Aftermath::stop_if_ended() const {
  if (cluster_.ended()) throw BeyondRecovery("only ranks that had finished were left");
}

bool Aftermath::is_lost(RangeId range) {
  const auto runs = [&](Member who) { return cluster_.find(who) != nullptr; };
  const RangeState& state = cluster_.view().range(range);
  return state.roster.exists() && std::ranges::any_of(state.holders, runs)
             ? std::ranges::none_of(players_of(cluster_, range), runs)
             : state.first_among(runs) != kWholeLog;
}

std::set<RangeId> Aftermath::ranges_in_doubt() {
  std::set<RangeId> ranges;
  for (RangeId id; id.value < probes_.size(); id = id.next()) {
    if (is_in_doubt(cluster_, id)) ranges.insert(id);
  }
  return ranges;
}

// Durability checks that a filler knows every key that it should.
bool Aftermath::is_key_lost(const std::string& key) {
  const RangeId range = cluster_.layout().range_of(key);
  if (lost_blocks(cluster_, range).contains(key)) return true;
  return is_lost(range) &&
         std::ranges::none_of(cluster_.view().range(range).fillers, [&](const Filler& filler) {
           const Process* process = cluster_.find(filler.member);
           return process != nullptr && process->peer().replica(range)->knows(key, filler.first);
         });
}

bool Aftermath::has_lost_keys(RangeId range) {
  return is_lost(range) || !lost_blocks(cluster_, range).empty();
}

bool Aftermath::any_lost() {
  for (RangeId id; id.value < probes_.size(); id = id.next()) {
    if (has_lost_keys(id)) return true;
  }
  return false;
}

bool Aftermath::council_is_lost() {
  const View& view = cluster_.surviving_view();
  const std::vector<Member>& council = view.council();
  const auto alive = [&](Member member) { return cluster_.find(member, view) != nullptr; };
  return static_cast<size_t>(std::ranges::count_if(council, alive)) * 2 <= council.size();
}

Process& Aftermath::any_survivor() {
  const uint32_t size = cluster_.layout().size();
  for (uint32_t first = dice_.below(size), step = 0; step < size; ++step) {
    if (Process* process = cluster_.find(cluster_.view().member({(first + step) % size})))
      return *process;
  }
  throw BeyondRecovery("every rank died");
}

// The plainest case in which the dead cannot have taken writes: they are under three whole nodes.
bool Aftermath::dead_were_too_few(const Ranks& dead) const {
  const Layout& layout = cluster_.layout();
  std::set<NodeId> nodes;
  for (const Rank rank : dead) nodes.insert(layout.node_of(rank));
  size_t ranks_there = 0;
  for (const NodeId node : nodes) ranks_there += layout.ranks_of(node).size();
  // A thinning is open until every survivor's view shows how it ended.
  const auto is_open = [&](const Thinning& each) {
    return std::ranges::any_of(cluster_.processes(), [&](const Process& process) {
      return process.live() &&
             process.peer().view().range(each.range).generation <= each.generation;
    });
  };
  // An earlier recovery has noted that it may lower the floor behind a rank that the view calls
  // dead. The note is all that a later one knows of it, and two nodes may span such a floor.
  const auto leaves_out_survivor = [&](const Lowering& each) {
    return std::ranges::any_of(cluster_.processes(), [&](const Process& process) {
      if (!process.live()) return false;
      const View& view = process.peer().view();
      return each == Lowering{view.epoch().era.count, view.epoch().value} &&
             view.is_dead(process.member());
    });
  };
  const bool tidy = cluster_.restarts().empty() &&
                    std::ranges::none_of(cluster_.lowerings(), leaves_out_survivor) &&
                    std::ranges::none_of(cluster_.thinnings(), is_open) &&
                    cluster_.view().floor().nodes == 3 &&
                    std::ranges::none_of(cluster_.processes(), &Process::leaving);
  return tidy && nodes.size() < 3 && ranks_there == dead.size();
}

void Aftermath::accept_old_values_of(std::set<RangeId> ranges) {
  ranges.merge(ranges_in_doubt());
  for (const RangeId range : ranges) {
    for (Observer* observer : cluster_.observers()) observer->on_old_values(range);
  }
}

Ranks Aftermath::ranks_without_process() {
  Ranks gone;
  for (Rank rank; rank.value < cluster_.layout().size(); rank = rank.next()) {
    if (cluster_.find(cluster_.view().member(rank)) == nullptr) gone.push_back(rank);
  }
  return gone;
}

// The command asks first for the names of all that could decide a range, and then for the flag.
bool Aftermath::asks_for_flag(Status status, const Ranks& gone) {
  const bool is_undecidable = status == Status::kOk && outage_of(cluster_.view()).undecidable > 0 &&
                              doubtful_voters(cluster_.view()).empty();
  if (!is_undecidable && status != Status::kCancelled) return false;
  if (is_undecidable ? ranges_in_doubt().empty() : dead_were_too_few(gone)) {
    throw Violation("recover", "it needlessly wants its flag");
  }
  return true;
}

// The flag is given only when it is asked for, so a wrong answer without it fails the run.
void Aftermath::recover(bool reset_lost, const std::set<RangeId>& at_risk) {
  bool accept_old_values = false;
  bool was_told_of_others = false;
  demand("recover", kPromisedRecovery, [&]() -> std::string {
    if (accept_old_values) accept_old_values_of(at_risk);
    Recovery recovery{{}, reset_lost, accept_old_values, cluster_.restarts(), cluster_.thinnings()};
    recovery.lowerings = cluster_.lowerings();
    const Ranks gone = ranks_without_process();
    // Half the time the user leaves out those that `status` already lists as dead, unless the
    // last try has asked for them.
    const bool names_all = dice_.below(2) == 0 || was_told_of_others;
    std::ranges::copy_if(gone, std::back_inserter(recovery.dead), [&](Rank rank) {
      return names_all || !cluster_.view().is_dead(cluster_.view().member(rank));
    });
    const auto answer = std::make_shared<std::optional<Outcome>>();
    clients_.call(
        any_survivor(), {.op = Op::kRecover, .value = encode_value(recovery)},
        [answer](const auto& outcome) { *answer = outcome.value_or(Outcome{Status::kClosed}); });
    cluster_.agenda().run_until([&] { return answer->has_value(); }, 1min);
    const Outcome outcome = answer->value_or(Outcome{Status::kTimeout});
    was_told_of_others |= outcome.status == Status::kUnknown;
    accept_old_values |= asks_for_flag(outcome.status, gone);
    if (outcome.status != Status::kOk) return "it still returns " + describe(outcome);
    was_told_of_others = true;
    return outage_of(cluster_.view()).undecidable == 0 ? "" : "some range is undecidable";
  });
}

void Aftermath::recover_if_needed() {
  stop_if_ended();
  if (!council_is_lost()) return;
  // As a user would, this stops the restarts first, and names every rank that has no process.
  for (Process& process : cluster_.processes()) cluster_.give_up(process);
  const ViewPtr latest = cluster_.shared_view();
  std::set<RangeId> lost = ranges_in_doubt();
  for (RangeId id; id.value < probes_.size(); id = id.next()) {
    if (is_lost(id)) lost.insert(id);
  }
  cluster_.forget_lost_views();
  // The survivors cannot know that their copies have been out of date since.
  if (cluster_.view().epoch() == latest->epoch()) lost.clear();
  recover(false, lost);
}

Members Aftermath::survivors() {
  Members survivors;
  for (Rank rank; rank.value < cluster_.layout().size(); rank = rank.next()) {
    const Member member = cluster_.view().member(rank);
    const Process* process = cluster_.find(member);
    const bool waits = cluster_.view().state(rank).departure == Departure::kWaiting;
    if (process != nullptr && (!process->leaving() || waits)) survivors.push_back(member);
  }
  return survivors;
}

bool Aftermath::survivors_span_floor() { return cluster_.view().meets_floor(survivors()); }

void Aftermath::restart_the_dead() {
  for (Rank rank; rank.value < cluster_.layout().size(); rank = rank.next()) {
    const bool joining = cluster_.process(rank).state() == Process::State::kJoining;
    if (joining) {
      cluster_.power_on(rank);
    } else if (cluster_.find(cluster_.view().member(rank)) == nullptr) {
      cluster_.restart(rank);
    }
  }
}

// A restart on another machine does not replace a last holder without the user's word.
bool Aftermath::restart_awaits_word() {
  const View& view = cluster_.view();
  return std::ranges::any_of(view.suspended(), [&](Rank rank) {
    Process& joiner = cluster_.process(rank);
    const Member old = view.member(rank);
    if (joiner.state() != Process::State::kJoining || !view.is_dead(old) || view.is_gone(old) ||
        joiner.has_exited(old, view.state(rank).address, {})) {
      return false;
    }
    const auto may_need_fragment = [&](Rank mate) {
      return has_lost_keys({mate.value}) || has_lost_committed_block(cluster_, {mate.value});
    };
    return std::ranges::any_of(view.ranges_of(old), [&](RangeId id) { return is_lost(id); }) ||
           (view.codes_blocks() &&
            std::ranges::any_of(view.layout().crew_of({rank.value}), may_need_fragment));
  });
}

// Does what the log or a restart asks for, where the survivors have too few nodes or too little
// memory.
void Aftermath::act_on_lack_of_hardware() {
  const uint64_t pleas = cluster_.count("no_room_while_silent");
  if (!cluster_.view().spans_floor(survivors())) restart_the_dead();
  Members everyone;
  for (Rank rank; rank.value < cluster_.layout().size(); rank = rank.next()) {
    everyone.push_back(cluster_.view().member(rank));
  }
  if (std::exchange(pleas_for_room_, pleas) != pleas || !cluster_.view().spans_floor(everyone) ||
      restart_awaits_word() || !ranges_in_doubt().empty()) {
    recover(false);
  }
}

void Aftermath::probe(RangeId range, const std::weak_ptr<std::vector<bool>>& wanted) {
  if (wanted.expired()) return;
  const Answer answer = [=, this](std::optional<Outcome> outcome) {
    const auto usable = wanted.lock();
    // A refusal for want of memory is replicated, so it too shows that the range serves.
    if (usable && outcome && (outcome->status == Status::kOk || outcome->status == Status::kFull)) {
      (*usable)[range.value] = true;
    } else {
      cluster_.agenda().after(kPollInterval, [=, this] { probe(range, wanted); });
    }
  };
  // A promotion that is under way may yet save a range that looks lost.
  if (is_lost(range)) return answer(std::nullopt);
  clients_.call(any_survivor(), {.op = Op::kAdd, .key = probe_key(range), .argument = 1}, answer);
}

void Aftermath::demand_usable() {
  auto usable = std::make_shared<std::vector<bool>>(probes_.size());
  for (RangeId id; id.value < usable->size(); id = id.next()) probe(id, usable);
  demand("usable", kPromisedRecovery, [&]() -> std::string {
    act_on_lack_of_hardware();
    for (RangeId id; id.value < usable->size(); id = id.next()) {
      if ((*usable)[id.value] || is_lost(id)) continue;
      return fmt::format("range {} with holders {} does not serve", id.value,
                         describe(cluster_.view().range(id)));
    }
    return "";
  });
}

void Aftermath::demand_everyone_back() {
  const Instant began = cluster_.now();
  RefusalsOfRoom at_half_time(cluster_);
  demand("everyone back", kPatience, [&]() -> std::string {
    if (cluster_.now() < began + kPatience / 2) at_half_time = RefusalsOfRoom(cluster_);
    restart_the_dead();
    act_on_lack_of_hardware();
    const View& view = cluster_.view();
    for (Rank rank; rank.value < cluster_.layout().size(); rank = rank.next()) {
      const Process* process = cluster_.find(view.member(rank));
      if (process == nullptr || cluster_.process(rank).state() == Process::State::kJoining) {
        return fmt::format("rank {} has not joined", rank.value);
      }
      if (process->leaving() && at_half_time.still_hold(cluster_, *process)) {
        throw BeyondRecovery("a rank serves on, as the others have no room for its copies");
      }
      if (process->leaving() && is_needed_by_floor(cluster_, *process)) make_go(cluster_, rank);
      if (process->leaving()) return fmt::format("rank {} has not left", rank.value);
      if (!view.is_up(rank)) return fmt::format("rank {} is suspended", rank.value);
      if (process->peer().view().epoch() != view.epoch()) {
        return fmt::format("rank {} holds an old view", rank.value);
      }
    }
    return "";
  });
}

void Aftermath::demand_full_copies() {
  const Span limit = std::max(kPatience, time_to_copy(cluster_) + kPromisedRecovery);
  demand("full copies", limit, [&]() -> std::string {
    for (RangeId id; id.value < cluster_.layout().size(); id = id.next()) {
      if (is_lost(id) || is_in_place(cluster_.view(), id)) continue;
      return fmt::format("range {} has holders {}", id.value, describe(cluster_.view().range(id)));
    }
    return find_block_outside_odds(cluster_);
  });
}

void Aftermath::demand_no_leaks() {
  if (!cluster_.view().codes_blocks()) return;
  demand("no leaks", kPatience, [&] { return find_leaked_fragment(cluster_); });
}

void Aftermath::demand_rest() {
  clients_.stop();
  demand("rest", kPatience, [&]() -> std::string {
    if (clients_.in_flight() > 0) return "a call is unanswered";
    return cluster_.now() < cluster_.network().last_bulk_arrival() + 1s ? "data still moves" : "";
  });
  cluster_.agenda().run_for(1s);  // Followers learn of the last commits.
}

void Aftermath::demand_settled() {
  demand("settled", kPromisedRecovery, [&]() -> std::string {
    for (Rank rank; rank.value < cluster_.layout().size(); rank = rank.next()) {
      const Process* process = cluster_.find(cluster_.view().member(rank));
      if (process == nullptr || !process->peer().has_open_writes()) continue;
      return fmt::format("rank {} has a write that is not settled", rank.value);
    }
    return "";
  });
}

void Aftermath::audit_key(const std::string& key, const std::shared_ptr<size_t>& left) {
  const bool lost = is_key_lost(key);
  Process& reader = any_survivor();
  const Answer answer = [=, this, &reader](std::optional<Outcome> outcome) {
    // Where a rank cannot leave, the audit begins while others still may.
    if (!outcome && reader.dead() && reader.finished()) return audit_key(key, left);
    --*left;
    if (outcome && (outcome->status == Status::kUnavailable) == lost && outcome->is_lost == lost)
      return;
    throw Violation("audit",
                    fmt::format("\"{}\" of a {} range gives {}", key, lost ? "lost" : "healthy",
                                outcome ? describe(*outcome) : "no answer"));
  };
  clients_.call(reader, {.op = Op::kGet, .key = key}, answer, true);
}

void Aftermath::audit(const std::vector<std::string>& keys) {
  cluster_.announce("audit");
  auto left = std::make_shared<size_t>(keys.size());
  for (const std::string& key : keys) audit_key(key, left);
  demand("deadline", kPromisedRecovery, [&]() -> std::string {
    return *left + clients_.in_flight() == 0 ? "" : "a call is still unanswered";
  });
}

void Aftermath::audit_what_is_left(const std::vector<std::string>& keys) {
  clients_.stop();
  const auto runs_on = [](const Process& each) {
    return each.live() && !each.peer().replaced() && !each.peer().job_ended();
  };
  const auto all_have_stopped = [&] {
    return clients_.in_flight() == 0 && std::ranges::none_of(cluster_.processes(), runs_on);
  };
  if (!cluster_.ended() && !all_have_stopped()) {
    demand("rest", kPatience,
           [&] { return clients_.in_flight() > 0 ? "a call is unanswered" : ""; });
    return audit(keys);
  }
  cluster_.announce("demand: the end reaches every rank");
  const Instant limit = cluster_.now() + kPromisedRecovery;
  while (!all_have_stopped()) {
    if (cluster_.now() >= limit) throw Violation("close", "a rank or a call outlives the job");
    cluster_.agenda().run_for(kPollInterval);
  }
}

// As `holdfast recover --reset-lost` does, it erases those that their primaries report.
void Aftermath::erase_lost_blocks() {
  BlockStats reported;
  for (const Process& process : cluster_.processes()) {
    if (process.live()) reported.add(process.peer().stats().blocks);
  }
  for (const auto& [key, version] : reported.lost_keys) {
    if (!lost_blocks(cluster_, cluster_.layout().range_of(key)).contains(key)) continue;
    any_survivor().call({.op = Op::kEraseIf, .key = key, .argument = version},
                        [](const std::optional<Outcome>& /*outcome*/) {});
  }
}

void Aftermath::reset_lost_ranges(const std::vector<std::string>& keys) {
  if (!any_lost()) return;
  const auto read = [&](const std::string& key) {
    return clients_.call_and_wait(any_survivor(), {.op = Op::kGet, .key = key});
  };
  std::map<std::string, Version> expected;
  for (const std::string& key : keys) {
    expected[key] = is_key_lost(key) ? 0 : read(key).version;
  }
  recover(true);
  demand("reset", kPromisedRecovery, [&] {
    erase_lost_blocks();
    // any_lost() does not see the blocks of a rank that has yet to hear of the reset.
    const auto is_behind = [&](const Process& each) {
      return each.live() && cluster_.view().is_up(each.member()) &&
             cluster_.find(each.member()) == &each &&
             each.peer().view().epoch() < cluster_.view().epoch();
    };
    if (std::ranges::any_of(cluster_.processes(), is_behind)) return "a rank holds an old view";
    return any_lost() ? "a range is still lost" : "";
  });
  for (RangeId id; id.value < probes_.size(); id = id.next()) expected.erase(probe_key(id));
  demand_usable();
  for (const auto& [key, version] : expected) {
    const Outcome outcome = read(key);
    if (outcome.status == (version == 0 ? Status::kNotFound : Status::kOk) &&
        (version == 0 || outcome.version == version)) {
      continue;
    }
    throw Violation("reset", fmt::format("\"{}\" then gives {}", key, describe(outcome)));
  }
}

}  // namespace holdfast::sim
