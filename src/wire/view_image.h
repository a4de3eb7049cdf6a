#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <string>
#include <vector>

#include "base/types.h"
#include "wire/saving.h"
#include "wire/thin_ends.h"

namespace holdfast::core {

using Members = absl::InlinedVector<Member, 5>;

inline bool contains(const Members& members, Member member) {
  return std::ranges::find(members, member) != members.end();
}

// Where a rank runs. An empty domain means that none is known.
struct Site {
  std::string node;
  std::string domain;
  bool operator==(const Site&) const = default;
  HOLDFAST_FIELDS(node, domain)
};

// A hash of a machine's boot ID, which its containers share. 0 if that cannot be read.
struct Kernel {
  uint32_t hash = 0;
  bool operator==(const Kernel&) const = default;
  HOLDFAST_FIELDS(hash)
};

// A rank that was restarted away from where it was launched.
struct Move {
  Rank rank;
  Site site;
  bool operator==(const Move&) const = default;
  HOLDFAST_FIELDS(rank, site)
};

enum class Standing : uint8_t {
  kUp,
  kSilent,  // Suspended, and may come back with its data.
  kDead,    // Suspended, and not expected back: its port refuses connections, or it is gone.
  kLast = kDead,
};

// How far a rank has come in leaving a job that runs on.
enum class Departure : uint8_t {
  kNone,
  kAsked,      // Its copies and its seat go to others, as far as the floor allows.
  kWaiting,    // It has seen a view that says so, and goes once the floor can spare it.
  kConfirmed,  // The floor no longer counts on it. A rank that has to go asks for this itself.
  // It is out: it was drained, or its program has failed and each list has another holder.
  kReleased,
  kLast = kReleased,
};

// What is wrong with the path between two nodes that both run.
enum class PathFault : uint8_t {
  kCut,       // Nothing passes.
  kSlow,      // Small messages pass. Large ones are lost, or take far longer than on other paths.
  kLate,      // All messages of one end take far longer than those of its peers.
  kLoss,      // One end loses so many packets at random that calls run out of time.
  kLargeCut,  // As kSlow or kLate, though each end works with a third node.
  kLast = kLargeCut,
};

// Whether the fault lies between the two ends, so that either may go.
constexpr bool is_between_two(PathFault fault) {
  return fault == PathFault::kCut || fault == PathFault::kLargeCut;
}

// Whether the fault slows all of a node's messages, and may go when the node has no work.
constexpr bool slows_whole_node(PathFault fault) {
  return fault == PathFault::kLate || fault == PathFault::kLoss;
}

// Why a rank was suspended though it was not silent.
struct BadPath {
  Rank peer;  // At the other end.
  PathFault fault = PathFault::kCut;
  bool keeps_places = true;  // Until another slow node can go only if its copies are replaced.
  bool operator==(const BadPath&) const = default;
  HOLDFAST_FIELDS(peer, fault, keeps_places)
};

struct RankState {
  Incarnation incarnation;
  Address address;
  Standing standing = Standing::kUp;
  bool finished = false;  // It has called close or leave.
  uint32_t nonce = 0;     // From the Join that made this incarnation.
  Epoch since;            // The view that gave it this standing. Older reports about it are stale.
  // The nonce of the Join whose claim was granted. Cleared when this rank is up again.
  uint32_t claimant = 0;
  Departure departure = Departure::kNone;
  Epoch leaving_since;  // The first view with a departure.
  Kernel kernel;
  std::optional<BadPath> bad_path;  // It must prove this path before it returns.
  // Dead beyond doubt: its machine's kernel or the user has said so, or it was released. A refusal
  // is not enough, as a firewall refuses too.
  bool is_gone = false;
  bool drained = false;  // It leaves at the operator's wish, so its work may be undone.
  // With its departure confirmed, it has come back from the dead, or asked for its release from a
  // seat. It gets no copy or seat again.
  bool was_out = false;
  // The last view that found it at work though suspended, or gave reason to expect its restart.
  Epoch awaited_in;
  ListenerId listener;

