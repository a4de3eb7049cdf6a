#pragma once

#include <vector>

#include "protocol/membership/context.h"

namespace holdfast::core {

class CouncilClient;
class Recoveries;

// Serves Op::kJoin for restarted processes that have attached to this rank. The call ends kOk with
// a ViewImage once that includes the process, kOk with nothing once its claim is granted,
// kConflict if the view rules the join out, or kCancelled if blocks may need the old process.
class Joins {
 public:
  Joins(const Context& context, CouncilClient& council_client, Recoveries& recoveries)
      : context_(context), council_client_(council_client), recoveries_(recoveries) {}

  void on_call(CallId id, const Call& call);
  void on_view();
  void end_all(Status status);
  Time tick();

 private:
  struct Pending {
    CallId id;
    Join join;
    Time deadline;
    bool is_requested = false;
  };

  bool request_if_spared(Pending& pending);  // Returns whether it has asked the council just now.

  const Context& context_;
  CouncilClient& council_client_;
  Recoveries& recoveries_;
  std::vector<Pending> pending_;
};

}  // namespace holdfast::core
