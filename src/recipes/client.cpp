#include "recipes/client.h"

#include <fmt/format.h>

#include <algorithm>

#include "flow/timing.h"
#include "recipes/hidden_keys.h"

namespace holdfast::core {
namespace {

bool is_answer(Status status) {
  return status == Status::kOk || status == Status::kNotFound || status == Status::kConflict;
}

}  // namespace

Outcome Client::run(Call call) {
  Outcome answer;
  call.is_alone = true;
  run_all(
      1, 1, [&](size_t) { return std::move(call); },
      [&](size_t, Outcome&& outcome) { answer = std::move(outcome); });
  return answer;
}

void Client::run_all(size_t count, size_t window, Make make, Take take) {
  const std::unique_ptr<Flight> flight = begin_flight();
  std::optional<Outcome> failure;
  for (size_t started = 0, ended = 0; ended < (failure ? started : count);) {
    // Large values leave one by one, so that the next is copied while the last is on its way.
    std::vector<Call> calls;
    while (!failure && started + calls.size() < std::min(count, ended + window) &&
           (calls.empty() || !calls.back().value.large())) {
      calls.push_back(make(started + calls.size()));
    }
    const size_t first = std::exchange(started, started + calls.size());
    if (!calls.empty()) flight->start(first, std::move(calls));
    if (!failure && started < std::min(count, ended + window)) continue;
    for (auto& [index, outcome] : flight->collect(kCallDeadline)) {
      ++ended;
      if (is_answer(outcome.status)) {
        take(index, std::move(outcome));
      } else if (!failure || outcome.status == Status::kUnknown) {
        failure = std::move(outcome);
      }
    }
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
      if (outcome.status == Status::kOk) return std::pair(index, std::move(outcome));
      if (outcome.status != Status::kTimeout) throw CallFailed(std::move(outcome));
      watch(index);
    }
  }
  return std::nullopt;
}

Owner Client::self() { return {crew()->job(), member().has_value(), member().value_or(Member{})}; }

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
