#pragma once

#include <functional>
#include <vector>

#include "kademlia/router.h"
#include "membership/context.h"

namespace holdfast::core {

// How a new view differs from the one before it.
struct ViewNews {
  std::vector<Rank> down;  // Newly suspended, or replaced by a restart.
  std::vector<Rank> up;    // Newly resumed or restarted.
};

enum class LinkLoss : uint8_t {
  kBroken,   // An open connection ended, or messages were dropped from a full queue.
  kRefused,  // Nothing listens at the member's address, or another process does.
};

// Keeps Context::view current: failure detection, the council, and the spread of views.
class Membership {
 public:
  // `on_view` runs after each change of Context::view, once the router has been told.
  Membership(Context& context, Router& router, std::function<void(const ViewNews&)> on_view);

  // Called for every message that arrives, before it is handled. Fetches a newer view.
  void on_heard(Member from, Epoch epoch);
  void on_message(Member from, Epoch epoch, MembershipMessage&& message);
  void on_link_lost(Member peer, LinkLoss loss);
  // Op::kJoin, Op::kRecover and Op::kClose.
  void on_call(CallId id, Call&& call);

  // Asks the council, and keeps asking until the range's generation has risen.
  void promote(Promotion promotion);
  // `follower` has blocked one of this primary's ranges for a while. Repeated while that lasts.
  void complain(Member follower);
  // `peer` has shown that it acts on an old view.
  void inform(Member peer, Epoch its_epoch);

  // Does what is due, and returns when to call again. Cheap when nothing is due.
  Time tick();
};

}  // namespace holdfast::core