  // Whether repair waits a while for its return.
  [[nodiscard]] bool keeps_its_places() const {
    return standing == Standing::kSilent && (!bad_path || bad_path->keeps_places);
  }
  [[nodiscard]] bool counts_for_floor() const { return departure < Departure::kConfirmed; }
  [[nodiscard]] bool is_drained_out() const { return drained && departure == Departure::kReleased; }
  // Whether the application should take its work over.
  [[nodiscard]] bool works() const { return standing == Standing::kUp && !finished; }
  [[nodiscard]] bool is_down() const {
    return standing != Standing::kUp || departure != Departure::kNone;
  }
  bool operator==(const RankState&) const = default;
  HOLDFAST_FIELDS(incarnation, address, standing, finished, nonce, since, claimant, departure,
                  leaving_since, kernel, bad_path, is_gone, drained, was_out, awaited_in, listener)
};

// A rank that stores nothing. See membership/view/thin_ranks.h.
struct ThinState {
  Member member;
  uint64_t nonce = 0;  // Of its process. 0 for a first start that has had no report from its host.
  Member host;         // The storer that watches it.
  uint32_t turn = 0;   // As in ThinBeat.
  Standing standing = Standing::kUp;
  bool finished = false;
  bool has_left = false;
  bool has_exited = false;  // By the word of its machine's kernel.
  Epoch since;  // The view that made this state. In a report, that of the state which it replaces.

  [[nodiscard]] bool is_down() const { return standing != Standing::kUp || has_left; }
  bool operator==(const ThinState&) const = default;
  HOLDFAST_FIELDS(member, nonce, host, turn, standing, finished, has_left, has_exited, since)
};

// A member that takes part in a range's rounds as a holder does, but lacks its older rows.
struct Filler {
  Member member;
  Sequence first = 0;  // It has every write from this place in the log on.
  bool operator==(const Filler&) const = default;
  HOLDFAST_FIELDS(member, first)
};

// As a `first`: all rows, however old; and nothing at all.
inline constexpr Sequence kWholeLog = 0;
inline constexpr Sequence kNoLog = UINT64_MAX;

// A member that was left off a range's list while the range has fillers. It keeps its rows, as it
// may turn out to have the only copy of the older ones.
struct Reserve {
  Member member;
  Sequence first = 0;  // It has every write from here to `last`.
  Sequence last = 0;

  // Whether it has writes before `place`, and missed none between those and `place`.
  [[nodiscard]] bool extends(Sequence place) const { return first < place && place - 1 <= last; }
  bool operator==(const Reserve&) const = default;
  HOLDFAST_FIELDS(member, first, last)
};

// Lets a range's holders go on without a late one. It lasts from one promotion to the next, and
// meanwhile a listed holder may lack acknowledged writes: only the newest Lineup says who has them.
// A range without notaries has no roster, and each member of its list has every write.
struct RangeRoster {
  Generation since;
  Members notaries;             // On other nodes than the list.
  std::vector<Member> dropped;  // From the list since. They keep their copies, and vote.

  [[nodiscard]] bool exists() const { return !notaries.empty(); }
  [[nodiscard]] bool has_dropped(Member who) const { return std::ranges::count(dropped, who) > 0; }
  bool operator==(const RangeRoster&) const = default;
  HOLDFAST_FIELDS(since, notaries, dropped)
};

struct RangeState {
  Generation generation;
  Generation born;          // The generation of the launch, or of the last reset.
  Members holders;          // Those with a whole copy, closest first.
  bool thin = false;        // Its rows are below the floor, as no other rank has room for a copy.
  bool waived = false;      // The user has recovered the job, so even a thin list may store values.
  Sequence thin_after = 0;  // The place in the log at which it became thin.
  std::optional<Epoch> reset_in;  // The view in which a recovery last emptied it.
  std::vector<Filler> fillers;    // By rising `first`.
  std::vector<Reserve> reserves;  // Likewise. None unless there are fillers.
  // The user has given up the writes before this place. The reset follows once the range serves.
  Sequence given_up_before = kWholeLog;
  std::optional<Sequence> kept_from;  // The last reset kept the keys written from this place on.
  Generation emptied;  // That of the last reset that kept nothing, not even the records of writes.
  // It has not served at some time since the seal; see membership/view/view_last_save.cpp.
  bool answers_only_saves = false;
  RangeRoster roster;
  // The user has accepted old values, so an election does without the members that are gone. That
  // ends with the roster.
  bool excuses_the_gone = false;

  // The members that every round goes to: the holders, and then the fillers.
  [[nodiscard]] Members list() const {
    Members members = holders;
    for (const Filler& filler : fillers) members.push_back(filler.member);
    return members;
  }
  // The place from which `who` has every write. kNoLog unless it is on the list.
  [[nodiscard]] Sequence first_of(Member who) const {
    if (contains(holders, who)) return kWholeLog;
    const auto filler = std::ranges::find(fillers, who, &Filler::member);
    return filler != fillers.end() ? filler->first : kNoLog;
  }
  [[nodiscard]] bool lists(Member who) const { return first_of(who) != kNoLog; }
  [[nodiscard]] bool has_reserve(Member who) const {
    return std::ranges::find(reserves, who, &Reserve::member) != reserves.end();
  }
  [[nodiscard]] bool counts_on(Member who) const { return lists(who) || has_reserve(who); }
  // The holders that the roster began with.
  [[nodiscard]] Members voters() const {
    Members members = holders;
    members.insert(members.end(), roster.dropped.begin(), roster.dropped.end());
    return members;
  }
  // The earliest place from which the members that are `usable` have every write between them.
  template <class Predicate>
  [[nodiscard]] Sequence first_among(Predicate usable) const {
    if (std::ranges::any_of(holders, usable)) return kWholeLog;
    const auto filler = std::ranges::find_if(fillers, usable, &Filler::member);
    return filler != fillers.end() ? extended(filler->first, usable) : kNoLog;
  }
  // How far back the reserves that are `usable` extend a log that begins at `first`.
  template <class Predicate>
  [[nodiscard]] Sequence extended(Sequence first, Predicate usable) const {
    for (const Reserve& reserve : std::views::reverse(reserves)) {
      if (reserve.extends(first) && usable(reserve.member)) first = reserve.first;
    }
    return first;
  }

