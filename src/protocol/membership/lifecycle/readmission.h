#pragma once

#include <optional>
#include <set>

#include "protocol/membership/lifecycle/proof.h"

namespace holdfast::core {

class CouncilClient;

// Asks for a suspended rank to be taken back, once it has proof that it can do its work.
//
// No probe shows a fault that comes and goes. So a rank that falls silent again soon after its
// return waits a moment first, and twice as long each time. Silence says nothing of its speed, so
// that is not tested. A rank that was suspended under a load that it could not carry waits 20 s the
// first time, unless a test finds it slow without that load too.
//
// A silent rank that a range needs only has to reach its partners. One that nothing could replace
// returns at once.
class Readmission {
 public:
  Readmission(const Context& context, CouncilClient& council_client)
      : context_(context), council_client_(council_client) {}

  void on_view();
  // This rank's timers ran `late`.
  void on_wake(Duration late);
  Time tick();

  [[nodiscard]] bool is_needed() const { return need_ != Need::kNone; }
  // The proof that is being gathered, if any.
  [[nodiscard]] Proof* proof() { return proof_ ? &*proof_ : nullptr; }

 private:
  enum class Need : uint8_t { kNone, kListed, kIrreplaceable };

  [[nodiscard]] Need need() const;
  [[nodiscard]] bool blocks_need_it_more() const;
  [[nodiscard]] bool had_queue() const;
  void begin_probation();
  [[nodiscard]] Time proof_begins() const;
  Time seek_cause();
  void ask();
  void report_obstacle();

  const Context& context_;
  CouncilClient& council_client_;
  Epoch suspension_;  // The view that began the latest one.
  bool waiting_ = false;
  std::set<PathFault> reported_;
  Need need_ = Need::kNone;
  Duration probation_{};
  Time probation_ends_;
  Duration owed_{};  // How long it would have to run, to make up for its stalls since its return.
  bool doubts_speed_ = false;
  bool seeks_cause_ = false;
  Time returned_at_ = Time::min();
  std::optional<Proof> proof_;
};

}  // namespace holdfast::core
