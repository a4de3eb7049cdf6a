#pragma once

#include <functional>
#include <span>

#include "wire/call.h"

namespace holdfast::core {

// Where a process sends its calls: its own rank, or for a guest a rank that it has attached to.
// All methods are thread-safe. Every call ends within 2 s, or its own timeout if it has one.
class Endpoint {
 public:
  virtual ~Endpoint() = default;

  // Runs the calls together, moving from them, and returns when each has its outcome.
  virtual void run(std::span<Call> calls, std::span<Outcome> outcomes) = 0;
  // Returns at once. `done` runs on whichever thread drives the rank, and must not call in here.
  virtual void start(Call call, std::function<void(Outcome&&)> done) = 0;
  // Serves the job on the calling thread until `ready()` or `timeout`, and returns ready().
  // `ready` is evaluated under the lock that `done` callbacks run under.
  virtual bool drive(const std::function<bool()>& ready, Duration timeout) = 0;

  Outcome run(Call call) {
    Outcome outcome;
    run({&call, 1}, {&outcome, 1});
    return outcome;
  }
};

}  // namespace holdfast::core