  [[nodiscard]] bool was_reset_after(Epoch epoch) const { return reset_in && *reset_in > epoch; }
  bool operator==(const RangeState&) const = default;
  HOLDFAST_FIELDS(generation, born, holders, thin, waived, thin_after, reset_in, fillers, reserves,
                  given_up_before, kept_from, emptied, answers_only_saves, roster, excuses_the_gone)
};

// The least that the holders that are up must span for a range to take writes.
struct Floor {
  uint32_t nodes = 0;
  uint32_t domains = 0;
  bool operator==(const Floor&) const = default;
  HOLDFAST_FIELDS(nodes, domains)
};

// A restarted process joins in two steps. First it claims the rank, which evicts no running process
// and shows that the council is deciding. Then it confirms, which replaces the old process. So a
// request that is decided long after its process gave up, as when the council was paused, replaces
// nobody.
struct Join {
  Member replaces;
  Incarnation incarnation;  // The new process's.
  Address address;
  Site site;
  uint32_t nonce = 0;      // Not 0.
  bool confirmed = false;  // The claim has been granted.
  Kernel kernel;
  bool named_by_user = false;  // Otherwise the site gives way to that of the kernel's other ranks.
  bool exited = false;         // The new process's own kernel says that the old one has ended.
  ListenerId listener;
  bool evicts = false;  // The launcher has ordered the old process killed, so it may still be up.
  bool operator==(const Join&) const = default;
  HOLDFAST_FIELDS(replaces, incarnation, address, site, nonce, confirmed, kernel, named_by_user,
                  exited, listener, evicts)
};

// A rank's request to take its next step in leaving.
struct Leave {
  Member member;
  Departure step = Departure::kAsked;
  bool operator==(const Leave&) const = default;
  HOLDFAST_FIELDS(member, step)
};

// The operator's request that these processes leave. It is granted for all of them or for none.
struct Drain {
  std::vector<Member> members;
  Epoch epoch;                // Of the rank that passed the request on.
  bool keeps_margin = false;  // Refuse it if the job could then not get through a failure unaided.
  bool operator==(const Drain&) const = default;
  HOLDFAST_FIELDS(members, epoch, keeps_margin)
};

// A primary's request for a new list, made of ranks that it already treats as holders. If the
// range is still in `generation`, the generation rises whether or not the list is granted.
struct Promotion {
  RangeId range;
  Generation generation;
  Members holders;
  bool thin = false;  // The list is to serve though its rows stay below the floor.
  std::vector<Filler> fillers;
  Sequence committed = 0;  // Every member of the present list has the log up to here.
  // Instead, `holders` are the players of the newest Lineup, whether or not they are up.
  bool is_lineup = false;
  bool operator==(const Promotion&) const = default;
  HOLDFAST_FIELDS(range, generation, holders, thin, fillers, committed, is_lineup)
};

// A process that was about to confirm its Join, as noted in the job's directory.
struct Restart {
  Member member;
  bool moved = false;  // To another site than its rank had.
  std::string node;
  Address address;
  ListenerId listener;
  bool operator==(const Restart&) const = default;
  HOLDFAST_FIELDS(member, moved, node, address, listener)
};

// A primary's note in the job's directory that it is about to ask for a thin list.
struct Thinning {
  RangeId range;
  Generation generation;
  bool operator==(const Thinning&) const = default;
  HOLDFAST_FIELDS(range, generation)
};

// A note there that a recovery, if it is the change after that view, lowers the floor for ranks
// that may still run.
struct Lowering {
  uint32_t era_count = 0;
  uint32_t epoch_value = 0;
  auto operator<=>(const Lowering&) const = default;
  HOLDFAST_FIELDS(era_count, epoch_value)
};

// What the user has declared with `holdfast recover`.
struct Recovery {
  std::vector<Rank> dead;
  bool reset_lost = false;          // Ranges whose holders are all gone start again, empty.
  bool accept_old_values = false;   // Even if the dead may have taken writes by themselves.
  std::vector<Restart> restarts;    // Left out of a Change.
  std::vector<Thinning> thinnings;  // The same.
  std::vector<Lowering> lowerings;  // The same.
  bool notes_are_missing = false;   // So those three lists may be incomplete.
  bool operator==(const Recovery&) const = default;
  HOLDFAST_FIELDS(dead, reset_lost, accept_old_values, restarts, thinnings, lowerings,
                  notes_are_missing)
};

// Begins an era with the successor of view `after`.
struct Fork {
  Epoch after;
  Era era;
  bool operator==(const Fork&) const = default;
  HOLDFAST_FIELDS(after, era)
};

// A rank has loaded a share of the job's snapshot, or says why it cannot.
struct LoadReport {
  Rank share;
  std::string failure;
  uint32_t step = 0;  // Above 0, it says only that the load advances, as RestoreState's next step.
  std::optional<Rank> reader;  // Set if the failure may be the fault of that rank's node alone.
  bool operator==(const LoadReport&) const = default;
  HOLDFAST_FIELDS(share, failure, step, reader)
};

struct FailedRead {
  Rank share;
  Rank reader;
  HOLDFAST_FIELDS(share, reader)
};

struct RestoreState {
  std::vector<Rank> shares;  // Those not yet loaded, sorted. While there are any, users must wait.
  std::string failure;
  uint32_t steps = 0;                    // Rises now and then while a long share is being loaded.
  std::vector<FailedRead> failed_reads;  // Their readers' nodes get no more shares.
  HOLDFAST_FIELDS(shares, failure, steps, failed_reads)
};

// What the council decides. Every rank derives the next view from it by View::advance.
struct Change {
  std::vector<Member> silent;
  std::vector<Member> dead;
  std::vector<Member> resumed;
  std::vector<Member> finished;
  std::vector<Join> joins;
  std::vector<Promotion> promotions;
  std::vector<Recovery> recoveries;  // Each also lowers the floor to what the survivors span.
  std::vector<Member> council;       // The next view's council; empty keeps it.
  bool closing = false;
  std::vector<LoadReport> loads;
  Member author;  // The seat that drafted it. That one logs it, whoever gets it decided.
  std::vector<Leave> leaves;
  std::optional<Fork> fork;
  std::vector<std::pair<Member, BadPath>> bad_paths;  // For some of `silent`.
  std::vector<Member> exited;                         // By the word of their machine's kernel.
  std::vector<SaveReport> saves;
  bool servers_stop = false;
  std::vector<Drain> drains;
  std::vector<Member> sighted;  // Suspended, but heard from.
  std::vector<GuestLife> lives;
  bool seals_for_good = false;
  std::vector<ThinState> thin;
  std::vector<ThinEnds> thin_ends;
  bool operator==(const Change&) const = default;
  HOLDFAST_FIELDS(silent, dead, resumed, finished, joins, promotions, recoveries, council, closing,
                  loads, author, leaves, fork, bad_paths, exited, saves, servers_stop, lives,
                  drains, sighted, seals_for_good, thin, thin_ends)
};

// A whole view, for a process that has no earlier one to advance.
struct ViewImage {
  std::vector<Site> sites;  // At launch.
  uint32_t copies = 0;
  Epoch epoch;
  std::vector<RankState> ranks;
  std::vector<RangeState> ranges;
  std::vector<Member> council;
  Floor floor;
  bool closing = false;
  RestoreState restore;
  std::vector<Move> moves;      // By rank.
  std::vector<Epoch> era_ends;  // The last view that counts of each earlier era.
  uint64_t capacity = 0;        // From safe_capacity.
  Kernel only_kernel;           // If the whole job was launched on one.
  SavePlan plan;
  LastSave last_save;
  bool servers_stop = false;     // `holdfast serve --stop` has been run.
  std::vector<GuestLife> lives;  // The latest of each member that has been restarted, sorted.
  Sequence version_offset = 0;
  bool codes_blocks = false;
  uint32_t block_resets = 0;
  std::vector<Member> ended_well;
  bool seals_for_good = false;  // The job is about to be killed; see Op::kSeal.
  std::vector<ThinState> thin;  // By rank.
  std::vector<ThinEnds> thin_ends;
  HOLDFAST_FIELDS(sites, copies, epoch, ranks, ranges, council, floor, closing, restore, moves,
                  era_ends, capacity, only_kernel, plan, last_save, servers_stop, lives,
                  version_offset, codes_blocks, block_resets, ended_well, seals_for_good, thin,
                  thin_ends)
};

}  // namespace holdfast::core
