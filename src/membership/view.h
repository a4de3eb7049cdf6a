#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "kademlia/layout.h"
#include "wire/view_image.h"

namespace holdfast::core {

class View;
using ViewPtr = std::shared_ptr<const View>;

// The agreed answer to "who is up, and who holds each range now?".
class View {
 public:
  // View 0. A job restored from a snapshot starts above the snapshot's highest generation.
  static ViewPtr launch(std::shared_ptr<const Layout> layout, std::span<const Address> addresses,
                        Generation first_generation = {1});
  // Reuses `layout` if given. Throws std::invalid_argument if the image contradicts itself.
  static ViewPtr from_image(ViewImage image, std::shared_ptr<const Layout> layout = nullptr);
  // The next view: a pure function of its arguments. Ranks in one thread that share a view also
  // share its successor, and a view with one owner is changed in place.
  static ViewPtr advance(ViewPtr view, const Change& change);

  [[nodiscard]] ViewImage image() const;
  [[nodiscard]] const Layout& layout() const { return *layout_; }
  [[nodiscard]] const std::shared_ptr<const Layout>& shared_layout() const { return layout_; }
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] const std::vector<Member>& council() const { return council_; }
  [[nodiscard]] Floor floor() const { return floor_; }
  [[nodiscard]] bool closing() const { return closing_; }

  [[nodiscard]] const RankState& state(Rank rank) const { return ranks_[rank.value]; }
  [[nodiscard]] Member member(Rank rank) const { return {rank, state(rank).incarnation}; }
  [[nodiscard]] bool is_up(Rank rank) const { return state(rank).standing == Standing::kUp; }
  [[nodiscard]] bool is_current(Member who) const { return member(who.rank) == who; }
  [[nodiscard]] bool is_up(Member who) const { return is_current(who) && is_up(who.rank); }
  [[nodiscard]] const std::vector<Rank>& suspended() const { return suspended_; }  // Sorted.
  // More nodes are silent than one domain plus 5%: overload is likelier than so many failures.
  [[nodiscard]] bool mass_suspicion() const;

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

  std::shared_ptr<const Layout> layout_;
  Epoch epoch_;
  std::vector<RankState> ranks_;
  std::vector<RangeState> ranges_;
  std::vector<Rank> suspended_;
  std::vector<Member> council_;
  Floor floor_;
  bool closing_ = false;
  mutable std::shared_ptr<const std::pair<Change, ViewPtr>> successor_;
};

}  // namespace holdfast::core
