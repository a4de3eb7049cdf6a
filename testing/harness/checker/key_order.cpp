// Builds the key's states from its calls. key_answers.cpp checks the calls against them.
#include "testing/harness/checker/key_order.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::harness {
namespace {

using core::Op;
using core::Status;

bool succeeded(const Record& call) { return call.response.status == Status::kOk; }

}  // namespace

bool KeyOrder::State::absent() const { return write != nullptr && is_erase(write->request.op); }

KeyOrder::KeyOrder(const std::string& key, std::span<const Record> calls, Verdict& verdict)
    : key_(key), calls_(calls), verdict_(verdict) {
  for (const Record& call : calls_) note(call);
  merge_states();
  attribute_states();
  bound_states();
  collect_absences();
  const State* before = nullptr;
  for (const State& state : states_) check_transition(std::exchange(before, &state), state);
  check_counter();
  for (const Record& call : calls_) check_answer(call);
}

void KeyOrder::note(const Record& call) {
  const auto& [key, request, response] = call;
  if (response.status == Status::kUnknown && core::is_write(request.op)) {
    unresolved_.push_back(&call);
    if (!is_erase(request.op)) first_write_ = std::min(first_write_, request.begin);
  } else if (response.status == Status::kConflict && response.version != 0) {
    note_sighting(call, response.version, std::nullopt);
  } else if (succeeded(call) && response.version == 0) {
    report(Flaw::kWrong, call, "succeeded without a version");
  } else if (succeeded(call) && core::is_write(request.op)) {
    note_write(call);
  } else if (succeeded(call)) {
    note_sighting(call, response.version, response.value);
  }
}

void KeyOrder::note_write(const Record& call) {
  const auto& [key, request, response] = call;
  State& state = states_.emplace_back(State{response.version, &call, &call});
  if (is_put(request.op)) state.value = request.value;
  if (request.op == Op::kAdd) state.value = {static_cast<uint64_t>(response.number), kCountBytes};
  if (state.value) first_write_ = std::min(first_write_, request.begin);
  if (is_conditional(request.op) && request.argument != 0) {
    note_sighting(call, request.argument, std::nullopt);
  }
}

// Merges the entries of each version into the first, which is its write if that is known.
void KeyOrder::merge_states() {
  std::ranges::sort(states_, {}, [](const State& state) {
    return std::tuple(state.version, state.write == nullptr, state.seen);
  });
  std::vector<State> merged;
  for (const State& entry : states_) {
    if (merged.empty() || merged.back().version != entry.version) {
      merged.push_back(entry);
      continue;
    }
    State& state = merged.back();
    if (entry.write != nullptr) {
      report(Flaw::kWrong, *entry.write, "was given the version of another write", state.write);
    } else if (state.absent()) {
      report(Flaw::kWrong, *entry.seen, "found a value at the version of an erase", state.write);
    } else if (entry.value && state.value && entry.value != state.value) {
      report(Flaw::kWrong, *entry.seen, "found another value at that version", state.seen);
    }
    if (!state.value) state.value = entry.value;
    if (entry.seen->response.end < state.seen->response.end) state.seen = entry.seen;
    state.last_seen = std::max(state.last_seen, entry.last_seen);
  }
  states_ = std::move(merged);
}

void KeyOrder::note_sighting(const Record& call, core::Version version,
                             std::optional<Fingerprint> value) {
  states_.push_back(
      {.version = version, .seen = &call, .value = value, .last_seen = call.request.begin});
}

// Finds the unresolved write behind each state that no acknowledged write made.
void KeyOrder::attribute_states() {
  if (unresolved_.empty() && std::ranges::all_of(states_, &State::write)) return;
  std::ranges::sort(unresolved_, {}, [](const Record* call) { return call->request.begin; });
  PutsByValue puts;
  std::vector<Time> starts;
  bool any_add = false;
  for (const Record* call : unresolved_) {
    if (is_put(call->request.op)) puts[call->request.value].push_back(call);
    if (!is_erase(call->request.op)) starts.push_back(call->request.begin);
    any_add |= call->request.op == Op::kAdd;
  }

  size_t needed = 0;
  for (State& state : states_) {
    if (state.write != nullptr) continue;
    if (state.value && !(any_add && state.value->size == kCountBytes)) {
      const auto candidates = puts.find(*state.value);
      if (candidates == puts.end() || candidates->second.empty()) {
        report_unexplained(state);
        continue;
      }
      if (candidates->second.size() == 1) {
        state.write = candidates->second.front();
        candidates->second.clear();
      }
    }
    // Each such state takes another write, so the nth cannot begin before the nth write does.
    if (needed < starts.size()) {
      state.earliest = starts[needed++];
    } else {
      report_unexplained(state);
    }
  }
  collect_unseen(puts);
}

