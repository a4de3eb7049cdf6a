#include "tests/models/roster_model.h"

#include "tests/models/small_log.h"

namespace holdfast::core::models::roster {
namespace {

constexpr int kMostMembers = 6;
constexpr int kBallotsInAGeneration = 8;
constexpr uint8_t kNoRows = 9;  // As the first place in the log whose rows a member has.

constexpr int generation_of(int ballot) { return ballot / kBallotsInAGeneration; }

// What the council has decided about the range.
struct Listing {
  uint8_t generation = 1;
  uint8_t floor = 0;
  uint8_t roster_floor = 0;  // The floor when the roster was made.
  uint8_t roster_since = 1;  // Its first generation.
  uint8_t abandoned = 0;     // A generation that a recovery gave up.
  Set roster = 0;
  Set list = 0;
  Set silent = 0;
  Set fillers = 0;
  Set reserves = 0;

  [[nodiscard]] Set up() const { return except(list, silent); }
  [[nodiscard]] Set holders_up() const { return except(up(), fillers); }
  void suspend(Set members) {
    silent = members;
    if (count_of(holders_up()) >= floor) list = up();
  }
};

// What the winner of a ballot keeps until it promises a higher one.
struct Leadership {
  bool leads = false;
  Listing view;
  uint8_t inherited = 0;
  uint8_t committed = 0;
  Set benched = 0;
  Set learners = 0;
  Set asked = 0;                             // The list that it has asked the council for.
  std::array<uint8_t, kMostMembers> seen{};  // One more than each follower's log, or 0.

  [[nodiscard]] Set those_past(int place) const {
    return those_of(the_first(kMostMembers), [&](int member) { return seen[member] > place; });
  }
  [[nodiscard]] Set level() const { return those_past(std::max(inherited, committed)); }
};

struct Holder {
  uint8_t promised = 0;
  uint8_t accepted = 0;
  uint8_t pledged = 0;  // It starts no more ballots in this generation, or an earlier one.
  uint8_t first = 0;    // It has the rows of its log from this place on.
  SmallLog log;
  Leadership role;

  void promise(uint8_t ballot) {
    if (ballot != promised) role = {};
    promised = ballot;
  }
  // Whether taking the other's log would leave a gap in the rows that this one is counted for.
  [[nodiscard]] bool lacks_rows_before(const Holder& other) const {
    return std::max(first, log.shared_with(other.log)) < other.first;
  }
};

struct Notaries {
  uint8_t ballot = 0;  // Of their note.
  uint8_t sealed = 0;  // They take no note of a lower ballot.
  Set names = 0;
};

struct Petition {
  uint8_t generation = 0;
  Set list = 0;
  Set fillers = 0;
};

struct Spent {
  uint8_t writes = 0;
  uint8_t elections = 0;
  uint8_t views = 0;
  uint8_t notes = 0;
  uint8_t logs_given_up = 0;
};

struct Range {
  std::array<Holder, kMostMembers> members;
  Listing view;
  Listing earlier_view;
  Notaries notaries;
  Petition petition;
  Acknowledged acknowledged;
  Spent spent;
  Set dead = 0;  // Declared so by a recovery.
  uint8_t least_floor = 0;
  bool has_gap = false;

  Listing& next_view() {
    ++spent.views;
    earlier_view = view;
    ++view.generation;
    return view;
  }
  [[nodiscard]] Set those_not_past(int ballot) const {
    return those_of(except(the_first(kMostMembers), dead),
                    [&](int member) { return members[member].promised <= ballot; });
  }
  [[nodiscard]] Set those_with_write(Set among, int place) const {
    return those_of(among, [&](int index) {
      return members[index].first <= place &&
             members[index].log.shared_with(acknowledged.log) > place;
    });
  }
};

class RosterModel : public Model<Range> {
 public:
  RosterModel(Bounds bounds, std::optional<Rule> without) : bounds_(bounds), without_(without) {}

  [[nodiscard]] Range start() const override {
    Range range;
    const Set holders = the_first(bounds_.holders);
    range.least_floor = bounds_.floor;
    range.view = {.floor = range.least_floor,
                  .roster_floor = range.least_floor,
                  .roster = holders,
                  .list = holders};
    range.earlier_view = range.view;
    Leadership& role = range.members[0].role;
    role = {.leads = true, .view = range.view};
    for_each_member(holders, [&](int index) {
      range.members[index].promised = range.members[index].accepted = kBallotsInAGeneration;
      role.seen[index] = 1;
    });
    return range;
  }

