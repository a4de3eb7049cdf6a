#pragma once

#include <stdexcept>

namespace holdfast::core {

// What was asked for needs a task that has been set aside.
class TaskFailed : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

class LedgerRetired : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace holdfast::core
