#include "client/api/pending_work.h"

#include <algorithm>

#include "client/api/failure.h"
#include "client/api/process_exit.h"

namespace holdfast::core {

void PendingWorkList::add(std::shared_ptr<PendingWork> work) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(listed_, [&](const std::shared_ptr<PendingWork>& old) {
    return old == work || (old.use_count() == 1 && !old->is_under_way() && !old->has_failure());
  });
  listed_.push_back(std::move(work));
}

std::vector<std::shared_ptr<PendingWork>> PendingWorkList::all() {
  const std::scoped_lock lock(mutex_);
  return listed_;
}

bool PendingWorkList::wait_for(Duration timeout) {
  return std::ranges::all_of(all(), [&](const std::shared_ptr<PendingWork>& work) {
    return work->wait_for({}) || work->wait_for(std::exchange(timeout, {}));
  });
}

std::vector<std::string> PendingWorkList::take_failures() {
  std::vector<std::string> failures;
  for (const std::shared_ptr<PendingWork>& work : all()) {
    try {
      work->report_failure();
    } catch (const Failure& failure) {
      failures.emplace_back(failure.what());
    }
  }
  return failures;
}

bool PendingWorkList::may_have(bool (PendingWork::*state)() const) {
  const std::unique_lock lock = lock_unless_stuck(mutex_);
  return !lock || std::ranges::any_of(listed_, state);
}

}  // namespace holdfast::core
