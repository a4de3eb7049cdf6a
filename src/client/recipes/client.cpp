#include "client/recipes/client.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>

#include "client/recipes/hidden_keys.h"
#include "protocol/flow/timing.h"
#include "wire/late_answer.h"

namespace holdfast::core {
namespace {

bool is_answer(Status status) {
  return status == Status::kOk || status == Status::kNotFound || status == Status::kConflict;
}

bool says_more(const Outcome& failure, const Outcome& earlier) {
  return failure.status == Status::kUnknown ||
         (was_arriving(failure) && earlier.status == Status::kUnavailable && !earlier.is_lost);
}

// Which of a series of calls may have changed the store.
class PossibleWrites {
 public:
  void on_made(const Call& call) {
    may_write_.push_back(is_write(call.op));
    is_under_way_.push_back(is_write(call.op));
  }
  void on_ended(const Client::Flight::Arrivals& arrived) {
    for (const auto& [index, outcome] : arrived) {
      may_write_[index] &= WriteFate{outcome.status}.may_have_happened();
      is_under_way_[index] = false;
    }
  }
  // For a caller that waits no longer. A write with no outcome has no ticket.
  void abandon(size_t started, UnsettledWrites& unsettled) const {
    if (std::ranges::count(std::span(is_under_way_).first(started), true) > 0) {
      unsettled.note_forgotten();
    }
  }
  // An interruption must not deny the writes among the calls that were started.
  void restate(CallFailed& failed, size_t started) const {
    if (failed.is_interruption &&
        std::ranges::count(std::span(may_write_).first(started), true) > 0) {
      failed.outcome = {Status::kUnknown};
    }
  }

