#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "coding/coding.h"
#include "flow/window.h"
#include "kademlia/capacity.h"
#include "kademlia/codes.h"
#include "membership/membership.h"
#include "replication/last_chain.h"
#include "replication/last_exit.h"
#include "replication/replier.h"
#include "storage/table.h"

namespace holdfast::core {

// Spaces out transfers so that they keep to a rate.
class Pacer {
 public:
  [[nodiscard]] Time free_at() const { return free_at_; }
  void spend(Time now, uint64_t bytes, uint64_t bytes_per_second) {
    free_at_ = std::max(free_at_, now) + Duration(bytes * 1'000'000 / bytes_per_second);
  }

 private:
  Time free_at_ = Time::min();
};

// When to repeat a request for many bytes. The first answer may only be queued, so each repeat
// waits twice as long, or a slow link would fill up with copies.
constexpr Duration wait_before_repeat(uint32_t repeats) {
  return doubled(2 * kResendBackstop, repeats, 16 * kResendBackstop);
}

// Calls yield to a page for so long at most.
inline constexpr Duration kLongestPage = 2 * kSilentBackstops * kResendBackstop;

constexpr Precedence::Need need_of(bool waits_for_network, bool is_urgent) {
  using enum Precedence::Need;
  if (!waits_for_network) return kNothing;
  return is_urgent ? kUrgent : kShare;
}

// How many more bytes of user data a copy may take.
struct Room {
  uint64_t now = 0;
  uint64_t later = 0;  // Once its rank has committed all that is in its tails.
};

class Learner;

// What a rank's copies, of all its ranges, take turns at.
struct RepairShare {
  Window pages;  // Those that this rank has sent, until their learners ask for the next.
  Pacer rate;
  Pacer rewrite_rate;  // Rewrites of coded blocks use it only while no copy uses the other.
  std::vector<const Learner*> learners;
  std::vector<Table> discarded;  // Each flush frees a part.
  LastExit last_exit;
  // The view that suspended each, and when this rank first missed its fragments.
  std::map<Rank, std::pair<Epoch, Time>> silent_keepers;
};

// What all the ranges of one rank share. Ranges owns it, and the roles hold it as const.
struct Services {
  const Context& context;
  Membership& membership;
  Replier& replier;
  BlockSender& blocks;
  Coding& coding;
  Congestion& congestion;
  RepairShare& repair;
  std::function<uint64_t()> memory_bytes;
  std::function<uint64_t()> freeing_bytes = [] { return 0; };  // As in Replica.
  std::function<uint64_t()> largest_value = [] { return 0; };  // Likewise.
  size_t ranges_kept = 0;
  mutable LastChain last_chain;

  [[nodiscard]] SpareMemory spare_memory() const { return context.host.spare_memory(); }

  // The place from which this rank has every write of the range.
  [[nodiscard]] Sequence own_first(RangeId range) const {
    return context.view->range(range).first_of(context.self);
  }
  // Whether the keys that this rank lacks, as a filler, are on no member that could still return.
  [[nodiscard]] bool missing_keys_are_lost(RangeId range) const {
    return context.view->lost_before(range) == own_first(range);
  }

  // `budget`, or less if the system would not give this rank's copies that much. An eighth of what
  // it would give is left for the application, and for calls under way.
  [[nodiscard]] uint64_t obtainable(uint64_t budget, uint64_t used) const {
    return std::min(budget, (used / 8 + spare_memory().bytes / 8) * 7);
  }

  // With the part of the budget that is kept for repair.
  [[nodiscard]] uint64_t room_for_repair() const {
    const uint64_t used = memory_bytes();
    const uint64_t limit = obtainable(context.settings.memory_budget, used);
    return std::max(limit - std::min(limit, used), room().now);
  }

  // How much more this rank would store if its crew's blocks were in whole copies, as they may have
  // to be after a failure.
  [[nodiscard]] uint64_t bytes_saved_by_coding() const {
    const uint64_t bytes = coding.keeper.memory_bytes();
    if (bytes == 0) return 0;
    const Layout& layout = context.layout().at_launch();
    const auto choice = choose_code(layout, {context.self.rank.value}, [](Rank) { return true; });
    return choice ? bytes * layout.copies() * choice->code.data / choice->code.rows() - bytes : 0;
  }

  [[nodiscard]] Room room() const {
    const uint64_t used = memory_bytes();
    uint64_t limit = for_user_data(obtainable(context.settings.memory_budget, used));
    if (const uint64_t capacity = context.view->capacity(); capacity > 0) {
      const uint64_t share = capacity / context.layout().size() * ranges_kept;
      limit = std::min(limit, share - std::min(share, bytes_saved_by_coding()));
    }
    // A full store has overshot the limit a little, and its keys may now fall differently. So a
    // restore may also use the part of the budget that is kept for repair. With large values the
    // overshoot is more: each range's primary may give the same room to one of them.
    if (context.view->restoring()) limit += std::max(limit / 4, ranges_kept * largest_value());
    return {limit - std::min(limit, used),
            limit - std::min(limit, used - std::min(used, freeing_bytes()))};
  }
};

}  // namespace holdfast::core
