#include "api/batch.h"

#include <algorithm>
#include <array>
#include <optional>

#include "api/failure.h"
#include "api/queue.h"
#include "api/translate.h"
#include "base/memory_reserve.h"
#include "flow/deadlines.h"

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

constexpr size_t kWindowCalls = 4096;
constexpr size_t kWindowBytes = size_t{64} << 20;
// A write that starts with less time than this would only end unknown.
constexpr Duration kLeastDeadline = 200ms;
// The 2 s also cover what a binding, Python above all, spends on each call and its result.
constexpr Duration kConversion = 4us;

class Batch {
 public:
  Batch(const std::shared_ptr<Session>& session, std::span<const holdfast_call> calls,
        std::span<holdfast_result> results)
      : queue_(session), calls_(calls), results_(results) {}

  // Leaves the message of a result null until its call has one.
  void run() {
    const auto deadline = Clock::now() + kCallDeadline - kConversion * std::ssize(calls_);
    std::optional<Session::Work> work(std::in_place, queue_.session());
    while (started_ < calls_.size() && time_until(deadline) > kLeastDeadline) {
      start_more(*work, time_until(deadline));
      if (started_ < calls_.size()) collect(1);
    }
    while (busy_ > 0) collect(busy_);
    // Only waits are left, and only they may be cut short: a write's outcome must be reported.
    work.reset();
    queue_.session().block(checked_timeout(HOLDFAST_FOREVER), [&](Duration slice) {
      if (queue_.uncollected() == 0) return true;
      if (queue_.session().closing()) throw Failure(HOLDFAST_CLOSED);
      collect(queue_.uncollected(), slice);
      return queue_.uncollected() == 0;
    });
  }

 private:
  void start_more(const Session::Work& work, Duration deadline) {
    std::vector<holdfast_call> more;
    while (started_ + more.size() < calls_.size() && busy_ < kWindowCalls &&
           busy_bytes_ < kWindowBytes) {
      const size_t index = started_ + more.size();
      more.push_back(calls_[index]);
      more.back().tag = index;
      busy_ += more.back().op != HOLDFAST_WAIT ? 1 : 0;
      busy_bytes_ += bytes_to_copy(more.back());
    }
    if (more.empty()) return;
    queue_.submit(work, more, deadline);
    started_ += more.size();
  }

  void collect(size_t wanted, Duration timeout = 100ms) {
    queue_.wait_for(wanted, timeout);
    std::array<holdfast_result, 64> finished;
    while (const size_t count = queue_.take(finished)) {
      for (const holdfast_result& result : std::span(finished).first(count)) {
        const holdfast_call& call = calls_[result.tag];
        results_[result.tag] = tagged(result, call.tag);
        busy_ -= call.op != HOLDFAST_WAIT ? 1 : 0;
        busy_bytes_ -= bytes_to_copy(call);
      }
    }
  }

  Queue queue_;
  std::span<const holdfast_call> calls_;
  std::span<holdfast_result> results_;
  size_t started_ = 0;
  size_t busy_ = 0;  // Calls in flight, waits aside.
  size_t busy_bytes_ = 0;
};

}  // namespace

holdfast_result run_one(const std::shared_ptr<Session>& session, const holdfast_call& call) {
  if (const char* fault = fault_in(call)) {
    return tagged(result_of(HOLDFAST_INVALID_ARGUMENT, fault), call.tag);
  }
  if (call.op == HOLDFAST_WAIT) {
    holdfast_result result;
    run_batch(session, {&call, 1}, {&result, 1});
    return result;
  }
  const ReserveAccess access(Need::kVital);
  const Session::Work work(*session);
  return translate(Shape(call), session->endpoint().run(translate(call)));
}

void run_batch(const std::shared_ptr<Session>& session, std::span<const holdfast_call> calls,
               std::span<holdfast_result> results) noexcept {
  // A write that has started must get its own result, and the window bounds what that takes.
  const ReserveAccess access(Need::kVital);
  std::ranges::fill(results, holdfast_result{});
  holdfast_result rest = result_of(
      HOLDFAST_UNAVAILABLE,
      "the batch ran out of its 2 s before this call started; repeat it, and use smaller batches");
  try {
    Batch(session, calls, results).run();
  } catch (...) {
    rest = result_of_exception();
  }
  for (size_t index = 0; index < calls.size(); ++index) {
    if (results[index].message == nullptr) results[index] = reported(Shape(calls[index]), rest);
  }
}

}  // namespace holdfast::core
