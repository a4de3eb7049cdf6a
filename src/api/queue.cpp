#include "api/queue.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <deque>
#include <iterator>
#include <optional>

#include "api/failure.h"
#include "api/translate.h"
#include "base/memory_reserve.h"

namespace holdfast::core {
namespace {

constexpr Duration kFarOff = std::chrono::hours(24 * 365);  // Added to a clock, it still fits.

constexpr const char* kNotStarted =
    "time ran out before this call started, as too many others were under way; repeat it, or set "
    "retry_for";

// The time that a binding spent converting these calls, which counts against their deadline. It is
// capped, so that one slow conversion leaves its call time to run.
Duration time_of(holdfast_conversion conversion) {
  return checked_timeout(std::min(conversion.seconds, HOLDFAST_LONGEST_CONVERSION));
}

}  // namespace

struct Queue::Finished {
  holdfast_result result(bool knows_lost) {
    if (fault != nullptr) return tagged(result_of(HOLDFAST_INVALID_ARGUMENT, fault), shape.tag);
    holdfast_result result = translate(shape, std::move(outcome), knows_lost);
    if (!started && result.status == HOLDFAST_UNAVAILABLE) result.message = kNotStarted;
    return result;
  }

  Shape shape;
  uint32_t index;  // In its submit.
  bool started = false;
  Outcome outcome{Status::kUnavailable};
  const char* fault = nullptr;  // Why the call is invalid.
  // If it ended unavailable or unknown: when the time that it was given began.
  std::optional<Clock::time_point> error_began;
};

struct Queue::Mailbox {
  void post(Finished&& call) {
    const std::scoped_lock lock(mutex);
    if (call.error_began) errors.insert(*call.error_began);
    finished.push_back(std::move(call));
    count = finished.size();
  }

  // Returns when the oldest busy group or uncollected error began.
  Clock::time_point add_busy(Clock::time_point began) {
    const std::scoped_lock lock(mutex);
    busy.insert(began);
    return errors.empty() ? *busy.begin() : std::min(*busy.begin(), *errors.begin());
  }
  void remove_busy(Clock::time_point began) {
    const std::scoped_lock lock(mutex);
    busy.erase(busy.find(began));
  }

  void add_wait(Clock::time_point timeout) {
    const std::scoped_lock lock(mutex);
    timeouts.insert(timeout);
  }
  void remove_wait(Clock::time_point timeout) {
    const std::scoped_lock lock(mutex);
    timeouts.erase(timeouts.find(timeout));
  }
  Clock::time_point first_timeout() {
    const std::scoped_lock lock(mutex);
    return timeouts.empty() ? Clock::time_point::max() : *timeouts.begin();
  }

  std::mutex mutex;
  absl::btree_multiset<Clock::time_point> busy;      // When those groups began.
  absl::btree_multiset<Clock::time_point> timeouts;  // Of the waits that have not finished.
  absl::btree_multiset<Clock::time_point> errors;    // The `error_began` of those in `finished`.
  std::deque<Finished> finished;
  std::atomic<size_t> count = 0;
  std::atomic<size_t> waits = 0;  // That have not finished.
};

// The valid calls of one submit. It must not own the session, as it may die on the rank's thread.
struct Queue::Group {
  struct Member {
    Shape shape;
    uint32_t index;
    bool started = false;
    Clock::time_point timeout;  // Of a wait.
  };

  void finish(const Member& member, Outcome&& outcome) {
    const bool is_wait = member.shape.op == HOLDFAST_WAIT;
    Finished call{member.shape, member.index, member.started, std::move(outcome)};
    if (call.outcome.status == Status::kUnavailable || call.outcome.status == Status::kUnknown) {
      call.error_began = is_wait ? member.timeout : began;
    }
    mailbox->post(std::move(call));
    if (is_wait) {
      mailbox->remove_wait(member.timeout);
      --mailbox->waits;
    } else if (--busy == 0) {
      mailbox->remove_busy(began);
      work.reset();
    }
  }

