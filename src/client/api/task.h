#pragma once

#include <functional>
#include <memory>
#include <span>

#include "client/api/scope.h"
#include "client/api/session.h"
#include "holdfast/binding.h"

namespace holdfast::core {

// Work that goes on in the background. Methods are thread-safe, and throw Failure.
class Task {
 public:
  virtual ~Task() = default;

  // Whether the task has ended, after waiting for at most `timeout`.
  virtual bool ended(Duration timeout) = 0;
  // Once it has ended: its number, or the exception that ended it.
  virtual int64_t outcome() = 0;
  // Once it has ended: hands over the result of each of its calls.
  virtual size_t take(std::span<holdfast_result> results) = 0;
};

std::unique_ptr<Task> start_batch(std::shared_ptr<Session> session, const Scope& scope,
                                  std::span<const holdfast_call> calls,
                                  holdfast_conversion conversion);
std::unique_ptr<Task> start_job(Session& session, Need need, std::function<int64_t()> job);

}  // namespace holdfast::core