// Notes when the unresolved writes that explain no state could first have acted.
void KeyOrder::collect_unseen(const PutsByValue& unseen_puts) {
  Time first_erase_of_unseen = core::kNever;
  for (const Record* call : unresolved_) {
    const Request& request = call->request;
    if (is_erase(request.op)) unresolved_erases_.push_back(request.begin);
    const size_t next = first_state_after(request.argument);
    if (request.op == Op::kEraseIf && next > 0 && states_[next - 1].version == request.argument) {
      unresolved_erases_of_.try_emplace(request.argument, request.begin);
    } else if (request.op == Op::kEraseIf) {
      first_erase_of_unseen = std::min(first_erase_of_unseen, request.begin);
    } else if (request.op == Op::kErase) {
      first_unresolved_erase_ = std::min(first_unresolved_erase_, request.begin);
    } else if (request.op == Op::kAdd || !unseen_puts.at(request.value).empty()) {
      first_unresolved_put_ = std::min(first_unresolved_put_, request.begin);
    }
  }
  // A version that nobody saw can only be that of an unresolved put.
  first_unresolved_erase_ =
      std::min(first_unresolved_erase_, std::max(first_erase_of_unseen, first_unresolved_put_));
}

void KeyOrder::report_unexplained(const State& state) {
  // The search takes linear time, so it stops once there are examples enough.
  if (state.value && searches_left_-- > 0) {
    for (const Record& call : calls_) {
      if (!is_put(call.request.op) || call.request.value != *state.value) continue;
      const bool refused = !succeeded(call) && call.response.status != Status::kUnknown;
      return report(refused ? Flaw::kRefused : Flaw::kWrong, *state.seen,
                    refused ? "found the value of a refused write"
                            : "found a write's value at a second version",
                    &call);
    }
  }
  report(Flaw::kWrong, *state.seen, "found a version that no write can have made");
}

void KeyOrder::bound_states() {
  Time latest = core::kNever;
  const Record* bound = nullptr;
  for (auto state = states_.rbegin(); state != states_.rend(); ++state) {
    if (state->seen->response.end < latest) {
      latest = state->seen->response.end;
      bound = state->seen;
    }
    state->latest = latest;
    state->bound = bound;
  }
  Time earliest = Time::min();
  for (State& state : states_) {
    if (state.write != nullptr)
      state.earliest = std::max(state.earliest, state.write->request.begin);
    if (state.earliest > state.latest) {
      report(Flaw::kWrong, state.write != nullptr ? *state.write : *state.seen,
             "has a version whose write began only after it, or a later one, was seen",
             state.bound);
    }
    // A call that breaks a bound is reported once, and must not make later ones look wrong.
    earliest = state.earliest = std::max(earliest, std::min(state.earliest, state.latest));
    const Time over = end_of_states_before(&state - states_.data() + 1);
    earliest = state.last_seen = std::max(earliest, std::min(state.last_seen, over));
  }
}

void KeyOrder::collect_absences() {
  absences_.push_back({Time::min(), end_of_states_before(0)});
  for (size_t index = 0; index < states_.size(); ++index) {
    const State& state = states_[index];
    const Time until = end_of_states_before(index + 1);
    const Record* next = index + 1 < states_.size() ? states_[index + 1].write : nullptr;
    const bool replaced_directly = next != nullptr && next->request.argument == state.version &&
                                   is_conditional(next->request.op);
    const Time from =
        state.absent() ? state.earliest : std::max(state.last_seen, first_erase_of(state.version));
    if (from != core::kNever && from <= until && !replaced_directly) {
      absences_.push_back({from, until});
    }
  }
  for (size_t index = absences_.size() - 1; index > 0; --index) {
    absences_[index - 1].from = std::min(absences_[index - 1].from, absences_[index].from);
  }
}

size_t KeyOrder::first_state_after(core::Version version) const {
  return std::ranges::upper_bound(states_, version, {}, &State::version) - states_.begin();
}

Time KeyOrder::end_of_states_before(size_t index) const {
  return index < states_.size() ? states_[index].latest : core::kNever;
}

// When an unresolved erase can first have removed this version.
Time KeyOrder::first_erase_of(core::Version version) const {
  const auto own = unresolved_erases_of_.find(version);
  return std::min(first_unresolved_erase_,
                  own == unresolved_erases_of_.end() ? core::kNever : own->second);
}

void KeyOrder::report(Flaw flaw, const Record& call, std::string_view what, const Record* other) {
  std::string explanation = fmt::format("{} {}", describe(call), what);
  if (other != nullptr && other != &call) explanation += ": " + describe(*other);
  verdict_.report(flaw, key_, std::move(explanation));
}

}  // namespace holdfast::harness
