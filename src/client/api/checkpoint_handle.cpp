#include "client/api/checkpoint_handle.h"

#include "client/api/failure.h"
#include "client/api/process_exit.h"

namespace holdfast::core {

void OpenCheckpoints::await_turn(PutQueue::Place place) {
  saved_.check_may_put(place.part);
  queue_.excuse_earlier_lives();
  const auto is_turn = [&](Duration slice) {
    if (!wait_until([&] { return queue_.is_turn_of(place); }, slice)) return false;
    constexpr Duration kThreadPoll = std::chrono::milliseconds(10);  // Other handles wake nobody.
    return wait_until([&] { return is_under_way() || session_.has_room_for_job(); },
                      std::min(slice, kThreadPoll));
  };
  while (!session_.block_cancellably(std::chrono::hours(1), is_turn)) continue;
  tell_failure();
  session_.note_checkpoint(saved_.series().name(), place.step);
}

void OpenCheckpoints::tell_failure() {
  try {
    report_failure();
  } catch (const Failure& failure) {
    if (is_exiting()) fail_at_exit(failure.what());
    throw;
  }
}

void OpenCheckpoints::start_put(PutQueue::Place place, ArrayShape shape, PartBuffer& elements) {
  session_.before_close().add(shared_from_this());
  finish_puts_at_exit();
  queue_.add(place, std::move(shape), elements, [&] {
    auto work = [self = shared_from_this()]() mutable {
      const auto own = std::move(self);
      own->queue_.work([&] { own->ends_.raise(); });
      return 0;
    };
    session_.spawn(Need::kOptional, std::move(work), /*has_waited=*/true);
  });
}

bool OpenCheckpoints::wait_for(Duration timeout) {
  return wait_until([&] { return !is_under_way(); }, timeout);
}

bool OpenCheckpoints::wait_until(absl::FunctionRef<bool()> is_ready, Duration timeout) {
  for (const auto deadline = Clock::now() + timeout;;) {
    const uint32_t seen = ends_.count();
    if (is_ready()) return true;
    const Duration left = time_until(deadline);
    if (left <= Duration{}) return false;
    ends_.sleep(seen, left);
  }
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
