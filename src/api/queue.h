#pragma once

#include <memory>
#include <span>

#include "api/session.h"

namespace holdfast::core {

// Calls in flight, and the outcomes of those that have finished. Thread-safe.
class Queue {
 public:
  explicit Queue(std::shared_ptr<Session> session);

  // `deadline`, if not zero, shortens that of every call but a wait. Throws Failure.
  void submit(const Session::Work& work, std::span<const holdfast_call> calls,
              Duration deadline = {});
  // Serves the job until `count` calls have finished, or all that are uncollected if those are
  // fewer. Returns whether they have.
  bool wait_for(size_t count, Duration timeout);
  // Hands over calls that have finished, oldest first, and returns how many.
  size_t take(std::span<holdfast_result> results);

  [[nodiscard]] size_t uncollected() const { return uncollected_; }
  [[nodiscard]] Session& session() const { return *session_; }

 private:
  struct Finished;
  struct Mailbox;
  struct Group;

  std::shared_ptr<Session> session_;
  std::shared_ptr<Mailbox> mailbox_;  // Outlives the queue while calls are in flight.
  std::atomic<size_t> uncollected_ = 0;
};

}  // namespace holdfast::core
