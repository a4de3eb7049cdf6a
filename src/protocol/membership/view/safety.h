#pragma once

#include <span>
#include <vector>

#include "protocol/membership/view/view.h"
#include "wire/block_stats.h"

namespace holdfast::core {

// The one judge of a job's data, for commands, launchers and recipes. A view does not show blocks,
// so this adds what their primaries have counted. Whatever is not known counts as no.
class Safety {
 public:
  enum class State : uint8_t { kSafe, kDegraded, kUnavailable, kLost };

  struct Copies {
    size_t domains = 0;
    bool serves = false;
    bool is_short = false;
    bool is_in_one_domain = false;  // Though the job was launched in more.
    std::vector<NodeId> nodes;      // Sorted.
  };

  // `answered` goes by rank. If it is empty, the view is believed about who is up. `blocks` is the
  // sum of what the ranks have reported that lead `ranges_asked` ranges, by default all.
  explicit Safety(const View& view, std::vector<bool> answered = {}, BlockStats blocks = {},
                  std::optional<size_t> ranges_asked = std::nullopt);

  [[nodiscard]] State state() const;
  [[nodiscard]] bool is_usable() const { return state() < State::kUnavailable; }
  [[nodiscard]] bool is_readable() const { return state_of_reads() < State::kUnavailable; }
  // Whether some key is lost, or has only copies that nobody can vouch for, if the ranks in `dead`,
  // which is sorted, never come back.
  [[nodiscard]] bool is_any_lost(std::span<const Rank> dead = {}) const;
  [[nodiscard]] bool is_all_lost(std::span<const Rank> dead) const;
  // Whether all that is not lost yet would outlast the members in `going`, together with all that
  // are suspended.
  [[nodiscard]] bool can_lose(std::span<const Member> going) const;
  // Whether all serves that can without the user's word, and repair has nothing more to do for its
  // safety.
  // `without_room` ranges lack a copy that no rank can take.
  [[nodiscard]] bool is_repaired(size_t without_room = 0) const;
  // Whether each range that the members in `going` hold has two other holders that answer, and
  // that cannot have been benched.
  [[nodiscard]] bool has_copy_to_spare_without(std::span<const Member> going) const;

  // Whether two more crashes, or one, or the loss of a domain would stop the council, though other
  // seats could outlast them.
  [[nodiscard]] bool is_council_short() const;
  [[nodiscard]] Copies copies_of(RangeId range) const;  // Those on holders that answer.
  [[nodiscard]] const BlockStats& blocks() const { return blocks_; }
  // Whether every block has been counted since a rank last went up or down.
  [[nodiscard]] bool are_blocks_counted() const { return are_blocks_counted_; }
  // How many more fragments every block could lose besides those of `going`. Negative if some
  // block needs those, or may.
  [[nodiscard]] int64_t spare_fragments_without(std::span<const Member> going) const;

 private:
  [[nodiscard]] State state_of_reads() const;
  [[nodiscard]] bool answers(Member who) const;
  [[nodiscard]] bool is_beyond_repair(RangeId range) const;
  [[nodiscard]] bool has_all_counts(std::optional<size_t> ranges_asked) const;
  [[nodiscard]] bool may_run(Member who, std::span<const Rank> dead) const;
  [[nodiscard]] size_t ranges_lost(std::span<const Rank> dead) const;
  [[nodiscard]] bool has_all_copies(RangeId range) const;

  const View& view_;
  std::vector<bool> answered_;
  BlockStats blocks_;
  bool are_blocks_counted_;
};

}  // namespace holdfast::core
