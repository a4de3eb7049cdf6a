#include "api/checkpoint_handle.h"

#include "api/failure.h"
#include "api/process_exit.h"

namespace holdfast::core {

void OpenCheckpoints::await_turn(PutQueue::Place place) {
  saved_.check_may_put(place.part);
  const auto is_turn = [&](Duration slice) { return queue_.wait_for_turn(place, slice); };
  while (!session_.block_cancellably(std::chrono::hours(1), is_turn)) continue;
  report_failure();
}

void OpenCheckpoints::start_put(PutQueue::Place place, ArrayShape shape, PartBuffer& elements) {
  session_.before_close().add(shared_from_this());
  finish_puts_at_exit();
  queue_.add(place, std::move(shape), elements, [&] {
    session_.spawn(Need::kOptional, [self = shared_from_this()]() mutable {
      std::exchange(self, nullptr)->queue_.work();
      return 0;
    });
  });
}

void OpenCheckpoints::report_failure() {
  const std::optional<PutQueue::Failed> failed = queue_.take_failure();
  if (!failed) return;
  try {
    std::rethrow_exception(failed->cause);
  } catch (const std::exception&) {
    const holdfast_result cause = result_of_exception();
    const std::string others =
        failed->others > 0 ? fmt::format(", as have {} after it", failed->others) : "";
    throw Failure(cause.status,
                  fmt::format("the background put of part {} of step {} of {:?} has failed{}: {}",
                              failed->place.part, failed->place.step, saved_.series().name(),
                              others, cause.message));
  }
}

}  // namespace holdfast::core
