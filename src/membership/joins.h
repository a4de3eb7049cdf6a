#pragma once

#include <vector>

#include "membership/context.h"

namespace holdfast::core {

class Petitions;
class Recoveries;

// Serves Op::kJoin for restarted processes that have attached to this rank. The call ends with a
// ViewImage: kOk if that includes the join, kConflict if another process got the rank first.
class Joins {
 public:
  Joins(Context& context, Petitions& petitions, Recoveries& recoveries)
      : context_(context), petitions_(petitions), recoveries_(recoveries) {}

  void on_call(CallId id, const Call& call);
  void on_view();
  void end_all(Status status);
  Time tick();

 private:
  struct Pending {
    CallId id;
    Join join;
    Time deadline;
  };

  Context& context_;
  Petitions& petitions_;
  Recoveries& recoveries_;
  std::vector<Pending> pending_;
};

}  // namespace holdfast::core
