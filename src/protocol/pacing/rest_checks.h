#pragma once

#include "protocol/kademlia/router.h"
#include "protocol/membership/context.h"

namespace holdfast::core {

// While calls are held by a long rest, asks the range's primary whether its cause has passed. A
// copy may end without a view, and a held call is too heavy to find that out.
class RestChecks {
 public:
  RestChecks(const Context& context, const Router& router) : context_(context), router_(router) {}

  // Sends the checks that are due. Those for this rank go into `own`.
  void send(std::vector<Request>& own);
  // Whether the reply is to a check.
  bool on(const Reply& reply);

 private:
  const Context& context_;
  const Router& router_;
};

}  // namespace holdfast::core
