#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/types.h"

namespace holdfast::core {

// Writes that the program has started, and need not wait for.
class PendingWork {
 public:
  virtual ~PendingWork() = default;

  virtual bool wait_for(Duration timeout) = 0;  // Returns whether all have ended.
  virtual void report_failure() = 0;            // Throws Failure, once, if one has failed.
  virtual bool is_pending() = 0;                // One is under way, or has a failure to report.
};

// The work that any orderly end finishes first, so that no failure goes unreported. Thread-safe.
class PendingWorkList {
 public:
  void add(std::shared_ptr<PendingWork> work);  // Unless it is listed.
  bool wait_for(Duration timeout);
  void
  report_failure();  // As HOLDFAST_FAILED, since close's other errors mean that it is not done.

 private:
  std::vector<std::shared_ptr<PendingWork>> all();

  std::mutex mutex_;
  std::vector<std::shared_ptr<PendingWork>> listed_;
};

}  // namespace holdfast::core
