#include "api/queue.h"

#include <algorithm>
#include <deque>
#include <iterator>
#include <optional>

#include "api/failure.h"
#include "api/translate.h"
#include "flow/deadlines.h"

namespace holdfast::core {
namespace {

// Copying more would block the caller for too long.
constexpr size_t kMaxSubmittedBytes = size_t{1} << 30;

size_t total_bytes(std::span<const holdfast_call> calls) {
  size_t bytes = 0;
  for (const holdfast_call& call : calls) bytes += bytes_to_copy(call);
  return bytes;
}

}  // namespace

struct Queue::Finished {
  Shape shape;
  Outcome outcome;
  const char* fault = nullptr;  // If set, the call was invalid and never started.
};

struct Queue::Mailbox {
  void post(Finished&& call) {
    const std::scoped_lock lock(mutex);
    finished.push_back(std::move(call));
    count = finished.size();
  }

  std::mutex mutex;
  std::deque<Finished> finished;
  std::atomic<size_t> count = 0;
};

// The calls of one submit. It must not own the session, as it may die on the rank's own thread.
struct Queue::Group {
  void finish(size_t index, Outcome&& outcome) {
    mailbox->post({shapes[index], std::move(outcome)});
    if (shapes[index].op != HOLDFAST_WAIT && --busy == 0) work.reset();
  }

  std::shared_ptr<Mailbox> mailbox;
  std::vector<Shape> shapes;
  size_t busy = 0;  // Waits do not count, as they could hold up close for ever.
  std::optional<Session::Work> work;
};

Queue::Queue(std::shared_ptr<Session> session)
    : session_(std::move(session)), mailbox_(std::make_shared<Mailbox>()) {}

void Queue::submit(const Session::Work& work, std::span<const holdfast_call> calls,
                   Duration deadline) {
  const auto began = Clock::now();
  session_->check_not_forked();
  check_batch_size(calls.size());
  if (total_bytes(calls) > kMaxSubmittedBytes) {
    throw Failure(HOLDFAST_INVALID_ARGUMENT,
                  "the values add up to more than 1 GiB; start them in several parts");
  }
  if (uncollected_ + calls.size() > HOLDFAST_MAX_IN_FLIGHT) {
    throw Failure(HOLDFAST_INVALID_ARGUMENT,
                  "more than 131072 calls would be in flight; collect some, or start fewer");
  }
  const auto group = std::make_shared<Group>();
  group->work.emplace(work);
  group->mailbox = mailbox_;
  group->shapes.reserve(calls.size());
  std::vector<Call> valid;
  std::vector<Finished> refused;
  valid.reserve(calls.size());
  for (const holdfast_call& call : calls) {
    if (const char* fault = fault_in(call)) {
      refused.push_back({Shape(call), {}, fault});
      continue;
    }
    // On a starved processor, copying the values can by itself take all the time there is.
    if (bytes_to_copy(call) >= kLargeValueBytes && Clock::now() > began + kLongestSubmit) {
      refused.push_back({Shape(call), {Status::kUnavailable}});
      continue;
    }
    group->shapes.emplace_back(call);
    valid.push_back(translate(call));
    if (call.op == HOLDFAST_WAIT) continue;
    valid.back().timeout = deadline;
    ++group->busy;
  }
  if (group->busy == 0) group->work.reset();

  uncollected_ += calls.size();
  for (Finished& call : refused) mailbox_->post(std::move(call));
  session_->endpoint().start(
      valid, [group](size_t index, Outcome&& outcome) { group->finish(index, std::move(outcome)); },
      -time_until(began));
}

bool Queue::wait_for(size_t count, Duration timeout) {
  const auto ready = [&] { return mailbox_->count >= std::min<size_t>(count, uncollected_); };
  return ready() || session_->endpoint().drive(ready, timeout);
}

size_t Queue::take(std::span<holdfast_result> results) {
  std::vector<Finished> taken;
  {
    const std::scoped_lock lock(mailbox_->mutex);
    auto& finished = mailbox_->finished;
    const auto end = finished.begin() + std::min(std::ssize(results), std::ssize(finished));
    taken.assign(std::make_move_iterator(finished.begin()), std::make_move_iterator(end));
    finished.erase(finished.begin(), end);
    mailbox_->count = finished.size();
    uncollected_ -= taken.size();
  }
  // Outside the lock, as copying a value to the caller's buffer must not hold up the rank.
  std::ranges::transform(taken, results.begin(), [](Finished& call) {
    if (call.fault == nullptr) return translate(call.shape, std::move(call.outcome));
    return tagged(result_of(HOLDFAST_INVALID_ARGUMENT, call.fault), call.shape.tag);
  });
  return taken.size();
}

}  // namespace holdfast::core