  void expand(const Range& range, Reach reach) const override {
    if (range.spent.views < bounds_.views) expand_council(range, reach);
    if (range.spent.elections < bounds_.elections) {
      expand_elections(range, range.view, reach);
      if (range.earlier_view.generation != range.view.generation)
        expand_elections(range, range.earlier_view, reach);
    }
    for_each_member(leaders_of(range), [&](int leader) {
      const auto step = [&](const char* name, Set members, absl::FunctionRef<void(Range&)> change) {
        Range next = range;
        change(next);
        commit(next, leader);
        reach({name, members}, next);
      };
      expand_log(range, leader, step);
      expand_notes(range, leader, step);
      const Holder& own = range.members[leader];
      const Set passed_over = only(leader) | own.role.view.silent | own.role.asked;
      for_each_member(except(everybody() & range.those_not_past(own.promised), passed_over),
                      [&](int target) { expand_copies(range, leader, target, step); });
      expand_petitions(range, leader, step);
    });
  }

  [[nodiscard]] const char* fault_of(const Range& range) const override {
    if (range.acknowledged.is_contradicted) return "two writes in one place";
    if (range.has_gap) return "a member is counted for rows that it lacks";
    if (those_of(leaders_of(range), [&](int leader) { return reads_stale(range, leader); }) != 0)
      return "a stale get";
    const Listing& view = range.view;
    // Any other member may leave, or drop its table.
    const Set kept =
        view.reserves | (obeys(Rule::kDroppedMembersKeepTheirLogs) ? view.roster : view.list);
    for (int place = 0; place < range.acknowledged.log.size; ++place) {
      if (count_of(range.those_with_write(kept, place)) < range.least_floor)
        return "a write has too few copies";
      if (admits_restarts(view) &&
          range.those_with_write(except(view.roster, view.silent), place) == 0)
        return "restarts may replace the last copy of a write";
    }
    return nullptr;
  }

 private:
  using LeaderStep = absl::FunctionRef<void(const char*, Set, absl::FunctionRef<void(Range&)>)>;

  [[nodiscard]] bool obeys(Rule rule) const { return without_ != rule; }
  [[nodiscard]] Set everybody() const { return the_first(bounds_.holders + bounds_.spares); }
  [[nodiscard]] Set leaders_of(const Range& range) const {
    return those_of(everybody(), [&](int index) { return range.members[index].role.leads; });
  }
  [[nodiscard]] int least_quorum(const Listing& view) const {
    return obeys(Rule::kARosterKeepsItsFloor) ? view.roster_floor : view.floor;
  }

  [[nodiscard]] bool admits_restarts(const Listing& view) const {
    return view.holders_up() != 0 && (count_of(view.silent) < least_quorum(view) ||
                                      !obeys(Rule::kRestartsWaitWhileAQuorumIsSilent));
  }

  [[nodiscard]] bool ends_round(const Leadership& role, Set answered) const {
    const Listing& view = role.view;
    Set awaited = except(view.list, role.benched);
    if (view.fillers != 0 && obeys(Rule::kNobodyIsBenchedBesideAFiller)) awaited = view.list;
    if (obeys(Rule::kRoundsWaitForAListThatWasAskedFor)) awaited |= role.asked;
    return view.up() == view.list && except(awaited, answered) == 0 &&
           count_of(view.list & answered) >= std::max<int>(view.floor, least_quorum(view));
  }

  // A commit that came later would break no promise that this one keeps.
  void commit(Range& range, int index) const {
    Holder& leader = range.members[index];
    Leadership& role = leader.role;
    for (int to = std::max(role.committed, role.inherited); to <= leader.log.size; ++to) {
      if (!ends_round(role, role.those_past(to))) return;
      role.committed = to;
      range.acknowledged.add(leader.log.first(to));
    }
  }

  [[nodiscard]] bool reads_stale(const Range& range, int index) const {
    const Holder& leader = range.members[index];
    return leader.role.committed >= leader.role.inherited &&
           ends_round(leader.role, range.those_not_past(leader.promised)) &&
           !leader.log.first(leader.role.committed).begins_with(range.acknowledged.log);
  }

