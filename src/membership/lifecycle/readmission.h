#pragma once

#include "membership/context.h"

namespace holdfast::core {

class CouncilClient;

// Asks for a suspended rank to be taken back. One that keeps being suspended stays out longer each
// time, since every return costs its ranges another stall; but not if a range needs it to serve.
class Readmission {
 public:
  Readmission(const Context& context, CouncilClient& council_client)
      : context_(context), council_client_(council_client) {}

  void on_view();
  Time tick();

 private:
  [[nodiscard]] bool must_hurry() const;

  const Context& context_;
  CouncilClient& council_client_;
  Epoch suspension_;  // The view that began the latest one.
  // Suspensions in close succession, and when they are forgotten.
  uint32_t strikes_ = 0;
  Time strikes_lapse_;
  Time ask_at_ = kNever;
};

}  // namespace holdfast::core
