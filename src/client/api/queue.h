#pragma once

#include <memory>
#include <span>

#include "client/api/scope.h"
#include "client/api/session.h"
#include "holdfast/binding.h"

namespace holdfast::core {

// Calls in flight, and the outcomes of those that have finished. Thread-safe.
class Queue {
 public:
  Queue(std::shared_ptr<Session> session, Scope scope);
  Queue(const Queue&) = delete;
  Queue& operator=(const Queue&) = delete;
  ~Queue();  // Cancels its waits.

  // Throws Failure, and then no call has started.
  void submit(std::span<const holdfast_call> calls, holdfast_conversion conversion,
              CallSource::Pace pace = CallSource::Pace::kAsRoomAllows);
  // Serves the job until `count` calls have finished, or all that are uncollected if those are
  // fewer. Returns whether they have.
  bool wait_for(size_t count, Duration timeout);
  // Hands over calls that have finished, oldest first, and returns how many.
  size_t take(std::span<holdfast_result> results);
  // For a queue with one submit: puts each finished call's result at that call's index.
  size_t take_in_place(std::span<holdfast_result> results);

  // Asks the user, and remembers a yes until the next submit.
  bool is_interrupted();
  // Calls with retry_for end as if their time were up.
  void stop_retrying();

  // Those that this thread can wait for.
  [[nodiscard]] size_t uncollected() const { return uncollected_ - held_up_here(); }
  // Whether every call has finished, waits aside.
  [[nodiscard]] bool only_waits_run() const;
  [[nodiscard]] Session& session() const { return *session_; }

 private:
  struct Member;
  struct Mailbox;
  struct Group;

  size_t take_each(size_t most, absl::FunctionRef<void(size_t index, holdfast_result)> place);
  void read_snapshot(Group& group, std::span<const holdfast_call> calls);
  bool gives_up(Group& group);
  // The calls that cannot start until this thread returns to a submit that it has interrupted.
  [[nodiscard]] size_t held_up_here() const;

  std::shared_ptr<Session> session_;
  Scope scope_;
  std::shared_ptr<Mailbox> mailbox_;  // Outlives the queue while calls are in flight.
  std::atomic<size_t> uncollected_ = 0;
  std::atomic<bool> is_interrupted_ = false;
};

}  // namespace holdfast::core