 private:
  absl::InlinedVector<bool, 16> may_write_;
  absl::InlinedVector<bool, 16> is_under_way_;
};

}  // namespace

void throw_missing(const std::string& what) {
  throw CallFailed({.status = Status::kUnavailable, .is_lost = true},
                   what + " is missing, as after `recover --reset-lost` or an erase_prefix");
}

void throw_after_write(const CallFailed& failed) {
  if (failed.outcome.status == Status::kUnknown) throw failed;
  CallFailed unknown({Status::kUnknown});
  unknown.is_interruption = failed.is_interruption;
  throw CallFailed(unknown);
}

Duration Client::patience() const { return std::max(retry_for(), kCallDeadline); }

CrewPtr Client::crew() {
  const Epoch wanted = [&] {
    const std::scoped_lock lock(epoch_mutex_);
    return newest_epoch_;
  }();
  const Time deadline = now() + patience();
  for (uint32_t pauses = 0;; ++pauses) {
    if (CrewPtr held = held_crew(wanted); held->epoch() >= wanted) return held;
    if (now() >= deadline) {
      throw CallFailed({Status::kUnavailable}, "the job's newest view has not arrived; try again");
    }
    sleep(doubled(milliseconds(1), pauses, kHeartbeatPeriod));
  }
}

void Client::note_epoch(Epoch epoch) {
  const std::scoped_lock lock(epoch_mutex_);
  newest_epoch_ = std::max(newest_epoch_, epoch);
}

Outcome Client::run(Call call, WriteFate* fate) {
  if (fate != nullptr) *fate = {};
  Outcome answer;
  call.is_alone = true;
  run_all(
      1, 1, [&](size_t) { return std::move(call); },
      [&](size_t, Outcome&& outcome) { answer = std::move(outcome); }, fate);
  return answer;
}

bool Client::has_happened(WriteFate& fate) {
  if (fate.status == Status::kUnknown) {
    Outcome settled;
    try {
      settled = run_bare({.op = Op::kSettle, .argument = fate.ticket});
    } catch (const CallFailed& failed) {
      if (failed.outcome.status == Status::kClosed) throw;  // No later repeat could settle it.
      throw_after_write(failed);
    }
    const Status status = settled.status;
    if (status == Status::kClosed) throw CallFailed({status});
    if (status == Status::kUnknown || status == Status::kUnavailable) {
      throw CallFailed({.status = Status::kUnknown, .ticket = fate.ticket});
    }
    fate.status = status;
    fate.number = settled.number;
  }
  return fate.status == Status::kOk;
}

Outcome Client::run_bare(Call call) {
  const std::unique_ptr<Flight> flight = begin_flight();
  flight->start(0, {std::move(call)});
  Flight::Arrivals arrived;
  while (arrived.empty()) arrived = flight->collect(kCallDeadline);
  note_epoch(arrived.front().second.epoch);
  return std::move(arrived.front().second);
}

std::optional<Outcome> Client::settle(UnsettledWrites::Entry write) {
  const auto [key_hash, ticket] = write;
  const Outcome settled = run_bare({.op = Op::kSettle, .argument = ticket});
  const Status status = settled.status;
  if (status == Status::kClosed) return Outcome{status};
  // The new call has not begun, so its own outcome is certain.
  if (status == Status::kUnknown || status == Status::kUnavailable) {
    return Outcome{Status::kUnavailable};
  }
  if (status == Status::kInvalid && settled.number != kTakenByReset) unsettled_.note_forgotten();
  unsettled_.remove(key_hash, ticket);
  return std::nullopt;
}

std::optional<Outcome> Client::settle_writes_to(const std::string& key) {
  const size_t key_hash = UnsettledWrites::hash_of(key);
  const std::vector<uint64_t> tickets = unsettled_.tickets_of(key_hash);
  if (tickets.empty()) return std::nullopt;
  // A settle waits for a lost range to be reset, where a get says at once that it is lost.
  if (Outcome got = run_bare({Op::kGet, key}); !is_answer(got.status)) return got;
  for (const uint64_t ticket : tickets) {
    if (std::optional<Outcome> failure = settle({key_hash, ticket})) return failure;
  }
  return std::nullopt;
}

// Large values leave one by one, so that the next is copied while the last is on its way.
std::optional<Outcome> Client::make_calls(Make make, size_t end, std::vector<size_t>& key_hashes,
                                          std::vector<Call>& calls) {
  while (key_hashes.size() < end && (calls.empty() || !calls.back().value.large())) {
    Call call = make(key_hashes.size());
    if (std::optional<Outcome> failure = settle_writes_to(call.key)) return failure;
    if (const auto old = is_write(call.op) ? unsettled_.next_if_full() : std::nullopt) {
      if (std::optional<Outcome> failure = settle(*old)) return failure;
    }
    key_hashes.push_back(UnsettledWrites::hash_of(call.key));
    calls.push_back(std::move(call));
  }
  return std::nullopt;
}

void Client::note_outcomes(const Flight::Arrivals& arrived, const std::vector<size_t>& key_hashes,
                           WriteFate* fate) {
  for (const auto& [index, outcome] : arrived) {
    note_epoch(outcome.epoch);
    if (outcome.status == Status::kUnknown) unsettled_.add(key_hashes[index], outcome.ticket);
    if (fate != nullptr) *fate = {outcome.status, outcome.ticket, outcome.number};
  }
}

void Client::run_all(size_t count, size_t window, Make make, Take take, WriteFate* fate,
                     absl::FunctionRef<void()> while_idle) {
  const std::unique_ptr<Flight> flight = begin_flight();
  std::optional<Outcome> failure;
  std::vector<size_t> key_hashes;  // Of the calls that have been made.
  PossibleWrites writes;
  const auto make_noted = [&](size_t index) {
    Call call = make(index);
    writes.on_made(call);
    return call;
  };
  const auto note_unknown = [&](Flight::Arrivals arrived) {
    note_outcomes(arrived, key_hashes, fate);
    writes.on_ended(arrived);
    return arrived;
  };
  size_t started = 0;
  const auto drain = [&] {
    note_unknown(flight->drain());
    writes.abandon(started, unsettled_);
  };
  try {
    for (size_t ended = 0; ended < (failure ? started : count);) {
      std::vector<Call> calls;
      if (!failure) {
        failure = make_calls(make_noted, std::min(count, ended + window), key_hashes, calls);
      }
      const size_t first = std::exchange(started, key_hashes.size());
      if (!calls.empty()) flight->start(first, std::move(calls));
      if (failure ? ended == started : started < std::min(count, ended + window)) continue;
      Flight::Arrivals arrived = note_unknown(flight->collect(kCallDeadline));
      if (arrived.empty() && !failure) while_idle();
      for (auto& [index, outcome] : arrived) {
        ++ended;
        if (is_answer(outcome.status)) {
          take(index, std::move(outcome));
        } else if (!failure || says_more(outcome, *failure)) {
          failure = std::move(outcome);
        }
      }
    }
  } catch (CallFailed& failed) {
    drain();
    writes.restate(failed, started);
    throw;
  } catch (...) {
    drain();
    throw;
  }
  if (failure) throw CallFailed(std::move(*failure));
}

void Client::erase_all(size_t count, absl::FunctionRef<std::string(size_t)> key_of) {
  run_all(
      count, kSmallCallWindow,
      [&](size_t index) { return Call{.op = Op::kErase, .key = key_of(index)}; },
      [](size_t, Outcome&&) {});
}

std::optional<std::pair<size_t, Outcome>> Client::await(std::span<const Watch> watches,
                                                        Time deadline,
                                                        absl::FunctionRef<bool()> is_over) {
  constexpr Duration kLongestWait = std::chrono::hours(1);
  const std::unique_ptr<Flight> flight = begin_flight();
  const auto watch = [&](size_t index) {
    flight->start(index, {{.op = Op::kWait,
                           .key = watches[index].key,
                           .argument = watches[index].newer_than,
                           .timeout = kLongestWait}});
  };
  for (size_t index = 0; index < watches.size(); ++index) watch(index);
  for (Time time = now(); time < deadline && !is_over(); time = now()) {
    for (auto& [index, outcome] : flight->collect(std::min(deadline - time, kHeartbeatPeriod))) {
      note_epoch(outcome.epoch);
      if (is_answer(outcome.status)) return std::pair(index, std::move(outcome));
      if (outcome.status != Status::kTimeout) throw CallFailed(std::move(outcome));
      watch(index);
    }
  }
  return std::nullopt;
}

Owner Client::self() { return {crew()->job(), member().has_value(), member().value_or(Member{})}; }

uint32_t Client::signature() {
  if (uint32_t none = 0; signature_ == none) {
    signature_.compare_exchange_strong(none, static_cast<uint32_t>(random()) | 1);
  }
  return signature_;
}

void check_name(std::string_view name, std::string_view what) {
  if (name.empty() || name.size() > kMaxNameBytes) {
    throw std::invalid_argument(fmt::format("the name of {} has 1 to {} bytes, and this one has {}",
                                            what, kMaxNameBytes, name.size()));
  }
  if (is_hidden(name)) {
    throw std::invalid_argument(
        fmt::format("the name of {} must not contain {:?}", what, kHiddenMark));
  }
}

}  // namespace holdfast::core
