#pragma once

#include <stdexcept>

namespace holdfast::core {

// A rank or a guest could not start. The text names the cause and what to do about it.
class StartError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A call in a process that forked after open. The rank stays with the parent.
class ForkedError : public std::runtime_error {
 public:
  ForkedError()
      : std::runtime_error(
            "the store was opened before this process forked and belongs to the parent; make the "
            "call in the parent") {}
};

}  // namespace holdfast::core
