#include "tests/models/ballot_model.h"

#include <span>

#include "tests/models/small_log.h"

namespace holdfast::core::models::ballots {
namespace {

constexpr int kMostVoters = 5;
constexpr int kMostNotaries = 5;
constexpr int kMostNotes = 4;
constexpr int kBallots = 3;

struct Voter {
  uint8_t promised = 0;
  uint8_t accepted = 0;
  uint8_t matched = 0;  // So much of its log is known to be the promised ballot's.
  SmallLog log;
};

enum class Phase : uint8_t { kUnused, kCampaigns, kLeads };

struct Ballot {
  Phase phase = Phase::kUnused;
  uint8_t leader = 0;
  bool is_lone = false;
  SmallLog log;
  uint8_t inherited = 0;
  uint8_t committed = 0;

  Set voters = 0;
  uint8_t best_accepted = 0;  // The ballot that the log so far is from.
  uint8_t latest_read = 0;    // The highest note that a lone survivor has read.

  std::array<uint8_t, kMostVoters> seen{};  // One more than each follower's matched log, or 0.
  Set behind = 0;                           // The next note must name these, unless they are level.
  Set benched = 0;
  uint8_t last_note = 0;
};

struct Note {
  uint8_t ballot = 0;
  Set names = 0;
};

struct Notary {
  uint8_t kept = 0;
  Set taken = 0;  // A bit for each note.
  bool is_read = false;

  auto operator<=>(const Notary&) const = default;
};

struct Election {
  std::array<Voter, kMostVoters> voters;
  std::array<Ballot, kBallots> ballots;
  std::array<Note, kMostNotes + 1> notes;  // From 1, in the order in which they were sent.
  std::array<Notary, kMostNotaries> notaries;
  uint8_t notes_sent = 0;
  uint8_t writes = 0;
  Acknowledged acknowledged;

  [[nodiscard]] bool stands(int ballot) const {
    return voters[ballots[ballot].leader].promised == ballot;
  }
  [[nodiscard]] std::pair<int, int> height_of(int note) const { return {notes[note].ballot, note}; }
  void promise(int voter, uint8_t ballot) {
    if (voters[voter].promised != ballot) voters[voter].matched = 0;
    voters[voter].promised = ballot;
  }
};

class BallotModel : public Model<Election> {
 public:
  BallotModel(Bounds bounds, std::optional<Rule> without) : bounds_(bounds), without_(without) {}

  [[nodiscard]] Election start() const override {
    Election world;
    world.ballots[0].phase = Phase::kLeads;
    return world;
  }

  void expand(const Election& world, Reach reach) const override {
    const auto step = [&](const char* name, Set members,
                          absl::FunctionRef<void(Election&)> change) {
      Election next = world;
      change(next);
      forget_what_decides_nothing(next);
      reach({name, members}, next);
    };
    for (int id = 0; id < kBallots; ++id) {
      const Ballot& ballot = world.ballots[id];
      if (ballot.phase == Phase::kUnused) {
        expand_candidates(world, id, step);
      } else if (ballot.phase == Phase::kCampaigns) {
        ballot.is_lone ? expand_readings(world, id, step) : expand_votes(world, id, step);
      } else {
        expand_followers(world, id, step);
        if (world.stands(id)) expand_leader(world, id, step);
      }
    }
    expand_notaries(world, step);
  }

  [[nodiscard]] const char* fault_of(const Election& world) const override {
    if (world.acknowledged.is_contradicted) return "two writes in one place";
    for (int id = 0; id < kBallots; ++id) {
      const Ballot& ballot = world.ballots[id];
      if (ballot.phase != Phase::kLeads || !world.stands(id) || ballot.committed < ballot.inherited)
        continue;
      const Set confirm =
          those_of(holders(), [&](int voter) { return world.voters[voter].promised <= id; });
      if (ends_round(ballot, confirm) &&
          !ballot.log.first(ballot.committed).begins_with(world.acknowledged.log))
        return "a stale get";
    }
    return nullptr;
  }

 private:
  using Take = absl::FunctionRef<void(const char*, Set, absl::FunctionRef<void(Election&)>)>;

  [[nodiscard]] bool obeys(Rule rule) const { return without_ != rule; }
  [[nodiscard]] Set holders() const { return the_first(bounds_.holders); }
  [[nodiscard]] Set followers_of(const Ballot& ballot) const {
    return ballot.is_lone ? 0 : except(holders(), only(ballot.leader));
  }
  [[nodiscard]] Set those_past(const Ballot& ballot, int place) const {
    return only(ballot.leader) |
           those_of(holders(), [&](int voter) { return ballot.seen[voter] > place; });
  }
  [[nodiscard]] int count_notaries(const Election& world, auto counts) const {
    return std::ranges::count_if(std::span(world.notaries).first(bounds_.notaries), counts);
  }

