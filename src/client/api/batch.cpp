#include "client/api/batch.h"

#include <algorithm>

#include "base/memory_reserve.h"
#include "client/api/failure.h"
#include "client/api/queue.h"
#include "client/api/translate.h"
#include "node/runtime/caller_state.h"

namespace holdfast::core {
namespace {

// Tells a member's pulse of the first few waits that are under way or have timed out, and of those
// before them that have ended well.
void note_waits(MemberPulse& pulse, const Scope& scope, std::span<const holdfast_call> calls,
                std::span<const holdfast_result> results) {
  for (size_t index = 0, unanswered = 0; index < calls.size() && unanswered < kMostAwaitedKeys;
       ++index) {
    const holdfast_call& call = calls[index];
    const holdfast_result& result = results[index];
    if (!is_wait(call.op) || fault_in(call, scope) != nullptr) continue;
    const std::string key = scope.full_name({call.key, call.key_size});
    if (result.message == nullptr || result.status == HOLDFAST_TIMEOUT) {
      pulse.note_waiting(key);
      ++unanswered;
    } else if (result.status == HOLDFAST_OK) {
      pulse.note_arrival(key, result.version);
    }
  }
}

// Takes results after each slice, so that values are copied to the caller's buffers and freed
// early.
void collect(Queue& queue, std::span<holdfast_result> results,
             absl::FunctionRef<void()> after_slice) {
  const auto finished = [&](Duration slice) {
    queue.wait_for(queue.uncollected(), slice);
    queue.take_in_place(results);
    after_slice();
    if (queue.uncollected() > 0) queue.session().note_waiting();
    return queue.uncollected() == 0;
  };
  // A write's outcome must be reported, so an interruption only ends the retrying.
  const bool retries = is_patient(queue.session().retry_for());
  while (!queue.only_waits_run()) {
    if (finished(Session::kSlice) || !retries || !queue.is_interrupted()) continue;
    queue.stop_retrying();
    while (!finished(Session::kSlice)) continue;
    for (holdfast_result& result : results) {
      if (result.status != HOLDFAST_UNAVAILABLE && result.status != HOLDFAST_CANCELLED) continue;
      result = tagged(result_of(HOLDFAST_INTERRUPTED), result.tag);
    }
  }
  queue.take_in_place(results);
  queue.session().block_cancellably(checked_timeout(HOLDFAST_FOREVER), [&](Duration slice) {
    if (queue.uncollected() > 0 && queue.session().closing()) throw Failure(HOLDFAST_CLOSED);
    return finished(slice);
  });
}

}  // namespace

holdfast_result run_one(const std::shared_ptr<Session>& session, const Scope& scope,
                        const holdfast_call& call) {
  if (const char* fault = fault_in(call, scope)) {
    return tagged(result_of(HOLDFAST_INVALID_ARGUMENT, fault), call.tag);
  }
  // A thread whose waits all end quickly would never reach the end of a slice.
  if (is_wait(call.op)) CallerState::allow_cancellation();
  // A thread has only one such call under way, so a small one need not wait for room.
  const CallOptions& options = session->call_options();
  if (is_wait(call.op) || charge_of(call, scope) >= kLargeValueBytes ||
      is_patient(session->retry_for())) {
    holdfast_result result;
    run_batch(session, scope, {&call, 1}, {}, {&result, 1});
    return result;
  }
  const ReserveAccess access(Need::kVital);
  const Session::Work work(*session);
  Call own = translate(call, scope);
  own.is_alone = true;
  return translate(Shape(call), session->endpoint().run(std::move(own)), options.knows_lost);
}

void run_batch(const std::shared_ptr<Session>& session, const Scope& scope,
               std::span<const holdfast_call> calls, holdfast_conversion conversion,
               std::span<holdfast_result> results) {
  // A write that has started must get its own result.
  const ReserveAccess access(Need::kVital);
  std::ranges::fill(results, holdfast_result{});
  try {
    Queue queue(session, scope);
    queue.submit(calls, conversion, CallSource::Pace::kAsNeeded);
    collect(queue, results, [&] {
      if (MemberPulse* pulse = session->pulse()) note_waits(*pulse, scope, calls, results);
    });
  } catch (const std::exception&) {
    const holdfast_result rest = result_of_exception();
    for (size_t index = 0; index < calls.size(); ++index) {
      if (results[index].message == nullptr) results[index] = reported(Shape(calls[index]), rest);
    }
  }
}

}  // namespace holdfast::core
