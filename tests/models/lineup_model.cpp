#include "tests/models/lineup_model.h"

#include <array>

namespace holdfast::core::models::lineups {
namespace {

constexpr int kMostMembers = 6;
constexpr int kMostNotaries = 5;
constexpr int kMostTerms = 10;
constexpr int kBallotsInGeneration = 16;

using Term = uint8_t;  // A generation and a ballot.
constexpr int generation_of(Term term) { return term / kBallotsInGeneration; }
constexpr Term first_term_of(int generation) { return generation * kBallotsInGeneration; }

struct Lineup {
  Term term = 0;
  uint8_t serial = 0;
  Set players = 0;

  [[nodiscard]] auto age() const { return std::pair(term, serial); }
};

// A holder or a notary. A log is the set of its writes, and a round replaces it with the leader's.
struct Voter {
  Term term = 0;
  Lineup lineup;
  Set log = 0;
  uint8_t is_pledged = 0;
};

struct View {
  uint8_t generation = 1;
  Set list = 0;
  Set down = 0;
  Set roster = 0;
  uint8_t since = 1;
};

// What the candidate of one term knows. Its messages may arrive after it has left that term.
struct Leader {
  enum Stage : uint8_t { kUnused, kStanding, kLeading, kRelisting };
  Stage stage = kUnused;
  Term term = 0;
  uint8_t self = 0;
  View view;
  Set voted = 0;
  Set notaries = 0;  // Those that have voted, and then those that have the newest lineup.
  Lineup lineup;
  Set have_lineup = 0;
  Set needed = 0;
  uint8_t is_in_force = 0;
  uint8_t has_any_in_force = 0;
  Set log = 0;
  Set committed = 0;
  Set level = 0;  // They have answered a round with all that was inherited or is committed.
  Set whole = 0;  // They have all of the log.
  Set learners = 0;
  Set pledged = 0;
  Set asked_for = 0;
};

struct World {
  View view;
  std::array<Voter, kMostMembers> members;
  std::array<Voter, kMostNotaries> notaries;
  std::array<Leader, kMostTerms> leaders;
  Set acknowledged = 0;
  uint8_t has_thin_commit = 0;
  uint8_t terms = 0;
  uint8_t writes = 0;
  uint8_t ballots = 0;
  uint8_t lineups = 0;
};

class LineupModel final : public Model<World> {
 public:
  LineupModel(const Bounds& bounds, std::optional<Rule> left_out)
      : bounds_(bounds), left_out_(left_out) {}

  [[nodiscard]] World start() const override {
    World world{.view = {.list = the_first(bounds_.holders), .roster = the_first(bounds_.holders)}};
    stand(world, 0, first_term_of(1));
    return world;
  }

  void expand(const World& world, Reach reach) const override {
    expand_views(world, reach);
    expand_candidates(world, reach);
    for (int index = 0; index < world.terms; ++index) {
      const Leader& leader = world.leaders[index];
      const auto step = [&](const char* name, Set members, auto change) {
        World next = world;
        change(next, next.leaders[index]);
        reach({name, members}, next);
      };
      if (leader.stage == Leader::kStanding) expand_election(world, leader, step);
      if (leader.stage == Leader::kLeading) expand_messages(world, leader, step);
      if (leader.stage == Leader::kLeading && is_active(world, leader)) {
        expand_lineups(world, leader, step);
        expand_writes(world, leader, step);
        expand_repair(world, leader, step);
      }
      expand_council(world, leader, step);
    }
  }

  [[nodiscard]] const char* fault_of(const World& world) const override {
    if (world.has_thin_commit != 0) return "a write has too few copies";
    for (int index = 0; index < world.terms; ++index) {
      const Leader& leader = world.leaders[index];
      const auto confirms = [&](int who) { return world.members[who].term <= leader.term; };
      if (leader.stage == Leader::kLeading && serves(leader.view) &&
          those_of(awaited(leader), confirms) == awaited(leader) &&
          except(world.acknowledged, leader.log) != 0) {
        return "a stale get";
      }
    }
    const auto lacks = [&](int who) {
      return except(world.acknowledged, world.members[who].log) != 0;
    };
    const bool is_benching = world.view.since < world.view.generation || has_ballots(world.view);
    return !is_benching && those_of(world.view.list, lacks) != 0 ? "a holder lacks a write"
                                                                 : nullptr;
  }