  [[nodiscard]] bool ends_round(const Ballot& ballot, Set answered) const {
    if (ballot.is_lone) return true;  // Its fillers are roster_model's.
    const Set skipped =
        obeys(Rule::kAFollowerIsSkippedOnceTheNotariesHaveItsName) ? ballot.benched : ballot.behind;
    return (count_of(answered) >= bounds_.quorum || !obeys(Rule::kARoundNeedsAQuorum)) &&
           except(holders(), answered | skipped) == 0;
  }

  // Notaries are alike, and a ballot that its leader has left decides nothing more.
  void forget_what_decides_nothing(Election& world) const {
    std::ranges::sort(std::span(world.notaries).first(bounds_.notaries));
    for (int id = 0; id < kBallots; ++id) {
      Ballot& ballot = world.ballots[id];
      if (ballot.phase == Phase::kUnused || world.stands(id)) continue;
      ballot.behind = ballot.benched = ballot.last_note = 0;
      ballot.seen = {};
      if (obeys(Rule::kTheCommitPointProvesNoMatch)) ballot.committed = 0;
    }
  }

  void lead(Election& world, int id) const {
    Ballot& ballot = world.ballots[id];
    ballot.phase = Phase::kLeads;
    ballot.inherited = ballot.log.size;
    ballot.voters = ballot.best_accepted = ballot.latest_read = 0;
    if (obeys(Rule::kANewBallotNamesEveryFollower)) ballot.behind = followers_of(ballot);
    world.voters[ballot.leader].log = ballot.log;
    world.voters[ballot.leader].accepted = id;
  }

  void expand_candidates(const Election& world, int id, Take step) const {
    for_each_member(holders(), [&](int candidate) {
      const Voter& voter = world.voters[candidate];
      const auto stand = [&](const char* name, bool is_lone) {
        step(name, only(candidate), [&](Election& next) {
          next.promise(candidate, id);
          next.ballots[id] = {.phase = Phase::kCampaigns,
                              .leader = static_cast<uint8_t>(candidate),
                              .is_lone = is_lone,
                              .log = voter.log,
                              .voters = only(candidate),
                              .best_accepted = voter.accepted};
        });
      };
      if (voter.promised >= id) return;
      stand(id == 1 ? "a ballot begins at" : "a higher ballot begins at", false);
      if (id == kBallots - 1) stand("a view leaves only", true);
    });
  }

  void expand_votes(const Election& world, int id, Take step) const {
    const Ballot& ballot = world.ballots[id];
    const int needed =
        bounds_.holders - bounds_.quorum + (obeys(Rule::kAnElectionHearsFromEveryQuorum) ? 1 : 0);
    if (world.stands(id) && count_of(ballot.voters) >= needed) {
      return step("the election is won by", only(ballot.leader),
                  [&](Election& next) { lead(next, id); });
    }
    for_each_member(holders(), [&](int index) {
      const Voter& voter = world.voters[index];
      if (voter.promised >= id) return;
      const bool is_better = obeys(Rule::kLogsCompareByBallotAndThenByLength)
                                 ? std::pair(voter.accepted, voter.log.size) >
                                       std::pair(ballot.best_accepted, ballot.log.size)
                                 : voter.log.size > ballot.log.size;
      step("a vote comes from", only(index), [&](Election& next) {
        next.promise(index, id);
        next.ballots[id].voters |= only(index);
        if (!is_better || !obeys(Rule::kACandidateAdoptsTheBestLog)) return;
        next.ballots[id].best_accepted = voter.accepted;
        next.ballots[id].log = voter.log;
      });
    });
  }

  void expand_readings(const Election& world, int id, Take step) const {
    for (int index = 0; index < bounds_.notaries; ++index) {
      const Notary& notary = world.notaries[index];
      if (notary.is_read) continue;
      step("the survivor reads a notary", 0, [&](Election& next) {
        Ballot& ballot = next.ballots[id];
        next.notaries[index].is_read = true;
        if (world.height_of(notary.kept) > world.height_of(ballot.latest_read))
          ballot.latest_read = notary.kept;
        if (count_notaries(next, &Notary::is_read) > bounds_.notaries - bounds_.note_takers &&
            !has(world.notes[ballot.latest_read].names, ballot.leader))
          lead(next, id);
      });
    }
  }

