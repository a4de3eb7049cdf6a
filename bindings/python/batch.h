#pragma once

#include <deque>
#include <vector>

#include "arguments.h"
#include "holdfast/binding.h"

namespace holdfast::python {

// A batch's results, of which the first `count` have been turned into objects.
struct Results {
  std::vector<holdfast_result> raw;
  py::list objects{};
  size_t count = 0;
};

// Many calls, converted for the C API. Other threads run while it is made, read or destroyed.
struct Batch {
  Batch() = default;
  // `source` is what the user gave, and `each` its calls. A store that `retries` has time for all.
  Batch(py::handle each, py::handle source, bool retries);
  Batch(const Batch&) = delete;
  ~Batch();

  // What the user gets for the result of call `index`.
  [[nodiscard]] py::object outcome(size_t index, const holdfast_result& result) const;
  py::list outcomes(Results& results) const;  // Turns the rest. Threads may share that work.

  std::deque<Argument> arguments;  // Of the calls that were not skipped.
  std::vector<holdfast_call> calls;
  holdfast_conversion conversion{};
};

}  // namespace holdfast::python
