#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "arguments.h"

namespace holdfast::python {

// Many calls, converted for the C API. Other threads run while it is made, read or destroyed.
struct Batch {
  Batch() = default;
  // `source` is what the user gave, and `each` its calls.
  Batch(const py::iterable& each, py::handle source);
  Batch(const Batch&) = delete;
  ~Batch();

  // Passes `calls` to `start` a slice at a time, without the GIL, and skips those for which no time
  // is left. On an error none has started.
  holdfast_result start_slices(
      const std::function<holdfast_result(std::span<holdfast_call>)>& start);

  // Takes the results of `calls`, and adds those of the skipped calls.
  py::list outcomes(std::vector<holdfast_result>& results) const;

  std::deque<Argument> arguments;
  std::vector<holdfast_call> calls;
  size_t skipped = 0;  // The last calls, for which there was no time. They never start.
  // How long the thread had stood still before this call. Not read until it matters.
  std::optional<std::chrono::nanoseconds> stalled_before;
};

// The Unavailable error of a skipped call.
py::object skipped_outcome();

}  // namespace holdfast::python
