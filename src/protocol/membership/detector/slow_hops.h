#pragma once

#include "protocol/kademlia/router.h"
#include "protocol/membership/context.h"

namespace holdfast::core {

// Takes routes off a node that cannot keep up. Passing on others' calls is a fifth of its packets,
// and the only work that any other node could do as well.
class SlowHops {
 public:
  SlowHops(const Context& context, Router& router) : context_(context), router_(router) {}

  void on_congested(Member from, const Congested& notice);
  // Tells this rank's contacts if its own node is such a one. Heartbeats wake it often enough.
  void tick();

 private:
  const Context& context_;
  Router& router_;
  Time tell_at_;
};

}  // namespace holdfast::core
