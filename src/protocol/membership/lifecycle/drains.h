#pragma once

#include <vector>

#include "protocol/membership/context.h"

namespace holdfast::core {

class CouncilClient;

// Serves Op::kDrain. Each view decides whether the job can spare the ranks, so drains that race
// cannot together take more than one of them could.
class Drains {
 public:
  Drains(const Context& context, CouncilClient& council_client)
      : context_(context), council_client_(council_client) {}

  void on_call(CallId id, const Call& call);
  void on_view();
  void end_all(Status status);
  Time tick();

 private:
  struct Pending {
    CallId id;
    Drain drain;
    Time deadline;
  };

  const Context& context_;
  CouncilClient& council_client_;
  std::vector<Pending> pending_;
};

}  // namespace holdfast::core
