// Checks a key's calls against the states that key_order.cpp found.
#include <algorithm>

#include "harness/key_order.h"

namespace holdfast::harness {

using core::Op;
using core::Status;

// Each write must suit the state before it.
void KeyOrder::check_transitions() {
  for (size_t index = 0; index < states_.size(); ++index) {
    const State& state = states_[index];
    if (state.write == nullptr) continue;
    const Request& request = state.write->request;
    const State* before = index > 0 ? &states_[index - 1] : nullptr;
    const bool was_absent = before == nullptr || before->absent();
    const bool may_follow_unseen_put = first_unresolved_put_ <= state.latest;
    if (request.op == Op::kErase) {
      if (was_absent && !may_follow_unseen_put) {
        report(Flaw::kWrong, *state.write, "erased a key that was absent");
      }
    } else if (request.op == Op::kPutIf && request.argument == 0) {
      if (!was_absent && first_erase_of(before->version) > state.latest) {
        report(Flaw::kTwiceWon, *state.write, "won although the key existed", before->seen);
      }
    } else if (request.op == Op::kPutIf || request.op == Op::kEraseIf) {
      const core::Version replaced = before == nullptr ? 0 : before->version;
      // Only an unresolved write can have replaced a version that no call saw.
      const bool replaced_unseen = state.write->response.status == Status::kUnknown &&
                                   may_follow_unseen_put && replaced < request.argument;
      if ((was_absent || replaced != request.argument) && !replaced_unseen) {
        report(Flaw::kTwiceWon, *state.write, "won although the key was at another version",
               before == nullptr ? nullptr : before->seen);
      }
    }
  }
}

// Each sum must be the one before plus the amount. Unresolved adds may make up a difference, but
// no more in all than their own amounts.
void KeyOrder::check_counter() {
  __int128_t spare_up = 0;
  __int128_t spare_down = 0;
  auto unresolved = unresolved_.begin();
  std::optional<int64_t> count = 0;  // None while the value is no known number.
  for (const State& state : states_) {
    for (; unresolved != unresolved_.end() && (*unresolved)->request.begin <= state.latest;
         ++unresolved) {
      if ((*unresolved)->request.op != Op::kAdd) return;  // It may have set any value.
      const auto amount = static_cast<int64_t>((*unresolved)->request.argument);
      (amount > 0 ? spare_up : spare_down) += amount;
    }
    if (state.write == nullptr && !state.value) continue;
    const bool is_add = state.write == nullptr || state.write->request.op == Op::kAdd;
    const bool is_number = state.value && state.value->size == 8;
    const auto number = static_cast<int64_t>(is_number ? state.value->bits : 0);
    if (is_add && is_number && count) {
      const auto amount = static_cast<int64_t>(state.write ? state.write->request.argument : 0);
      const __int128_t surplus = __int128_t{number} - *count - amount;
      if (surplus > spare_up || surplus < spare_down) {
        report(surplus > 0 ? Flaw::kTwiceWon : Flaw::kWrong, *state.seen,
               "has a sum that the adds so far do not make");
      } else {
        (surplus > 0 ? spare_up : spare_down) -= surplus;
      }
    } else if (is_add && state.write != nullptr) {
      report(Flaw::kWrong, *state.write, "added to a value that is no counter");
    }
    count = is_number || state.absent() ? std::optional(number) : std::nullopt;
  }
}

bool KeyOrder::may_be_absent(Time begin, Time end) const {
  const auto absence = std::ranges::lower_bound(absences_, begin, {}, &Absence::until);
  return absence != absences_.end() && absence->from <= end;
}

void KeyOrder::check_answer(const Record& call) {
  const auto& [key, request, response] = call;
  const bool is_conditional = request.op == Op::kPutIf || request.op == Op::kEraseIf;
  const Flaw too_old = request.audit ? Flaw::kLost : Flaw::kStale;
  // The call that had proved every state up to `version` over before this one began, if any.
  const auto superseder = [&](core::Version version) -> const Record* {
    const size_t next = first_state_after(version);
    return end_of_states_before(next) < request.begin ? states_[next].bound : nullptr;
  };

  if (response.status == Status::kConflict &&
      (!is_conditional || (response.version == request.argument &&
                           (request.op == Op::kPutIf || request.argument != 0)))) {
    report(Flaw::kWrong, call, "had no reason to conflict");
  } else if (response.status == Status::kNotFound ||
             (response.status == Status::kConflict && response.version == 0)) {
    if (!may_be_absent(request.begin, response.end)) {
      report(too_old, call, "missed a key that existed", superseder(0));
    }
  } else if (response.status == Status::kTimeout && request.op == Op::kWait) {
    const Record* newer = superseder(request.argument);
    if (newer != nullptr && !may_be_absent(request.begin, response.end)) {
      report(Flaw::kStale, call, "timed out although the key was newer throughout", newer);
    }
  } else if (response.status == Status::kConflict ||
             (response.status == Status::kOk && !core::is_write(request.op))) {
    if (const Record* newer = superseder(response.version)) {
      report(too_old, call, "is older than an earlier answer", newer);
    } else if (request.op == Op::kWait && response.version <= request.argument) {
      report(Flaw::kWrong, call, "returned a version that is not newer");
    }
  }
}

}  // namespace holdfast::harness