  // A follower takes the next entry, or none. The message may outlive its sender's ballot.
  void expand_followers(const Election& world, int id, Take step) const {
    for_each_member(followers_of(world.ballots[id]), [&](int index) {
      if (world.voters[index].promised > id) return;
      step("a round reaches", only(index), [&](Election& next) { follow(next, id, index, false); });
      step("an entry reaches", only(index), [&](Election& next) { follow(next, id, index, true); });
    });
  }

  void follow(Election& world, int id, int index, bool takes_entry) const {
    Ballot& ballot = world.ballots[id];
    Voter& voter = world.voters[index];
    world.promise(index, id);
    if (!obeys(Rule::kTheCommitPointProvesNoMatch))
      voter.matched = std::max(voter.matched, std::min(ballot.committed, voter.log.size));
    if (takes_entry && voter.matched < ballot.log.size) {
      const uint8_t write = ballot.log.writes[voter.matched];
      if (voter.log.writes[voter.matched] != write) {
        voter.log.cut(voter.matched);
        voter.log.add(write);
      }
      ++voter.matched;
    }
    const bool has_inherited = voter.matched >= ballot.inherited;
    if (has_inherited) voter.log.cut(voter.matched);
    if (has_inherited || !obeys(Rule::kABallotIsAcceptedWithAllOfItsInheritedLog))
      voter.accepted = id;
    ballot.seen[index] = voter.matched + 1;
  }

  void expand_leader(const Election& world, int id, Take step) const {
    const Ballot& ballot = world.ballots[id];
    if (world.writes < bounds_.writes) {
      step("write at", only(ballot.leader), [&](Election& next) {
        next.ballots[id].log.add(++next.writes);
        next.voters[ballot.leader].log = next.ballots[id].log;
      });
    }
    for (int to = std::max<int>(ballot.committed + 1, ballot.inherited); to <= ballot.log.size;
         ++to) {
      if (!ends_round(ballot, those_past(ballot, to))) continue;
      step("commit at", only(ballot.leader), [&](Election& next) {
        next.ballots[id].committed = to;
        next.acknowledged.add(ballot.log.first(to));
      });
    }
    if (ballot.is_lone || world.notes_sent == bounds_.notes) return;
    const Set level = those_past(ballot, std::max(ballot.inherited, ballot.committed));
    const Set due =
        obeys(Rule::kANameIsClearedOnceItsFollowerIsLevel) ? except(ballot.behind, level) : 0;
    for_each_subset(except(followers_of(ballot), due), [&](Set late) {
      const Set names = late | due;
      const bool has_said = ballot.last_note != 0 || id == 0;
      if (has_said && names == world.notes[ballot.last_note].names) return;
      step(names == 0 ? "a note names nobody" : "a note names", names, [&](Election& next) {
        Ballot& sender = next.ballots[id];
        sender.last_note = ++next.notes_sent;
        next.notes[sender.last_note] = {static_cast<uint8_t>(id), names};
        sender.behind = names;
        if (obeys(Rule::kSkippingEndsWhenTheNameIsLeftOut)) sender.benched &= names;
      });
    });
  }

  void expand_notaries(const Election& world, Take step) const {
    for (int note = 1; note <= world.notes_sent; ++note) {
      for (int index = 0; index < bounds_.notaries; ++index) {
        const Notary& notary = world.notaries[index];
        const bool is_sealed = notary.is_read && obeys(Rule::kASurvivorSealsTheNotariesThatItReads);
        const bool is_outdated = world.height_of(note) < world.height_of(notary.kept) &&
                                 obeys(Rule::kNotariesKeepTheHighestNote);
        if (is_sealed || is_outdated || has(notary.taken, note)) continue;
        step("a notary takes note", only(note),
             [&](Election& next) { take_note(next, index, note); });
      }
    }
  }

  void take_note(Election& world, int index, int note) const {
    world.notaries[index].kept = note;
    world.notaries[index].taken |= only(note);
    Ballot& sender = world.ballots[world.notes[note].ballot];
    const int takers =
        count_notaries(world, [&](const Notary& each) { return has(each.taken, note); });
    if (sender.last_note == note && takers >= bounds_.note_takers)
      sender.benched = world.notes[note].names;
  }

  Bounds bounds_;
  std::optional<Rule> without_;
};

}  // namespace

Finding check(Bounds bounds, Method method, std::optional<Rule> without) {
  return search(BallotModel(bounds, without), method);
}

}  // namespace holdfast::core::models::ballots
