#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/kademlia/placement.h"
#include "protocol/membership/view/ring.h"
#include "wire/replication_messages.h"
#include "wire/view_image.h"

namespace holdfast::core {

class View;
using ViewPtr = std::shared_ptr<const View>;

// Three nodes in two domains, or all that the job has, and never more than it had at launch.
Floor full_floor(const Layout& layout);
Floor lower_of(Floor one, Floor other);

// What a view makes of a Join.
enum class Admission : uint8_t {
  kAllowed,
  kOutdated,   // Another process has taken the rank, or the claim has lapsed.
  kUp,         // The process that it would replace is not suspended.
  kLastCopy,   // That process may still run, and a range has no other holder that is up.
  kSpareCopy,  // Likewise with one other, which is being copied, or with others that may have been
               // benched. That ends by itself.
};

// The agreed answer to "who is up, and who holds each range now?".
class View {
 public:
  // View 0. A job restored from a snapshot starts above the snapshot's highest generation, and
  // takes versions of its own from its launch's ID. One that begins without some ranks has no
  // rosters yet, as an election could need their votes.
  static ViewPtr launch(std::shared_ptr<const Layout> layout, std::span<const Address> addresses,
                        Generation first_generation = {1}, bool restoring = false,
                        std::span<const uint64_t> budgets = {},
                        std::span<const Kernel> kernels = {}, SavePlan plan = {},
                        bool codes_blocks = false, std::span<const ListenerId> listeners = {},
                        bool lacks_ranks = false);
  // Reuses `layout` if given. Throws std::invalid_argument if the image contradicts itself.
  static ViewPtr from_image(ViewImage image, std::shared_ptr<const Layout> layout = nullptr);
  // The next view: a pure function of its arguments. Ranks in one thread that share a view also
  // share its successor, and a view with one owner is changed in place. So whoever keeps a
  // running rank's view keeps every later one alive too: copy out what is needed instead.
  static ViewPtr advance(ViewPtr view, const Change& change);

  [[nodiscard]] ViewImage image() const;
  // The changes that led here from view `since`, oldest first. Nothing if they are forgotten, or
  // if that view is of another era.
  [[nodiscard]] std::optional<std::vector<Change>> changes_since(Epoch since) const;
  // As many as are remembered, up to `count`, of whatever era.
  [[nodiscard]] std::vector<Change> last_changes(size_t count) const;
  [[nodiscard]] const Layout& layout() const { return *layout_; }
  [[nodiscard]] const std::shared_ptr<const Layout>& shared_layout() const { return layout_; }
  [[nodiscard]] std::span<const RangeState> ranges() const { return ranges_; }
  [[nodiscard]] const Ring& ring() const { return *ring_; }
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] Epoch epoch_after(const Change& change) const;
  // Whether view `other` was given up by a recovery, so that neither this view nor any later one
  // descends from it.
  [[nodiscard]] bool has_abandoned(Epoch other) const;
  [[nodiscard]] const std::vector<Member>& council() const { return council_; }
  [[nodiscard]] bool is_seated(Member who) const;
  [[nodiscard]] Floor floor() const { return floor_; }
  [[nodiscard]] uint64_t capacity() const { return capacity_; }  // From safe_capacity.
  // Whether blocks are erasure-coded, where enough keepers are up. It never changes.
  [[nodiscard]] bool codes_blocks() const { return codes_blocks_; }
  // Rises with each recovery that may erase lost blocks, which changes no range.
  [[nodiscard]] uint32_t block_resets() const { return block_resets_; }
  // The version of the write at `sequence`. Each era and each restore has a random offset, as the
  // history that it has given up may have used the same generations and sequences.
  [[nodiscard]] Version version_at(Generation generation, Sequence sequence) const {
    return make_version(generation, version_offset_ + sequence);
  }
  [[nodiscard]] bool closing() const { return closing_; }
  [[nodiscard]] const SavePlan& plan() const { return *plan_; }
  [[nodiscard]] const LastSave& last_save() const { return last_save_; }
  // Whether the job takes no writes, as it is about to end with its last snapshot.
  [[nodiscard]] bool is_sealed() const {
    return last_save_.stage != LastSave::Stage::kOwed && !closing_;
  }
  [[nodiscard]] bool owes_last_save() const {
    return plan_->series.saves_itself() && !restoring() &&
           last_save_.stage != LastSave::Stage::kSettled;
  }
  [[nodiscard]] bool awaits_last_save() const {
    return last_save_.stage == LastSave::Stage::kSealed;
  }
  [[nodiscard]] bool awaits(const SaveReport& report) const;
  // Whether it is sealed whatever its ranks do, or will be once its restore is over.
  [[nodiscard]] bool seals_for_good() const { return seals_for_good_; }
  [[nodiscard]] bool has_working_ranks() const;  // Thin ones too.
  [[nodiscard]] bool servers_stop() const { return servers_stop_; }
  // The latest start of that member of an ensemble.
  [[nodiscard]] uint64_t latest_start(uint32_t member) const {
    const auto found = std::ranges::lower_bound(lives_, member, {}, &GuestLife::member);
    return found != lives_.end() && found->member == member ? found->start : 0;
  }
  [[nodiscard]] bool has_replaced(const std::optional<GuestLife>& life) const {
    return life && life->start < latest_start(life->member);
  }
  [[nodiscard]] bool has_yet_to_admit(const std::optional<GuestLife>& life) const {
    return life && life->start > latest_start(life->member);
  }
  [[nodiscard]] const Numbering& numbering() const { return plan_->numbering; }
  // See membership/view/thin_ranks.h. No method that takes a Rank takes a thin one.
  [[nodiscard]] const std::vector<ThinState>& thin_states() const { return thin_states_; }
  [[nodiscard]] const std::vector<ThinEnds>& thin_ends() const { return thin_ends_; }
  // What the user calls that rank.
  [[nodiscard]] uint32_t number_of(Rank rank) const { return numbering().in_program(rank); }
  [[nodiscard]] const RestoreState& restore() const { return restore_; }
  [[nodiscard]] bool restoring() const { return !restore_.shares.empty(); }

