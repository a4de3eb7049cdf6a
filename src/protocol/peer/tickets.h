#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <vector>

#include "protocol/membership/context.h"

namespace holdfast::core {

// The writes that ended as `unknown`, and what became of them. The origin settles each by itself,
// so a ticket that the user never looks at ties up nothing in its range.
class Tickets {
 public:
  Tickets(const Context& context, uint64_t seed);  // Each process has a random seed.

  uint64_t issue(uint64_t number);
  void resolve(uint64_t number, const Outcome& outcome);
  // Op::kSettle. A ticket that is not this process's, or is long forgotten, is kInvalid:
  // kUnknown would have the caller ask again for ever. None is forgotten before it is settled.
  void settle(CallId id, uint64_t ticket, Time deadline, bool is_patient);
  void give_up(CallId id);     // On that settle, if it is one.
  Time tick(Duration margin);  // As in CallGate.

 private:
  struct Asker {
    CallId id;
    uint64_t ticket;
    Time deadline;
  };

  Time end_overdue(std::vector<Asker>& askers, Duration margin);

  const Context& context_;
  uint64_t salt_;  // Keeps the tickets of different processes apart, in any job.
  absl::btree_map<uint64_t, std::optional<Outcome>> outcomes_;
  absl::btree_set<uint64_t> overdue_;  // Older ones, whose writes may still happen.
  // By rising deadline. Those with retry_for are apart, as no margin shortens their time.
  std::vector<Asker> askers_;
  std::vector<Asker> patient_askers_;
};

}  // namespace holdfast::core
