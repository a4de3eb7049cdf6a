#pragma once

#include <span>

#include "protocol/membership/context.h"

namespace holdfast::core {

class CouncilClient;

// Tells the council which of the ranks that it takes for dead have really exited. Only their own
// machine's kernel knows, so each node's spokesman asks about its node, and the first seat about
// all, as the job's nodes may be on one machine. A report costs a view, so it is made only when
// something waits for it: a range with no holder up, or the job's close.
class ExitReports {
 public:
  ExitReports(const Context& context, CouncilClient& council_client)
      : context_(context), council_client_(council_client) {}

  void on_view() { due_ = context_.now; }
  Time tick();

 private:
  [[nodiscard]] std::span<const Rank> ranks_to_check() const;

  const Context& context_;
  CouncilClient& council_client_;
  Time due_ = Time::min();
};

}  // namespace holdfast::core
