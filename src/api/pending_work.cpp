#include "api/pending_work.h"

#include <algorithm>

#include "api/failure.h"

namespace holdfast::core {

void PendingWorkList::add(std::shared_ptr<PendingWork> work) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(listed_, [&](const std::shared_ptr<PendingWork>& old) {
    return old == work || (old.use_count() == 1 && !old->is_pending());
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

void PendingWorkList::report_failure() {
  try {
    for (const std::shared_ptr<PendingWork>& work : all()) work->report_failure();
  } catch (const Failure& failure) {
    throw Failure(HOLDFAST_FAILED, failure.what());
  }
}

}  // namespace holdfast::core