  [[nodiscard]] const RankState& state(Rank rank) const { return ranks_[rank.value]; }
  [[nodiscard]] Member member(Rank rank) const { return {rank, state(rank).incarnation}; }
  [[nodiscard]] bool is_up(Rank rank) const { return state(rank).standing == Standing::kUp; }
  [[nodiscard]] bool is_current(Member who) const {
    return who.rank.value < ranks_.size() && member(who.rank) == who;
  }
  // Whether `who` is taken for dead. It may only be behind a firewall, and come back.
  [[nodiscard]] bool is_dead(Member who) const {
    return !is_current(who) || state(who.rank).standing == Standing::kDead;
  }
  // Whether there is proof of that, or a restart has replaced it. Only this may cost a last copy.
  [[nodiscard]] bool is_gone(Member who) const {
    return !is_current(who) || state(who.rank).is_gone;
  }
  [[nodiscard]] bool is_up(Member who) const { return is_current(who) && is_up(who.rank); }
  [[nodiscard]] bool is_leaving(Rank rank) const {
    return state(rank).departure != Departure::kNone;
  }
  // Whether the rank may be given a copy or a seat.
  [[nodiscard]] bool takes_roles(Rank rank) const { return is_up(rank) && !is_leaving(rank); }
  // Whether a rank that is leaving has no copy and no seat left, or was released from its copies.
  // Takes time in proportion to the job.
  [[nodiscard]] bool has_handed_over(Member who) const;
  [[nodiscard]] const std::vector<Rank>& suspended() const { return suspended_; }  // Sorted.

  // The last processes that had closed or been drained when restarts replaced them.
  [[nodiscard]] const std::vector<Member>& ended_well() const { return ended_well_; }
  // Counts restarts, and is above all that an abandoned view may have given out.
  [[nodiscard]] Incarnation next_incarnation(Rank rank) const;
  [[nodiscard]] bool is_of_this_era(Incarnation incarnation) const;
  [[nodiscard]] Admission admission_of(const Join& join) const;
  // A rank that runs, or last ran, on `kernel`. Nothing if there is none, or if the job
  // was launched on that kernel alone, and so its nodes stand in for machines.
  [[nodiscard]] std::optional<Rank> rank_on(Kernel kernel) const;

