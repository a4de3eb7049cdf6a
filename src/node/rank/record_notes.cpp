#include "node/rank/record_notes.h"

#include "node/directory/restart_notes.h"

namespace holdfast::core {
namespace {

// The promise breaks if the task throws or is dropped.
template <class Task>
auto start_task(BackgroundTasks& background, const Task& task) {
  auto promise = std::make_shared<std::promise<decltype(task())>>();
  auto result = promise->get_future();
  background.post([promise, task] { promise->set_value(task()); });
  return result;
}

// Leaves `future` invalid once its task has ended, well or not.
template <class Result>
std::optional<Result> take_result(std::future<Result>& future) {
  if (!future.valid() || future.wait_for(Duration{}) != std::future_status::ready) {
    return std::nullopt;
  }
  try {
    return std::exchange(future, {}).get();
  } catch (const std::future_error&) {
    return std::nullopt;
  }
}

}  // namespace

bool RecordNotes::put_on_record(const Thinning& thinning) {
  if (config_.dir.empty()) return true;  // Nobody can run `recover`.
  std::future<Generation>& noted = thinnings_[thinning.range];
  if (take_result(noted) == thinning.generation) return true;
  if (noted.valid()) return false;
  noted = start_task(background_, [dir = config_.dir, secret = identity_.secret, thinning] {
    note_thinning(dir, secret, thinning);
    return thinning.generation;
  });
  return false;
}

bool RecordNotes::put_on_record(const Lowering& lowering) {
  if (config_.dir.empty() || take_result(lowering_) == lowering) return true;
  if (lowering_.valid()) return false;
  lowering_ = start_task(background_, [dir = config_.dir, secret = identity_.secret, lowering] {
    note_lowering(dir, secret, lowering);
    return lowering;
  });
  return false;
}

void RecordNotes::read_restarts() {
  restarts_ = start_task(background_, [dir = config_.dir, secret = identity_.secret] {
    return processes_on_record(dir, secret);
  });
}

std::optional<std::vector<Restart>> RecordNotes::restarts_read() {
  std::optional<std::vector<Restart>> restarts = take_result(restarts_);
  if (!restarts && !restarts_.valid()) read_restarts();
  return restarts;
}

}  // namespace holdfast::core
