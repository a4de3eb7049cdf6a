#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "kademlia/layout.h"
#include "membership/ring.h"
#include "wire/view_image.h"

namespace holdfast::core {

class View;
using ViewPtr = std::shared_ptr<const View>;

// The floor at launch: three nodes in two domains, or all that the job has.
Floor full_floor(const Layout& layout);

// The agreed answer to "who is up, and who holds each range now?".
class View {
 public:
  // View 0. A job restored from a snapshot starts above the snapshot's highest generation.
  static ViewPtr launch(std::shared_ptr<const Layout> layout, std::span<const Address> addresses,
                        Generation first_generation = {1}, bool restoring = false);
  // Reuses `layout` if given. Throws std::invalid_argument if the image contradicts itself.
  static ViewPtr from_image(ViewImage image, std::shared_ptr<const Layout> layout = nullptr);
  // The next view: a pure function of its arguments. Ranks in one thread that share a view also
  // share its successor, and a view with one owner is changed in place. So whoever keeps a
  // running rank's view keeps every later one alive too: copy out what is needed instead.
  static ViewPtr advance(ViewPtr view, const Change& change);

  [[nodiscard]] ViewImage image() const;
  // The changes that led here from view `since`, oldest first. Nothing if they are forgotten.
  [[nodiscard]] std::optional<std::vector<Change>> changes_since(Epoch since) const;
  [[nodiscard]] const Layout& layout() const { return *layout_; }
  [[nodiscard]] const std::shared_ptr<const Layout>& shared_layout() const { return layout_; }
  [[nodiscard]] const Ring& ring() const { return *ring_; }
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] const std::vector<Member>& council() const { return council_; }
  [[nodiscard]] Floor floor() const { return floor_; }
  [[nodiscard]] bool closing() const { return closing_; }
  [[nodiscard]] const RestoreState& restore() const { return restore_; }
  [[nodiscard]] bool restoring() const { return !restore_.shares.empty(); }

  [[nodiscard]] const RankState& state(Rank rank) const { return ranks_[rank.value]; }
  [[nodiscard]] Member member(Rank rank) const { return {rank, state(rank).incarnation}; }
  [[nodiscard]] bool is_up(Rank rank) const { return state(rank).standing == Standing::kUp; }
  [[nodiscard]] bool is_current(Member who) const {
    return who.rank.value < ranks_.size() && member(who.rank) == who;
  }
  // Whether `who` is known to have lost its memory: it was found dead, or a restart replaced it.
  [[nodiscard]] bool is_dead(Member who) const {
    return !is_current(who) || state(who.rank).standing == Standing::kDead;
  }
  [[nodiscard]] bool is_up(Member who) const { return is_current(who) && is_up(who.rank); }
  [[nodiscard]] const std::vector<Rank>& suspended() const { return suspended_; }  // Sorted.
  // More nodes are silent than one domain plus 5%: overload is likelier than so many failures.
  [[nodiscard]] bool mass_suspicion() const { return mass_suspicion_; }

  [[nodiscard]] const RangeState& range(RangeId id) const { return ranges_[id.value]; }
  [[nodiscard]] std::optional<Member> primary(RangeId id) const;
  // Whether every listed holder is up. If not, too few are, and the range is unavailable. Both
  // this and the primary stay the same throughout a generation.
  [[nodiscard]] bool serves(RangeId id) const;
  [[nodiscard]] bool is_lost(RangeId id) const;  // Every holder is known to be dead.
  [[nodiscard]] bool meets_floor(std::span<const Member> holders) const;
  // The ranges that list `who`. Takes time in proportion to the job.
  [[nodiscard]] std::vector<RangeId> ranges_of(Member who) const;

 private:
  void apply(const Change& change);
  // Returns the members that went up or down, sorted.
  std::vector<Member> apply_standings(const Change& change);
  void apply_promotion(const Promotion& promotion);
  bool drop_suspended(RangeState& range) const;
  void lower_floor();
  void raise_floor();
  void reset_lost();
  void index_suspended();
  void remember(const Change& change);
  [[nodiscard]] Members those_up(std::span<const Member> members) const;
  [[nodiscard]] Floor span_of(std::span<const Member> members) const;

  std::shared_ptr<const Layout> layout_;
  std::shared_ptr<const Ring> ring_;
  Epoch epoch_;
  std::vector<RankState> ranks_;
  std::vector<RangeState> ranges_;
  std::vector<Rank> suspended_;
  std::vector<Member> council_;
  Floor floor_;
  RestoreState restore_;
  bool closing_ = false;
  bool mass_suspicion_ = false;
  std::vector<std::shared_ptr<const Change>> history_;  // Its last entry made this view.
  mutable ViewPtr successor_;
};

}  // namespace holdfast::core