  void expand_council(const Range& range, Reach reach) const {
    const auto step = [&](const char* name, Set members, absl::FunctionRef<void(Range&)> change) {
      Range next = range;
      change(next);
      reach({name, members}, next);
    };
    for_each_subset(range.view.roster, [&](Set silent) {
      if (silent == range.view.silent || except(range.dead & range.view.roster, silent) != 0)
        return;
      step("a view suspends", silent, [&](Range& next) { next.next_view().suspend(silent); });
    });
    const Petition& petition = range.petition;
    if (petition.list != 0 && (petition.generation == range.view.generation ||
                               !obeys(Rule::kAPromotionLapsesWithItsGeneration))) {
      step("a view lists", petition.list, [&](Range& next) { promote(next); });
    }
    if (bounds_.changes_floor) {
      const uint8_t floor = range.view.floor == bounds_.floor ? bounds_.floor - 1 : bounds_.floor;
      step(floor < bounds_.floor ? "a view lowers the floor" : "a view raises the floor", 0,
           [&](Range& next) {
             next.next_view().floor = floor;
             next.least_floor = std::min(next.least_floor, floor);
           });
    }
    // Without --accept-old-values, a recovery is refused if the dead could have written alone.
    const Set knowing = except(
        everybody(), range.those_not_past(range.view.generation * kBallotsInAGeneration - 1));
    if (bounds_.abandons_a_view && range.view.abandoned == 0 && range.spent.views > 0 &&
        count_of(knowing) < std::min(range.view.roster_floor, range.earlier_view.roster_floor)) {
      step("a recovery abandons the view and", knowing,
           [&](Range& next) { abandon_view(next, knowing); });
    }
  }

  void promote(Range& range) const {
    const Petition petition = std::exchange(range.petition, {});
    Listing& view = range.next_view();
    const Set left = obeys(Rule::kDroppedMembersBecomeReserves) ? view.roster : view.list;
    const bool is_short = count_of(except(petition.list, petition.fillers)) < view.floor;
    view.reserves = is_short ? except(view.reserves | left, petition.list) : 0;
    view.roster = view.list = petition.list;
    view.fillers = petition.fillers;
    view.silent = 0;
    view.roster_floor = view.floor;
    view.roster_since = view.generation;
  }

  static void abandon_view(Range& range, Set dead) {
    const uint8_t abandoned = range.view.generation;
    range.view = range.earlier_view;
    Listing& view = range.next_view();
    view.abandoned = abandoned;
    view.generation = abandoned + 1;
    view.suspend((view.silent | dead) & view.roster);
    range.dead = dead;
    for_each_member(dead, [&](int index) { range.members[index].role = {}; });
  }

  void expand_elections(const Range& range, const Listing& view, Reach reach) const {
    const uint8_t ballot = view.generation * kBallotsInAGeneration + range.spent.elections + 1;
    const Set willing = view.roster & range.those_not_past(ballot);
    const Set counted = obeys(Rule::kElectionsCountTheWholeRoster) ? view.roster : view.list;
    for_each_member(view.up() & willing, [&](int candidate) {
      if (range.members[candidate].pledged >= view.generation) return;
      for_each_subset(except(willing, only(candidate)), [&](Set others) {
        const Set voters = others | only(candidate);
        const bool asks_notaries = count_of(except(counted, voters)) >= least_quorum(view);
        if (asks_notaries && (voters & vouched_for(range.notaries, view)) == 0) return;
        Range next = range;
        if (asks_notaries) next.notaries.sealed = std::max(next.notaries.sealed, ballot);
        elect(next, candidate, voters, ballot);
        next.members[candidate].role.view = view;
        commit(next, candidate);
        reach({asks_notaries ? "the notaries elect" : "the roster elects", only(candidate)}, next);
      });
    });
  }

  // The members that the notaries show to have every acknowledged write.
  [[nodiscard]] Set vouched_for(const Notaries& notaries, const Listing& view) const {
    const int generation = generation_of(notaries.ballot);
    if (generation > view.generation) return 0;  // The candidate learns that its view is old.
    if (view.abandoned != 0 && generation == view.abandoned &&
        obeys(Rule::kNotesOfAnAbandonedViewVouchForNobody))
      return 0;
    const Set names = generation < view.roster_since ? 0 : notaries.names;
    return except(obeys(Rule::kNotesVouchOnlyForListedMembers) ? view.list : view.roster, names);
  }

  static void elect(Range& range, int candidate, Set voters, uint8_t ballot) {
    ++range.spent.elections;
    Holder& winner = range.members[candidate];
    Holder best = winner;
    for_each_member(voters, [&](int index) {
      Holder& voter = range.members[index];
      voter.promise(ballot);
      if (std::pair(voter.accepted, voter.log.size) > std::pair(best.accepted, best.log.size))
        best = voter;
    });
    if (winner.first == kNoRows) winner.first = 0;  // It fetches a whole copy.
    range.has_gap |= winner.lacks_rows_before(best);
    winner.log = best.log;
    winner.accepted = ballot;
    winner.role = {.leads = true, .inherited = winner.log.size};
    winner.role.committed =
        winner.log.shared_with(range.acknowledged.log);  // All that it may know.
    winner.role.seen[candidate] = winner.log.size + 1;
  }