 private:
  [[nodiscard]] bool keeps(Rule rule) const { return left_out_ != rule; }
  [[nodiscard]] Set everyone() const { return the_first(bounds_.holders + bounds_.spares); }
  static bool serves(const View& view) { return (view.list & view.down) == 0; }
  static bool has_ballots(const View& view) { return serves(view); }
  static int primary_of(const View& view) { return std::countr_zero(except(view.list, view.down)); }
  static bool is_active(const World& world, const Leader& leader) {
    return world.members[leader.self].term == leader.term;
  }
  static bool is_whole(const Leader& leader) {
    return except(leader.view.list, leader.lineup.players) == 0;
  }
  static Set awaited(const Leader& leader) {
    const Set holders =
        leader.has_any_in_force != 0 ? leader.needed & leader.view.list : leader.view.list;
    return holders | leader.learners;
  }

  void note(Voter& voter, const Lineup& lineup) const {
    if (lineup.term == 0) return;
    if (voter.lineup.age() < lineup.age() || !keeps(Rule::kAnOlderLineupReplacesNoNewerOne)) {
      voter.lineup = lineup;
    }
  }
  static void enter(Voter& voter, Term term) {
    if (voter.term < term) voter = {term, voter.lineup, voter.log};
  }
  void consider(Leader& candidate, const Lineup& lineup) const {
    const bool counts = generation_of(lineup.term) >= candidate.view.since ||
                        !keeps(Rule::kLineupsEndWithTheirRoster);
    if (counts && candidate.lineup.age() < lineup.age()) candidate.lineup = lineup;
  }

  // The first term of a roster needs no election.
  void stand(World& world, int self, Term term) const {
    Leader& leader = world.leaders[world.terms++];
    leader = {Leader::kStanding, term, static_cast<uint8_t>(self), world.view, only(self)};
    leader.lineup.players = world.view.roster;
    enter(world.members[self], term);
    consider(leader, world.members[self].lineup);
    if (term != first_term_of(world.view.since)) return;
    const Lineup known = world.members[self].lineup;
    leader.lineup.players = world.view.list;
    lead(world, leader);
    // It issues no lineup, as the roster says as much.
    world.members[self].lineup = known;
    leader.lineup.term = 0;
    leader.is_in_force = leader.has_any_in_force = 1;
  }

  void lead(World& world, Leader& leader) const {
    leader.stage = Leader::kLeading;
    leader.lineup = {leader.term, 0, leader.lineup.players};
    leader.needed = leader.lineup.players;
    leader.log = world.members[leader.self].log;
    leader.voted = leader.notaries = 0;
    leader.level = leader.whole = leader.have_lineup = leader.pledged = only(leader.self);
    note(world.members[leader.self], leader.lineup);
  }

  void expand_views(const World& world, Reach reach) const {
    if (world.view.generation > bounds_.views) return;
    for_each_subset(world.view.list, [&](Set down) {
      if (down == world.view.list) return;
      World next = world;
      ++next.view.generation;
      next.view.down = down;
      drop_suspended(next.view);
      reach({"a view suspends", down}, next);
    });
  }

  void drop_suspended(View& view) const {
    if (count_of(except(view.list, view.down)) < bounds_.quorum) return;
    view.list = except(view.list, std::exchange(view.down, 0));
  }

  // A candidate of an earlier generation is one that stood before the view came.
  void expand_candidates(const World& world, Reach reach) const {
    const View& view = world.view;
    if (world.terms == kMostTerms || view.list == view.down) return;
    const Term first = first_term_of(view.generation);
    if (const int primary = primary_of(view); world.members[primary].term < first) {
      World next = world;
      stand(next, primary, first);
      reach({"the generation begins at", only(primary)}, next);
    }
    if (!has_ballots(view) || world.ballots == bounds_.ballots) return;
    for_each_member(view.list, [&](int who) {
      const Voter& member = world.members[who];
      if (member.is_pledged != 0 && member.term >= first) return;
      Term term = std::max(member.term, first) + 1;
      const int place = count_of(view.list & the_first(who));
      while ((term - first) % count_of(view.list) != place) ++term;
      if (generation_of(term) != view.generation) return;
      World next = world;
      ++next.ballots;
      stand(next, who, term);
      reach({"a ballot begins at", only(who)}, next);
    });
  }