  // Where a range belongs now: place() among the `eligible`, but a rank of a depleted domain or
  // node takes only the ranges that it had at launch, unless the floor needs it.
  [[nodiscard]] Placement placement(RangeId id, absl::FunctionRef<bool(Rank)> eligible) const;
  // The nodes that would take their full share of copies without `members`, and the domains left.
  [[nodiscard]] Floor left_without(std::span<const Member> members) const;
  // Whether every range could still have all its copies, in enough domains.
  [[nodiscard]] bool can_spare(std::span<const Member> members) const;
  // That, and for a drain that keeps a margin, five nodes in three domains or all there are now.
  [[nodiscard]] bool can_grant(const Drain& drain) const;

  [[nodiscard]] const RangeState& range(RangeId id) const { return ranges_[id.value]; }
  // The closest holder that is up, or else the filler that has the most of the log.
  [[nodiscard]] std::optional<Member> primary(RangeId id) const;
  // The primary in ballot 0, and then each holder in turn. Nothing if there is no such ballot.
  [[nodiscard]] std::optional<Member> leader(Term term) const;
  // Whether a holder other than the primary may lead in this generation.
  [[nodiscard]] bool has_ballots(RangeId id) const;
  // Whether every member of the list is up. If not, the range waits for a new list. Both this and
  // the primary stay the same throughout a generation.
  [[nodiscard]] bool serves(RangeId id) const;
  // Whether it serves all its keys. Without a holder it serves only those that its primary has.
  [[nodiscard]] bool serves_all(RangeId id) const {
    return serves(id) && !range(id).holders.empty();
  }
  // Whether a member that is up has rows that a member of the list lacks.
  [[nodiscard]] bool is_filling(RangeId id) const;
  // Whether the range waits for a copy to have its rows on the floor, or to let a member leave.
  [[nodiscard]] bool needs_urgent_copy(RangeId id) const;
  [[nodiscard]] bool has_urgent_copies() const;  // In any range.
  [[nodiscard]] bool is_lost(RangeId id) const;  // Every member of the list is gone.
  // Keys that were last written before this place in the log are gone. kWholeLog if none are.
  [[nodiscard]] Sequence lost_before(RangeId id) const;
  // Whether some keys or all are lost, and the user has yet to give them up.
  [[nodiscard]] bool has_lost_keys(RangeId id) const {
    return lost_before(id) > range(id).given_up_before;
  }
  // Whether some keys or all are lost, or behind firewalls.
  [[nodiscard]] bool has_only_dead_holders(RangeId id) const;
  // Whether `who` has writes of some range that the other members that are up could not supply, or
  // a vote without which they cannot tell.
  [[nodiscard]] bool holds_last_copy(Member who) const;
  // A value stored on a thin list would not survive what an acknowledgement promises.
  [[nodiscard]] bool stores_values(RangeId id) const { return !range(id).thin || range(id).waived; }
  // Whether a member that has the log from `first` on joined only once the list was thin. It has no
  // rows, but it knows what has been erased since, which keeps the reserves' copies of use.
  [[nodiscard]] bool is_log_only(RangeId id, Sequence first) const;
  [[nodiscard]] bool has_log_only_members(RangeId id) const;
  // Whether a thin list expects a reserve back. Values then wait for that, instead of ending Full.
  [[nodiscard]] bool awaits_reserve(RangeId id) const;
  // Whether the last snapshot reads the range from its primary, though the range does not serve.
  [[nodiscard]] bool is_saved_unserved(RangeId id) const;
  [[nodiscard]] bool lacks_only_the_dead(RangeId id) const;  // The rest of its list is up.
  // Whether they may be a range's list. Where ranks that had to go have left the job too few nodes
  // or domains, it is enough to span all that stay. Such a list serves only reads.
  [[nodiscard]] bool meets_floor(std::span<const Member> holders) const;
  [[nodiscard]] bool spans_floor(std::span<const Member> holders) const;  // With no such allowance.
  [[nodiscard]] Floor span_of(std::span<const Member> members) const;
  // Whether the range refuses writes, until restarts widen its list or a recovery lowers the floor.
  [[nodiscard]] bool is_below_floor(RangeId id) const;
  // The ranges that list `who`, or keep it in reserve. Takes time in proportion to the job.
  [[nodiscard]] std::vector<RangeId> ranges_of(Member who) const;