  std::shared_ptr<Mailbox> mailbox;
  Clock::time_point began;
  std::vector<Member> members;
  size_t busy = 0;  // Waits do not count, as they could hold up close for ever.
  std::optional<Session::Work> work;
};

Queue::Queue(std::shared_ptr<Session> session)
    : session_(std::move(session)), mailbox_(std::make_shared<Mailbox>()) {}

Queue::~Queue() {
  if (mailbox_->waits > 0 && !session_->forked()) session_->endpoint().cancel_waits(mailbox_.get());
}

void Queue::submit(std::span<const holdfast_call> calls, holdfast_conversion conversion,
                   CallSource::Pace pace) {
  const auto began = Clock::now() - time_of(conversion);
  const auto group = std::make_shared<Group>();
  is_interrupted_ = false;
  group->work.emplace(*session_);
  session_->check_not_forked();
  check_batch_size(calls.size());
  if (uncollected_ + calls.size() > HOLDFAST_MAX_IN_FLIGHT) {
    throw Failure(HOLDFAST_INVALID_ARGUMENT,
                  "more than 131072 calls would be in flight; collect some, or start fewer");
  }
  const size_t converted = calls.size() - std::min(calls.size(), conversion.skipped);
  group->mailbox = mailbox_;
  group->began = began;
  group->members.reserve(converted);

  // From here on every call must get its result.
  const ReserveAccess access(Need::kVital);
  const bool is_alone = (uncollected_ += calls.size()) == 1;
  const Duration retry_for = session_->call_options().retry_for;
  for (uint32_t index = 0; index < calls.size(); ++index) {
    const holdfast_call& call = calls[index];
    if (index >= converted) {
      mailbox_->post({Shape(call), index});
    } else if (const char* fault = fault_in(call)) {
      mailbox_->post({.shape = Shape(call), .index = index, .fault = fault});
    } else {
      group->members.push_back({Shape(call), index});
      if (call.op == HOLDFAST_WAIT) {
        const auto timeout = began + std::min<Duration>(checked_timeout(call.timeout), kFarOff);
        mailbox_->add_wait(group->members.back().timeout = timeout);
      } else {
        ++group->busy;
      }
    }
  }
  mailbox_->waits += group->members.size() - group->busy;
  // Wait for room only until the oldest call's deadline, so that the caller gets its result in
  // time. A wait's time counts from its timeout. An error counts until it is collected, or a rank
  // that is cut off would hold it back for one more deadline with each submit. A success does not,
  // so that a caller may submit for as long as it likes before it collects.
  auto oldest = group->busy > 0 ? mailbox_->add_busy(began) : began;
  if (mailbox_->waits > 0) oldest = std::min(oldest, mailbox_->first_timeout());
  if (group->busy == 0) group->work.reset();

  const auto charge = [&](size_t place) { return charge_of(calls[group->members[place].index]); };
  const auto copy = [&](size_t place) {
    group->members[place].started = true;
    Call call = translate(calls[group->members[place].index]);
    call.retry_for = retry_for;
    call.is_alone = is_alone;
    return call;
  };
  std::function<bool()> gives_up;
  if (is_patient(retry_for)) gives_up = [this] { return is_interrupted(); };
  session_->endpoint().start(
      {group->members.size(), charge, copy, pace, -time_until(began), mailbox_.get(),
       time_until(oldest) + std::max(kCallDeadline, retry_for), retry_for, std::move(gives_up)},
      [group](size_t place, Outcome&& outcome) {
        group->finish(group->members[place], std::move(outcome));
      });
}

bool Queue::is_interrupted() {
  if (!is_interrupted_ && session_->is_interrupted()) is_interrupted_ = true;
  return is_interrupted_;
}

void Queue::stop_retrying() { session_->endpoint().stop_retrying(mailbox_.get()); }

bool Queue::only_waits_run() const {
  const std::scoped_lock lock(mailbox_->mutex);
  return mailbox_->busy.empty();
}

bool Queue::wait_for(size_t count, Duration timeout) {
  const auto ready = [&] { return mailbox_->count >= std::min<size_t>(count, uncollected_); };
  return ready() || session_->endpoint().drive(ready, timeout);
}

// Results are made outside the lock, as copying a value to a buffer must not hold up the rank.
std::vector<Queue::Finished> Queue::take_finished(size_t most) {
  const std::scoped_lock lock(mailbox_->mutex);
  auto& finished = mailbox_->finished;
  const auto end = finished.begin() + static_cast<ptrdiff_t>(std::min(most, finished.size()));
  std::vector taken(std::make_move_iterator(finished.begin()), std::make_move_iterator(end));
  finished.erase(finished.begin(), end);
  for (const Finished& call : taken) {
    if (call.error_began) mailbox_->errors.erase(mailbox_->errors.find(*call.error_began));
  }
  mailbox_->count = finished.size();
  uncollected_ -= taken.size();
  return taken;
}

size_t Queue::take(std::span<holdfast_result> results) {
  std::vector<Finished> taken = take_finished(results.size());
  const bool knows_lost = session_->call_options().knows_lost;
  std::ranges::transform(taken, results.begin(),
                         [&](Finished& call) { return call.result(knows_lost); });
  return taken.size();
}

size_t Queue::take_in_place(std::span<holdfast_result> results) {
  constexpr size_t kAtOnce = 64;
  size_t count = 0;
  while (mailbox_->count > 0) {
    for (Finished& call : take_finished(kAtOnce)) {
      results[call.index] = call.result(session_->call_options().knows_lost);
      ++count;
    }
  }
  return count;
}

}  // namespace holdfast::core
