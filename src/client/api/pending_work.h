#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/types.h"

namespace holdfast::core {

// Writes that the program has started, and need not wait for.
class PendingWork {
 public:
  virtual ~PendingWork() = default;

  virtual bool wait_for(Duration timeout) = 0;  // Returns whether all have ended.
  virtual void report_failure() = 0;            // Throws Failure, once, if one has failed.
  // These two take no lock.
  [[nodiscard]] virtual bool is_under_way() const = 0;
  [[nodiscard]] virtual bool has_failure() const = 0;
};

// The work that any orderly end finishes first, so that no failure goes unreported. Thread-safe.
class PendingWorkList {
 public:
  void add(std::shared_ptr<PendingWork> work);  // Unless it is listed.
  bool wait_for(Duration timeout);
  // The failures that nobody has been told of.
  std::vector<std::string> take_failures();
  // These two never block or allocate, so a signal handler may ask. In doubt they are true.
  [[nodiscard]] bool may_be_under_way() { return may_have(&PendingWork::is_under_way); }
  [[nodiscard]] bool may_have_failed() { return may_have(&PendingWork::has_failure); }

 private:
  std::vector<std::shared_ptr<PendingWork>> all();
  bool may_have(bool (PendingWork::*state)() const);

  std::mutex mutex_;
  std::vector<std::shared_ptr<PendingWork>> listed_;
};

}  // namespace holdfast::core
