#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "node/runtime/handshake.h"
#include "wire/packet.h"

namespace holdfast::core {

// The call that settles a guest's write.
Call settle_call(const Authorship& author, const std::string& key);

// Names a guest's writes, and remembers those that ended `unknown`. The ranges keep the results
// under these names, so any rank can settle a write, and not only the gateway that passed it on.
class GuestWrites {
 public:
  [[nodiscard]] bool has_grant() const { return next_.has_value(); }
  void take(const WriteIdGrant& grant);
  void drop_grant();

  Authorship name_next();  // Needs a grant.
  // The write's outcome has been heard, so its range may forget it.
  // Returns what to tell the gateway, if that was the last of many.
  std::optional<GuestHeard> release(const WriteId& id);
  // Returns a ticket. The grant is dropped, as its next write would release this one's result.
  uint64_t doubt(const Authorship& author, std::string key);
  // The call that settles a ticket, unless that is another process's or long forgotten.
  [[nodiscard]] std::optional<Call> settlement(uint64_t ticket) const;

  // A ticket is forgotten only once it is settled, or its write could land after any later one.
  // This gives a few of those that are too old to be kept, in turn, unless some are still out.
  std::vector<uint64_t> take_old_tickets();
  void give_back_old_ticket(uint64_t ticket, bool is_settled);
  [[nodiscard]] bool has_room_for_doubt() const;

 private:
  struct Doubt {
    Authorship author;
    std::string key;
  };

  std::optional<WriteId> next_;
  Epoch granted_in_;
  absl::btree_set<WriteId> open_;  // Of the current grant.
  bool has_had_many_ = false;      // Since it was last empty.
  absl::btree_map<uint64_t, Doubt> doubts_;
  uint64_t next_old_ticket_ = 0;
  size_t old_tickets_out_ = 0;
  uint64_t last_ticket_ = random_number() >> 2;  // Apart from those of other processes.
};

}  // namespace holdfast::core
