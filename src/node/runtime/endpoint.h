#pragma once

#include <functional>
#include <span>

#include "node/runtime/call_source.h"

namespace holdfast::core {

// Where a process sends its calls: its own rank, or for a guest a rank that it has attached to.
// All methods are thread-safe. Every call ends within 2 s, or its own timeout or retry_for.
// In a forked child, shutdown does nothing and the other methods throw ForkedError.
class Endpoint {
 public:
  virtual ~Endpoint() = default;

  // Runs the calls together, moving from them, and returns when each has its outcome.
  virtual void run(std::span<Call> calls, std::span<Outcome> outcomes) = 0;
  // Returns once each call has started, or has ended kUnavailable for want of room or time. `done`
  // runs on whichever thread drives the rank, and must not call in here.
  virtual void start(const CallSource& source,
                     std::function<void(size_t index, Outcome&&)> done) = 0;
  // Ends the waits that were started with this owner, with kCancelled.
  virtual void cancel_waits(const void* owner) = 0;
  // Ends this owner's calls that have retry_for as if their time were up, and its waits.
  virtual void stop_retrying(const void* owner) { cancel_waits(owner); }
  // Serves the job on the calling thread until `ready()` or `timeout`, and returns ready().
  // `ready` is evaluated under the lock that `done` callbacks run under.
  virtual bool drive(const std::function<bool()>& ready, Duration timeout) = 0;
  virtual bool abandon_own_wait() { return false; }  // As in Loop.
  // Sends what is queued, ends the thread and closes the sockets; so does the destructor. Pending
  // writes end kUnknown; other pending calls, and all later ones, end kClosed.
  virtual void shutdown() = 0;

  void start(Call call, std::function<void(Outcome&&)> done) {
    with_source_of({&call, 1}, [&](const CallSource& source) {
      start(source,
            [done = std::move(done)](size_t, Outcome&& outcome) { done(std::move(outcome)); });
    });
  }
  Outcome run(Call call) {
    Outcome outcome;
    run({&call, 1}, {&outcome, 1});
    return outcome;
  }
};

}  // namespace holdfast::core
