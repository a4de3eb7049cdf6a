#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "protocol/coding/coding.h"
#include "protocol/flow/window.h"
#include "protocol/kademlia/capacity.h"
#include "protocol/kademlia/codes.h"
#include "protocol/membership/membership.h"
#include "protocol/replication/known_lineups.h"
#include "protocol/replication/last_chain.h"
#include "protocol/replication/last_exit.h"
#include "protocol/replication/replier.h"
#include "protocol/storage/board.h"
#include "protocol/storage/table.h"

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

// Leaders of one generation may order different writes in the same place, and a recovery may bring
// back the one that was replaced. So each ballot's versions lie beyond any tail of the last.
inline constexpr Sequence kVersionsPerBallot = Sequence{1} << 20;
static_assert(kLastBallot * kVersionsPerBallot < Sequence{1} << (kSequenceBits - 1));

// How many more bytes of user data a copy may take.
struct Room {
  uint64_t now = 0;
  uint64_t later = 0;  // Once its rank has committed its tails, and freed all that is not live.
};

class Learner;

// What a rank knows of a keeper's present suspension.
struct Absence {
  Epoch since;
  Time noticed;
  Time present_until = Time::min();  // By its last Inventory. The next is due before that.
};

// What a rank's copies, of all its ranges, take turns at.
struct RepairShare {
  Window pages;  // Those that this rank has sent, until their learners ask for the next.
  Pacer rate;
  Pacer rewrite_rate;  // Rewrites of coded blocks use it only while no copy uses the other.
  std::vector<const Learner*> learners;
  std::vector<Table> discarded;  // Each flush frees a part.
  LastExit last_exit;
  std::map<Rank, Absence> absences;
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
  mutable KnownLineups lineups;
  mutable std::vector<Request> requeued;  // A role has ended, and left them to be served anew.
  mutable bool has_new_leader = false;    // In some range, for which requests may be waiting.
  // When a page of each cut was last read, in any range here.
  mutable std::map<std::string, Time> cuts_read_at;
  // For the old values that readers are still pulling.
  mutable MemoryAccount::Charge replaced_values{context.memory, MemoryAccount::Use::kCached};

  [[nodiscard]] SpareMemory spare_memory() const { return context.host.spare_memory(); }

  [[nodiscard]] Version version_at(Term term, Sequence sequence) const {
    return context.view->version_at(term.generation, term.ballot * kVersionsPerBallot + sequence);
  }

  // For a fellow holder. Where this rank's own timers are late as a rule, all answers are uneven.
  [[nodiscard]] Duration patience() const {
    return context.round_patience.limit() + 4 * context.lateness.usual();
  }

  // Shows walks which holders they need not visit. On a follower's board that is only a hint.
  void post_benched(Term term, absl::FunctionRef<bool(Member)> is_benched) const {
    const Members& holders = context.view->range(term.range).holders;
    uint32_t bits = 0;
    for (size_t place = 0; place < holders.size(); ++place) {
      if (is_benched(holders[place])) bits |= 1U << place;
    }
    if (Board* board = context.host.own_board()) board->post_benched(term, bits);
  }

  // For a keeper that is suspended.
  [[nodiscard]] Absence& absence_of(Rank keeper) const {
    const Epoch since = context.view->state(keeper).since;
    Absence& absence = repair.absences[keeper];
    if (absence.since != since) absence = {since, context.now};
    return absence;
  }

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
    used += context.memory.bytes(MemoryAccount::Use::kHeld);
    return std::min(budget, (used / 8 + spare_memory().bytes / 8) * 7);
  }

  // With the part of the budget that is kept for repair.
  [[nodiscard]] uint64_t room_for_repair() const {
    const uint64_t used = memory_bytes();
    const uint64_t limit = obtainable(context.settings.memory_budget, used);
    return std::max(left_of(limit, used), room_beside_live().now);
  }

  // What this rank may store of the job's capacity. Its ranges' blocks count as whole copies, which
  // they may have to be after a failure. A rank that has no range yet still keeps fragments.
  [[nodiscard]] uint64_t share_of(uint64_t capacity) const {
    const Layout& layout = context.layout().at_launch();
    const uint64_t ranges = std::max<uint64_t>(ranges_kept, 1);
    const uint64_t share = capacity / layout.size() * ranges;
    const uint64_t fragments = coding.keeper.memory_bytes();
    if (fragments == 0) return share;
    const auto choice = choose_code(layout, {context.self.rank.value}, [](Rank) { return true; });
    if (!choice) return share;
    return left_of(share + fragments, fragments * ranges * choice->code.data / choice->code.rows());
  }

  // A write that finds no room now, but would later, waits.
  [[nodiscard]] Room room() const {
    Room room = room_beside_live();
    if (context.memory.bytes(MemoryAccount::Use::kHeld) > 0) {
      // Held bytes are given up only once no room is left. Until then any one row must get in.
      const uint64_t left = context.memory.room_to_hold();
      room.now = left == 0 ? 0
                           : std::min(room.now,
                                      std::max<uint64_t>(left, kMaxValueBytes + 2 * kMaxKeyBytes));
    }
    if (coding.keeper.is_unsure()) room.later += coding.keeper.memory_bytes();
    return room;
  }

  [[nodiscard]] Room room_beside_live() const {
    const uint64_t used = memory_bytes();
    uint64_t limit = for_user_data(obtainable(context.settings.memory_budget, used));
    if (const uint64_t capacity = context.view->capacity(); capacity > 0) {
      limit = std::min(limit, share_of(capacity));
    }
    // A full store has overshot the limit a little, and its keys may now fall differently. So a
    // restore may also use the part of the budget that is kept for repair. With large values the
    // overshoot is more: each range's primary may give the same room to one of them.
    if (context.view->restoring()) limit += std::max(limit / 4, ranges_kept * largest_value());
    return {left_of(limit, used), left_of(limit, left_of(used, freeing_bytes()))};
  }
};

}  // namespace holdfast::core
