#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "membership/context.h"

namespace holdfast::core {

class CouncilClient;

// Complains of a node that cannot carry its load, while the rest of the job has room.
//
// Flow control keeps the queue of a node that is merely busy to a fraction of a call's time. A
// longer one stands only where even the least that the windows send is too much. The node's
// heartbeats tell of it. The council then suspends the node, if its ranges can serve without it.
class OverloadedNodes {
 public:
  OverloadedNodes(const Context& context, CouncilClient& council_client)
      : context_(context), council_client_(council_client) {}

  void on_heartbeat(Member from, const Heartbeat& heartbeat);
  void tick();

 private:
  struct Queue {
    Member at;
    Time first_told;
    Time last_told;
    bool reported = false;
  };

  void forget_if(absl::FunctionRef<bool(const Queue&)> is_over);

  const Context& context_;
  CouncilClient& council_client_;
  std::vector<Queue> queues_;
};

}  // namespace holdfast::core
