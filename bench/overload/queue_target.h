#pragma once

#include <memory>

#include "holdfast/holdfast.h"
#include "testing/harness/bench/target.h"

namespace holdfast::bench {

using Queue = std::unique_ptr<holdfast_queue, decltype(&holdfast_queue_free)>;
Queue make_queue(holdfast_store* store);  // Throws std::runtime_error.

// Calls through one queue. An error's text is the name of its status, and the calls of a submit
// that is refused end with that refusal, since an overloaded store may do so.
std::unique_ptr<Target> make_queue_target(holdfast_store* store);

inline holdfast_call call_on(holdfast_op op, std::string_view key, std::string_view value = {}) {
  return {.op = op,
          .key = key.data(),
          .key_size = key.size(),
          .value = value.data(),
          .value_size = value.size()};
}

inline std::string_view value_in(const holdfast_result& result) {
  return {static_cast<const char*>(result.value), result.value != nullptr ? result.size : 0};
}

}  // namespace holdfast::bench
