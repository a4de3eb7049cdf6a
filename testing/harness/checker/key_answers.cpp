// Checks a key's calls against the states that key_order.cpp found.
#include <algorithm>

#include "testing/harness/checker/key_order.h"

namespace holdfast::harness {
namespace {

using core::Op;
using core::Status;

// By how much unresolved adds can still explain a sum that is too high or too low.
class Slack {
 public:
  void grant(int64_t amount) { (amount > 0 ? up_ : down_) += amount; }

  bool spend(__int128_t surplus) {
    if (surplus > up_ || surplus < down_) return false;
    (surplus > 0 ? up_ : down_) -= surplus;
    return true;
  }

 private:
  __int128_t up_ = 0;
  __int128_t down_ = 0;
};

int64_t amount_of(const Record* add) {
  return add == nullptr ? 0 : static_cast<int64_t>(add->request.argument);
}

}  // namespace

// A write's condition must have held in the state before it.
void KeyOrder::check_transition(const State* before, const State& state) {
  if (state.write == nullptr) return;
  const Request& request = state.write->request;
  const State nothing;
  const bool was_absent = before == nullptr || before->absent();
  if (before == nullptr) before = &nothing;
  const bool may_follow_unseen_put = first_unresolved_put_ <= state.latest;

  if (request.op == Op::kErase && was_absent && !may_follow_unseen_put) {
    report(Flaw::kWrong, *state.write, "erased a key that was absent");
  } else if (request.op == Op::kPutIf && request.argument == 0) {
    if (was_absent) return;
    // Each time that this happens takes another unresolved erase.
    if (first_erase_of(before->version) > state.latest ||
        erases_spent_ == unresolved_erases_.size() ||
        unresolved_erases_[erases_spent_++] > state.latest) {
      report(Flaw::kTwiceWon, *state.write, "won although the key existed", before->seen);
    }
  } else if (is_conditional(request.op) && (was_absent || before->version != request.argument)) {
    // Only an unresolved write can have replaced a version that no call saw.
    if (state.write->response.status != Status::kUnknown || !may_follow_unseen_put ||
        before->version >= request.argument) {
      report(Flaw::kTwiceWon, *state.write, "won although the key was at another version",
             before->seen);
    }
  }
}

// Each sum must be the one before plus the amount. Unresolved adds may make up a difference, but
// no more in all than their own amounts.
void KeyOrder::check_counter() {
  Slack slack;
  auto unresolved = unresolved_.begin();
  std::optional<int64_t> count = 0;  // None while the value is no counter.
  for (const State& state : states_) {
    while (unresolved != unresolved_.end() && (*unresolved)->request.begin <= state.latest) {
      const Request& request = (*unresolved++)->request;
      if (request.op != Op::kAdd) return;  // It may have set any value.
      slack.grant(static_cast<int64_t>(request.argument));
    }
    if (state.write == nullptr && !state.value) continue;
    const std::optional<int64_t> before = std::exchange(count, state.count());
    if (state.write != nullptr && state.write->request.op != Op::kAdd) continue;
    if (before && count) {
      const __int128_t surplus = __int128_t{*count} - *before - amount_of(state.write);
      if (slack.spend(surplus)) continue;
      report(surplus > 0 ? Flaw::kTwiceWon : Flaw::kWrong, *state.seen,
             "has a sum that the adds so far do not make");
    } else if (state.write != nullptr) {
      report(Flaw::kWrong, *state.write, "added to a value that is no counter");
    }
  }
}

std::optional<int64_t> KeyOrder::State::count() const {
  if (absent()) return 0;
  if (value && value->size == kCountBytes) return static_cast<int64_t>(value->bits);
  return std::nullopt;
}

bool KeyOrder::may_be_absent(Time begin, Time end) const {
  const auto absence = std::ranges::lower_bound(absences_, begin, {}, &Absence::until);
  return absence != absences_.end() && absence->from <= end;
}

// The call that had proved, before `time`, that the key was past `version`, if any.
const Record* KeyOrder::superseder(core::Version version, Time time) const {
  const size_t next = first_state_after(version);
  return end_of_states_before(next) < time ? states_[next].bound : nullptr;
}

void KeyOrder::check_answer(const Record& call) {
  const auto& [key, request, response] = call;
  const Flaw too_old = request.audit ? Flaw::kLost : Flaw::kStale;
  const bool conflicted = response.status == Status::kConflict;
  const bool matched =
      response.version == request.argument && (request.op == Op::kPutIf || request.argument != 0);

  if (conflicted && (!is_conditional(request.op) || matched)) {
    report(Flaw::kWrong, call, "had no reason to conflict");
  } else if (response.status == Status::kNotFound || (conflicted && response.version == 0)) {
    if (!may_be_absent(request.begin, response.end)) {
      report(too_old, call, "missed a key that existed", superseder(0, request.begin));
    }
  } else if (response.status == Status::kTimeout && request.op == Op::kWait) {
    const Record* newer = superseder(request.argument, request.begin);
    if (newer != nullptr && !may_be_absent(request.begin, response.end)) {
      report(Flaw::kStale, call, "timed out although the key was newer throughout", newer);
    }
  } else if (conflicted || (response.status == Status::kOk && !core::is_write(request.op))) {
    if (const Record* newer = superseder(response.version, request.begin)) {
      report(too_old, call, "is older than an earlier answer", newer);
    } else if (request.op == Op::kWait && response.version <= request.argument) {
      report(Flaw::kWrong, call, "returned a version that is not newer");
    }
  }
}

}  // namespace holdfast::harness