  void expand_election(const World& world, const Leader& leader, auto step) const {
    for_each_member(except(leader.view.roster, leader.voted), [&](int who) {
      if (world.members[who].term > leader.term) return;
      step("a vote comes from", only(who), [&](World& next, Leader& self) {
        if (keeps(Rule::kAVoteEndsEarlierTerms)) enter(next.members[who], self.term);
        self.voted |= only(who);
        consider(self, next.members[who].lineup);
      });
    });
    const bool is_first = leader.term == first_term_of(leader.view.generation);
    for_each_member(is_first ? except(the_first(bounds_.notaries), leader.notaries) : 0,
                    [&](int who) {
                      if (world.notaries[who].term > leader.term) return;
                      step("a vote comes from notary", only(who), [&](World& next, Leader& self) {
                        if (keeps(Rule::kANotarysVoteEndsEarlierGenerations))
                          enter(next.notaries[who], self.term);
                        self.notaries |= only(who);
                        consider(self, next.notaries[who].lineup);
                      });
                    });
    const Set voters =
        keeps(Rule::kAnElectionHearsEveryQuorumOfTheRoster) ? leader.view.roster : leader.view.list;
    const bool is_complete = count_of(except(voters, leader.voted)) < bounds_.quorum ||
                             count_of(leader.notaries) > bounds_.notaries - bounds_.note_takers;
    if (!is_complete || !is_active(world, leader) || leader.lineup.term > leader.term) return;
    const bool is_player =
        has(leader.lineup.players, leader.self) || !keeps(Rule::kOnlyAPlayerLeads);
    const bool needs_all =
        !has_ballots(leader.view) && keeps(Rule::kAListWithoutBallotsIsWholeOrRelisted);
    if (needs_all ? is_whole(leader) : is_player) {
      step("the election is won by", only(leader.self),
           [&](World& next, Leader& self) { lead(next, self); });
    } else if (!has_ballots(leader.view)) {
      step("the players are asked for by", only(leader.self),
           [](World&, Leader& self) { self.stage = Leader::kRelisting; });
    }
  }

  void expand_messages(const World& world, const Leader& leader, auto step) const {
    const Set followers =
        except(leader.view.list | leader.learners, leader.view.down | only(leader.self));
    for_each_member(followers, [&](int who) {
      if (world.members[who].term > leader.term) return;
      const auto confirm = [&, who](World& next, Leader& self) {
        enter(next.members[who], self.term);
        note(next.members[who], self.lineup);
        self.have_lineup |= only(who);
      };
      step("an empty round reaches", only(who), confirm);
      step("the log reaches", only(who), [&](World& next, Leader& self) {
        confirm(next, self);
        next.members[who].log = self.log;
        self.level |= only(who);
        self.whole |= only(who);
      });
      if (leader.self != primary_of(leader.view) || world.view.generation > bounds_.views) return;
      step("a pledge comes from", only(who), [&](World& next, Leader& self) {
        confirm(next, self);
        next.members[who].is_pledged = next.members[self.self].is_pledged = 1;
        self.pledged |= only(who);
      });
    });
    for_each_member(except(the_first(bounds_.notaries), leader.notaries), [&](int who) {
      if (generation_of(world.notaries[who].term) > leader.view.generation) return;
      step("the lineup reaches notary", only(who), [&](World& next, Leader& self) {
        enter(next.notaries[who], first_term_of(self.view.generation));
        note(next.notaries[who], self.lineup);
        self.notaries |= only(who);
      });
    });
  }

  [[nodiscard]] bool allows(const Leader& leader, Set players) const {
    return except(players, leader.view.list) == 0 &&
           (count_of(players) >= bounds_.quorum || !keeps(Rule::kThePlayersAreAQuorum));
  }

