#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

#include "base/user_input.h"
#include "holdfast/holdfast.h"

namespace holdfast::core {

// An error on its way to the C boundary, which turns it into a result.
class Failure : public std::runtime_error {
 public:
  Failure(holdfast_status status, const std::string& message)
      : std::runtime_error(message), status(status) {}
  explicit Failure(holdfast_status status);

  holdfast_status status;
};

// A result with the status's standard message, or with another that is a literal.
holdfast_result result_of(holdfast_status status);
holdfast_result result_of(holdfast_status status, const char* message);
// For a write that a prefix's limit has refused. It lasts, as a batch's results need.
const char* message_of_limit(std::string_view reached) noexcept;
const char* name_of(holdfast_status status);

// The result for the exception being handled. Its message lasts until this thread's next one.
holdfast_result result_of_exception() noexcept;

}  // namespace holdfast::core