 private:
  static constexpr Sequence kVersionOffsets = Sequence{1} << (kSequenceBits - 2);

  // What a rank is one of too few in.
  enum class Depleted : uint8_t { kNothing, kDomain, kNode };

  struct LastHolders {  // Both are sorted.
    std::vector<Member> last;
    std::vector<Member> spare;  // See Admission::kSpareCopy.
  };

  [[nodiscard]] const LastHolders& last_holders() const;
  // Or will be, once the ranks that are up have made it a list.
  [[nodiscard]] bool is_being_copied(RangeId id) const;
  void apply(const Change& change);
  // Returns the members that went up or down, sorted.
  std::vector<Member> apply_standings(const Change& change);
  void review_ranges(const Change& change);
  void apply_life(const GuestLife& life);
  void apply_thin(const Change& change);
  void keep_stranded_down(const Change& change);
  void set_thin_states(std::vector<ThinState> states);
  void apply_closing(const Change& change);
  void begin_era(Epoch last_of_old);
  void apply_departures(const Change& change);
  void confirm_spare_leavers();
  void apply_drain(const Drain& drain);
  void apply_joins(const Change& change, absl::FunctionRef<void(Member, bool is_gone)> set_dead);
  [[nodiscard]] Site site_of_joiner(const Join& join, const std::vector<Move>& moves) const;
  void admit(const Join& join, std::vector<Move>& moves);
  void apply_promotion(const Promotion& promotion);
  void relist(RangeId id, std::vector<Filler> members, Sequence committed);
  void relist_players(RangeId id, const Members& players);
  void renew_roster(RangeId id);
  void extend_list(RangeId id, const std::vector<Filler>& copied, Sequence committed);
  bool drop_suspended(RangeState& range) const;
  void prune_reserves(RangeId id);
  void lower_floor();
  void waive_floor();
  void raise_floor();
  void reset_lost();
  void reset_if_given_up(RangeId id);
  void index_suspended();
  void index_departures();
  void index_depleted();
  void remember(const Change& change);
  [[nodiscard]] Floor span_of_ranks(absl::FunctionRef<bool(const RankState&)> counts) const;
  [[nodiscard]] Members those_up(std::span<const Member> members) const;

  std::shared_ptr<const Layout> layout_;
  std::shared_ptr<const Ring> ring_;
  Epoch epoch_;
  std::vector<Epoch> era_ends_;
  std::vector<RankState> ranks_;
  std::vector<RangeState> ranges_;
  std::vector<Rank> suspended_;
  std::vector<Member> council_;
  Floor floor_;
  std::optional<Floor> staying_;    // What the ranks that stay span, if any has gone or moved.
  std::vector<Depleted> depleted_;  // By rank; empty if nothing is.
  bool wants_full_floor_ = false;   // Even if that takes more copies on the depleted.
  Kernel only_kernel_;
  uint64_t capacity_ = 0;
  bool codes_blocks_ = false;
  uint32_t block_resets_ = 0;
  std::vector<Member> ended_well_;
  Sequence version_offset_ = 0;
  RestoreState restore_;
  std::shared_ptr<const SavePlan> plan_;
  LastSave last_save_;
  bool seals_for_good_ = false;
  bool servers_stop_ = false;
  std::vector<GuestLife> lives_;
  std::vector<ThinState> thin_states_;
  std::vector<ThinEnds> thin_ends_;
  bool closing_ = false;
  std::vector<std::shared_ptr<const Change>> history_;  // Its last entry made this view.
  mutable ViewPtr successor_;
  mutable std::optional<bool> has_urgent_copies_;    // Found when first needed.
  mutable std::optional<LastHolders> last_holders_;  // Found when first needed.
};

}  // namespace holdfast::core