  static void take_log(Range& range, int leader, int index) {
    Holder& source = range.members[leader];
    Holder& follower = range.members[index];
    range.has_gap |= follower.lacks_rows_before(source);
    follower.promise(source.promised);
    follower.accepted = source.promised;
    follower.log = source.log;
    source.role.seen[index] = source.log.size + 1;
  }

  void expand_log(const Range& range, int index, LeaderStep step) const {
    const Holder& leader = range.members[index];
    if (range.spent.writes < bounds_.writes) {
      step("write at", only(index), [&](Range& next) {
        Holder& writer = next.members[index];
        writer.log.add(++next.spent.writes);
        writer.role.seen[index] = writer.log.size + 1;
      });
    }
    const Set followers = except(leader.role.view.up() | leader.role.learners, only(index));
    for_each_member(followers & range.those_not_past(leader.promised), [&](int follower) {
      if (range.members[follower].first == kNoRows) return;
      step("the log reaches", only(follower),
           [&](Range& next) { take_log(next, index, follower); });
    });
  }

  void expand_notes(const Range& range, int index, LeaderStep step) const {
    const Holder& leader = range.members[index];
    if (range.spent.notes == bounds_.notes ||
        leader.promised < std::max(range.notaries.ballot, range.notaries.sealed))
      return;
    const Set followers = except(leader.role.view.list, only(index));
    for_each_subset(followers & leader.role.level(), [&](Set late) {
      const Set names = late | except(followers, leader.role.level());
      step("a note names", names, [&](Range& next) {
        ++next.spent.notes;
        next.notaries.ballot = leader.promised;
        next.notaries.names = next.members[index].role.benched = names;
      });
    });
  }

  void expand_copies(const Range& range, int index, int target, LeaderStep step) const {
    const Holder& leader = range.members[index];
    const Holder& member = range.members[target];
    const Listing& view = leader.role.view;
    const auto join = [&](const char* name, uint8_t first) {
      step(name, only(target), [&](Range& next) {
        next.members[target].first = first;
        take_log(next, index, target);
        next.members[index].role.learners |= except(only(target), view.list);
      });
    };
    const uint8_t committed = leader.role.committed;
    const bool has_rows = has(view.roster | view.reserves, target) && member.first != kNoRows;
    // Members of the roster were level when it was made, so they have nothing to prove.
    const bool may_catch_up = has(view.roster, target) || !member.lacks_rows_before(leader) ||
                              !obeys(Rule::kAReserveProvesItsLog);
    if (has_rows && may_catch_up) join("the missed writes reach", member.first);
    if (!has_rows && !has(view.roster | leader.role.learners, target))
      join("a fill joins", std::max(leader.first, committed));
    if (leader.first != 0) return;

    if (member.first != 0) join("a copy ends at", 0);
    const bool may_give_up = (has(view.roster, target) || !obeys(Rule::kAReserveKeepsItsRows)) &&
                             (member.log.shared_with(leader.log) < committed ||
                              !obeys(Rule::kOnlyALogThatLacksACommitIsGivenUp));
    if (has_rows && may_give_up && range.spent.logs_given_up < bounds_.logs_given_up) {
      step("a copy takes the log from", only(target), [&](Range& next) {
        ++next.spent.logs_given_up;
        next.members[target] = {
            .promised = leader.promised, .pledged = member.pledged, .first = kNoRows};
        next.members[index].role.seen[target] = 0;
      });
    }
  }

  void expand_petitions(const Range& range, int index, LeaderStep step) const {
    const Holder& leader = range.members[index];
    const Leadership& role = leader.role;
    const Set pledging = obeys(Rule::kNoBallotStartsOnceAListIsAskedFor) ? role.view.up() : 0;
    if (role.asked != 0 || except(pledging, range.those_not_past(leader.promised)) != 0) return;
    const Set joined = role.view.up() | role.learners;
    for_each_subset(obeys(Rule::kANewListIsLevel) ? joined & role.level() : joined, [&](Set list) {
      if (count_of(list) < role.view.floor) return;
      step("a petition asks for", list, [&](Range& next) {
        for_each_member(pledging, [&](int member) {
          next.members[member].pledged =
              std::max(range.members[member].pledged, role.view.generation);
        });
        next.members[index].role.asked = list;
        const Set fillers =
            those_of(list, [&](int member) { return range.members[member].first != 0; });
        next.petition = {role.view.generation, list, fillers};
      });
    });
  }

  Bounds bounds_;
  std::optional<Rule> without_;
};

}  // namespace

Finding check(Bounds bounds, Method method, std::optional<Rule> without) {
  return search(RosterModel(bounds, without), method);
}

}  // namespace holdfast::core::models::roster