  void expand_lineups(const World& world, const Leader& leader, auto step) const {
    if (!has_ballots(leader.view)) return;
    const Set players = leader.lineup.players;
    const bool is_noted = is_whole(leader) || count_of(leader.notaries) >= bounds_.note_takers ||
                          !keeps(Rule::kALineupThatLeavesOutIsOnTheNotaries);
    const bool is_known =
        except(players, leader.have_lineup) == 0 || !keeps(Rule::kALineupIsOnAllItsPlayers);
    if (leader.is_in_force == 0 && allows(leader, players) && is_noted && is_known) {
      step("the lineup comes into force at", only(leader.self), [](World&, Leader& self) {
        self.is_in_force = self.has_any_in_force = 1;
        self.needed = self.lineup.players;
      });
    }
    if (world.lineups == bounds_.lineups || leader.asked_for != 0) return;
    const Set fit =
        keeps(Rule::kOnlyALevelFollowerBecomesAPlayer) ? players | leader.level : everyone();
    for_each_subset(fit & leader.view.list, [&](Set chosen) {
      if (chosen == players || !has(chosen, leader.self) || !allows(leader, chosen)) return;
      step("a lineup has", chosen, [&](World& next, Leader& self) {
        ++next.lineups;
        self.lineup = {self.term, static_cast<uint8_t>(self.lineup.serial + 1), chosen};
        if (keeps(Rule::kANewPlayerIsWaitedForAtOnce)) self.needed |= chosen;
        self.is_in_force = self.notaries = 0;
        self.have_lineup = only(self.self);
        note(next.members[self.self], self.lineup);
      });
    });
  }

  void expand_writes(const World& world, const Leader& leader, auto step) const {
    if (!serves(leader.view)) return;
    if (world.writes < bounds_.writes) {
      step("write at", only(leader.self), [](World& next, Leader& self) {
        next.members[self.self].log = self.log |= only(next.writes++);
        self.whole = only(self.self);
      });
    }
    const bool may_commit =
        leader.has_any_in_force != 0 || !keeps(Rule::kNothingCommitsUntilALineupIsInForce);
    if (!may_commit || leader.committed == leader.log || except(awaited(leader), leader.whole) != 0)
      return;
    step("commit at", only(leader.self), [&](World& next, Leader& self) {
      next.acknowledged |= self.committed = self.log;
      next.has_thin_commit = count_of(self.whole) < bounds_.quorum ? 1 : 0;
      self.level = self.whole;
    });
  }

  // A copy leaves its learner with no rows that can be trusted, until it is done.
  void expand_repair(const World& world, const Leader& leader, auto step) const {
    if (leader.self != primary_of(leader.view) || leader.asked_for != 0) return;
    const bool may_copy =
        leader.has_any_in_force != 0 || !keeps(Rule::kADroppedMemberKeepsItsRowsUntilThen);
    for_each_member(except(everyone(), leader.view.list | leader.learners), [&](int who) {
      if (!may_copy || world.members[who].term > leader.term) return;
      step("a copy begins at", only(who), [&](World& next, Leader& self) {
        enter(next.members[who], self.term);
        next.members[who].log = 0;
        self.learners |= only(who);
      });
    });
    if (world.view.generation > bounds_.views || except(leader.learners, leader.level) != 0) return;
    const bool is_calm =
        (leader.is_in_force != 0 && is_whole(leader)) || !keeps(Rule::kAPromotionNeedsAWholeLineup);
    const bool is_final =
        except(leader.view.list, leader.pledged) == 0 || !keeps(Rule::kAPromotionNeedsPledges);
    if (has_ballots(leader.view) && !(is_calm && is_final)) return;
    for_each_subset(leader.view.list | leader.learners, [&](Set list) {
      const bool keeps_all = except(leader.view.list, list) == 0;
      if (!(keeps_all || (serves(leader.view) && count_of(list) >= bounds_.quorum))) return;
      step("a primary asks for", list, [&](World&, Leader& self) { self.asked_for = list; });
    });
  }

  void expand_council(const World& world, const Leader& leader, auto step) const {
    const bool is_relisting = leader.stage == Leader::kRelisting;
    if ((leader.asked_for == 0 && !is_relisting) ||
        leader.view.generation != world.view.generation || world.view.generation > bounds_.views) {
      return;
    }
    const Set list = is_relisting ? leader.lineup.players : leader.asked_for;
    step("a view lists", list, [&](World& next, Leader&) {
      View& view = next.view;
      view.since = ++view.generation;
      view.list = list;
      view.down &= list;
      drop_suspended(view);
      view.roster = view.list;
    });
  }

  Bounds bounds_;
  std::optional<Rule> left_out_;
};

}  // namespace

Finding check(const Bounds& bounds, Method method, std::optional<Rule> left_out) {
  return search(LineupModel(bounds, left_out), method);
}

}  // namespace holdfast::core::models::lineups
