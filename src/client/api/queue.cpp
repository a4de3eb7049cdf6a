#include "client/api/queue.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <list>
#include <optional>
#include <set>
#include <thread>

#include "base/memory_reserve.h"
#include "client/api/failure.h"
#include "client/api/translate.h"

namespace holdfast::core {
namespace {

constexpr Duration kFarOff = std::chrono::hours(24 * 365);  // Added to a clock, it still fits.
// A submit gets this long even if an uncollected success is due.
constexpr Duration kLeastWaitForRoom = std::chrono::milliseconds(100);

// More blocks than this are never copied in one turn of the loop.
constexpr size_t kMostRecalled = 8;

using Times = std::multiset<Clock::time_point>;

Clock::time_point first_of(const Times& times) {
  return times.empty() ? Clock::time_point::max() : *times.begin();
}

constexpr const char* kNotStarted =
    "time ran out before this call started, as too many others were under way; repeat it, or set "
    "retry_for";

constexpr const char* kOnlyGets =
    "a snapshot can only be read and scanned; for other calls, restore it into a job";
constexpr const char* kUnreadable =
    "a file of the snapshot is damaged or cannot be read; get the key alone to see which";

// The time that a binding spent converting these calls, which counts against their deadline. It is
// capped, so that one slow conversion leaves its call time to run.
Duration time_spent_in(holdfast_conversion conversion) {
  return checked_timeout(std::min(conversion.seconds, HOLDFAST_LONGEST_CONVERSION));
}

// Any other call is due within the promised bound.
bool waits_past_bound(const holdfast_call& call) {
  return is_wait(call.op) && call.timeout > std::chrono::duration<double>(kPromisedBound).count();
}

// From a wait's start to the moment at which its result is as urgent as that of a new call.
Duration respite_of(const holdfast_call& wait) {
  const Duration timeout = std::min<Duration>(checked_timeout(wait.timeout), kFarOff);
  if (waits_past_bound(wait)) return timeout;
  return std::clamp(timeout, kCallDeadline, kLongestShortWait) - kCallDeadline;
}

const char* fault_for(const holdfast_call& call, const Scope& scope, const CallOptions& options) {
  return options.is_snapshot && !is_get(call.op) ? kOnlyGets : fault_in(call, scope);
}

// The values of failed puts that the next copies of a batch may use again.
class Recalled {
 public:
  bool add(size_t turn, const holdfast_call& call, const Scope& scope,
           CallSource::FindEarlier find) {
    if (values_.size() == kMostRecalled) return false;
    try {
      Value earlier = find(scope.full_name({call.key, call.key_size}));
      if (earlier.size() != call.value_size) return false;
      values_.emplace_back(turn, std::move(earlier));
      return true;
    } catch (const std::bad_alloc&) {
      return false;
    }
  }

  Value take(size_t turn) {
    Value earlier;
    while (!values_.empty() && values_.front().first <= turn) {
      earlier = std::move(values_.front().second);
      values_.erase(values_.begin());
    }
    return earlier;
  }

 private:
  absl::InlinedVector<std::pair<size_t, Value>, kMostRecalled> values_;
};

}  // namespace

// One call. All that it needs is allocated by its submit, so it can end in a process without
// memory.
struct Queue::Member {
  holdfast_result result(bool knows_lost) {
    if (fault != nullptr) return tagged(result_of(fault_status, fault), shape.tag);
    holdfast_result result = translate(shape, std::move(outcome), knows_lost);
    if (!started && result.status == HOLDFAST_UNAVAILABLE) result.message = kNotStarted;
    return result;
  }
  [[nodiscard]] bool is_error() const {
    return outcome.status == Status::kUnavailable || outcome.status == Status::kUnknown;
  }
  [[nodiscard]] bool holds_submits_back() const {
    return is_error() && fault == nullptr && !is_wait(shape.op);
  }

  Shape shape{holdfast_call{}};
  Group* group = nullptr;
  uint32_t index = 0;  // In its submit.
  bool is_long_wait = false;
  bool started = false;
  const char* fault = nullptr;  // Why the call could not be made. A literal.
  holdfast_status fault_status = HOLDFAST_INVALID_ARGUMENT;
  Outcome outcome{Status::kUnavailable};
  std::optional<Times::iterator> timeout;  // Of a wait that has not finished, or has failed.
  Member* next = nullptr;                  // To be collected.
};

// The calls of one submit. It must not own the session, as it may die on the rank's thread.
struct Queue::Group {
  Clock::time_point began;
  std::vector<Member> members;
  std::vector<uint32_t> valid;  // Their indices.
  // Neither counts waits, as they could hold up close for ever.
  size_t busy = 0;
  std::atomic<size_t> running = 0;  // Started, and not finished.
  size_t unstarted = 0;             // Only its submit can start or end these.
  // The submit's thread, while it runs the user's code, which may call close or collect.
  std::optional<std::thread::id> away;
  std::optional<Session::Work> work;
  size_t uncollected = 0;
  size_t uncollected_plain = 0;  // Those that are no long waits.
  std::list<std::shared_ptr<Group>>::iterator place;
};

struct Queue::Mailbox {
  void post(Member& member) {
    if (is_dropped) return;
    (last != nullptr ? last->next : first) = &member;
    last = &member;
    if (member.holds_submits_back()) first_error = std::min(first_error, member.group->began);
    ++count;
  }

  void finish(Member& member, Outcome&& outcome) {
    const std::scoped_lock lock(mutex);
    Group& group = *member.group;
    if (!is_dropped) member.outcome = std::move(outcome);
    if (member.timeout) {
      if (!member.is_error()) timeouts.erase(*std::exchange(member.timeout, {}));
      --waits;
    } else {
      group.running -= member.started ? 1 : 0;
      if (--group.busy == 0) busy.erase(busy.find(group.began));
      if (group.busy == 0 || (group.away && group.running == 0)) group.work.reset();
    }
    post(member);
  }

  Member pop() {
    Member member = std::move(*first);
    Group& group = *member.group;
    first = member.next;
    if (first == nullptr) last = nullptr;
    --count;
    if (member.holds_submits_back()) {
      const Member* error = first;
      while (error != nullptr && !error->holds_submits_back()) error = error->next;
      first_error = error != nullptr ? error->group->began : Clock::time_point::max();
    }
    if (member.timeout) timeouts.erase(*member.timeout);
    if (!member.is_long_wait && --group.uncollected_plain == 0) {
      uncollected.erase(uncollected.find(group.began));
    }
    if (--group.uncollected == 0) groups.erase(group.place);
    return member;
  }

  // A submit waits for room only until the oldest call's deadline, so that the caller can collect
  // that call in time. A long wait's time counts from its timeout. A success counts only while it
  // can still be in time, and not for a caller that submits on and on before it collects.
  [[nodiscard]] Duration patience(Clock::time_point began) const {
    const auto left_of = [](Clock::time_point start) { return time_until(start) + kCallDeadline; };
    const Duration strict =
        left_of(std::min({began, first_of(busy), first_of(timeouts), first_error}));
    const Clock::time_point oldest = std::min(began, first_of(uncollected));
    const bool goes_by_turns = submits <= 2 || collected_at.load() > oldest;
    if (!goes_by_turns || left_of(oldest) < kCallDeadline - kPromisedBound) return strict;
    return std::min(strict, std::max(left_of(oldest), kLeastWaitForRoom));
  }

  std::mutex mutex;
  std::list<std::shared_ptr<Group>> groups;  // Those with uncollected calls.
  Times busy;                                // When the groups with unfinished calls began.
  Times uncollected;                         // Likewise. That counts short waits, and `busy` none.
  Times timeouts;
  Member* first = nullptr;  // Of those that have finished.
  Member* last = nullptr;
  Clock::time_point first_error = Clock::time_point::max();  // When that call of theirs began.
  std::atomic<Clock::time_point> collected_at = Clock::time_point::min();
  std::atomic<size_t> submits = 0;  // Since then.
  std::atomic<size_t> count = 0;
  std::atomic<size_t> waits = 0;  // That have not finished.
  std::atomic<size_t> away = 0;   // Groups.
  bool is_dropped = false;
};

Queue::Queue(std::shared_ptr<Session> session, Scope scope)
    : session_(std::move(session)),
      scope_(std::move(scope)),
      mailbox_(std::make_shared<Mailbox>()) {}

Queue::~Queue() {
  if (session_->forked()) return;
  {
    const std::scoped_lock lock(mailbox_->mutex);
    mailbox_->is_dropped = true;
    while (mailbox_->first != nullptr) mailbox_->pop();
    mailbox_->groups.clear();
  }
  if (mailbox_->waits > 0) session_->endpoint().cancel_waits(mailbox_.get());
}

void Queue::submit(std::span<const holdfast_call> calls, holdfast_conversion conversion,
                   CallSource::Pace pace) {
  const auto began = Clock::now() - time_spent_in(conversion);
  const auto group = std::make_shared<Group>();
  is_interrupted_ = false;
  group->work.emplace(*session_);
  session_->check_not_forked();
  check_batch_size(calls.size());
  if (uncollected_ + calls.size() > HOLDFAST_MAX_IN_FLIGHT) {
    throw Failure(HOLDFAST_INVALID_ARGUMENT,
                  "more than 131072 calls would be in flight; collect some, or start fewer");
  }
  if (calls.empty()) return;

  const ReserveAccess access(Need::kVital);
  const size_t converted = calls.size() - std::min(calls.size(), conversion.skipped);
  group->began = began;
  group->uncollected = calls.size();
  group->members.reserve(calls.size());
  group->valid.reserve(converted);
  Times timeouts;
  for (uint32_t index = 0; index < calls.size(); ++index) {
    const holdfast_call& call = calls[index];
    Member& member = group->members.emplace_back(
        Member{Shape(call), group.get(), index, waits_past_bound(call)});
    group->uncollected_plain += member.is_long_wait ? 0 : 1;
    if (index < converted) member.fault = fault_for(call, scope_, session_->call_options());
    if (index >= converted || member.fault != nullptr) continue;
    group->valid.push_back(index);
    if (is_wait(call.op)) {
      member.timeout = timeouts.insert(began + respite_of(call));
    } else {
      ++group->busy;
    }
  }
  group->unstarted = group->valid.size();
  std::list place{group};
  group->place = place.begin();
  Times busy = group->busy > 0 ? Times{began} : Times{};
  Times uncollected = group->uncollected_plain > 0 ? Times{began} : Times{};
  if (group->busy == 0) group->work.reset();
  const Duration retry_for = session_->retry_for();
  std::function<bool()> asks_user;
  if (is_patient(retry_for)) asks_user = [this, own = group.get()] { return gives_up(*own); };
  std::function<void(size_t, Outcome &&)> done = [group, mailbox = mailbox_](size_t turn,
                                                                             Outcome&& outcome) {
    mailbox->finish(group->members[group->valid[turn]], std::move(outcome));
  };

  // From here on every call must get its result.
  const bool is_alone = (uncollected_ += calls.size()) == 1;
  Duration patience = time_until(began) + retry_for;
  {
    const std::scoped_lock lock(mailbox_->mutex);
    mailbox_->groups.splice(mailbox_->groups.end(), place);
    mailbox_->busy.merge(busy);
    mailbox_->uncollected.merge(uncollected);
    mailbox_->waits += timeouts.size();
    mailbox_->timeouts.merge(timeouts);
    ++mailbox_->submits;
    if (!is_patient(retry_for)) patience = mailbox_->patience(began);
    for (Member& member : group->members) {
      if (member.index >= converted || member.fault != nullptr) mailbox_->post(member);
    }
  }

  if (session_->call_options().is_snapshot) return read_snapshot(*group, calls);
  const auto charge = [&](size_t turn) { return charge_of(calls[group->valid[turn]], scope_); };
  Recalled recalled;
  const auto recall = [&](size_t turn, CallSource::FindEarlier find) {
    return recalled.add(turn, calls[group->valid[turn]], scope_, find);
  };
  const auto copy = [&](size_t turn) {
    Call call = translate(calls[group->valid[turn]], scope_, recalled.take(turn));
    call.retry_for = retry_for;
    call.is_alone = is_alone;
    group->members[group->valid[turn]].started = true;
    --group->unstarted;
    group->running += call.op != Op::kWait ? 1 : 0;
    return call;
  };
  CallSource source{group->valid.size(), charge,         copy,     pace,
                    -time_until(began),  mailbox_.get(), patience, retry_for,
                    std::move(asks_user)};
  source.recall.emplace(recall);
  session_->endpoint().start(source, std::move(done));
}

// Each get is made alone, so that a damaged file fails only those that need it.
void Queue::read_snapshot(Group& group, std::span<const holdfast_call> calls) {
  for (const uint32_t index : group.valid) {
    Member& member = group.members[index];
    Outcome outcome{Status::kUnavailable};
    try {
      outcome = session_->endpoint().run(translate(calls[index], scope_));
    } catch (const std::exception&) {
      member.fault = kUnreadable;
      member.fault_status = HOLDFAST_FAILED;
    }
    mailbox_->finish(member, std::move(outcome));
  }
}

// The user's code may close the store. That waits for the calls that have started, and not for the
// rest, which only this thread could start.
bool Queue::gives_up(Group& group) {
  std::unique_lock lock(mailbox_->mutex);
  group.away = std::this_thread::get_id();
  ++mailbox_->away;
  if (group.running == 0) group.work.reset();
  lock.unlock();
  const bool is_asked_to = is_interrupted();
  lock.lock();
  group.away.reset();
  --mailbox_->away;
  try {
    if (!group.work && group.busy > 0) group.work.emplace(*session_);
  } catch (const std::exception&) {
    return true;
  }
  return is_asked_to;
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

size_t Queue::held_up_here() const {
  if (mailbox_->away == 0) return 0;
  const std::scoped_lock lock(mailbox_->mutex);
  size_t count = 0;
  for (const auto& group : mailbox_->groups) {
    if (group->away == std::this_thread::get_id()) count += group->unstarted;
  }
  return count;
}

bool Queue::wait_for(size_t count, Duration timeout) {
  const size_t held_up = held_up_here();
  const auto ready = [&] { return mailbox_->count >= std::min(count, uncollected_ - held_up); };
  return ready() || session_->endpoint().drive(ready, timeout);
}

// Results are made outside the lock, as copying a value to a buffer must not hold up the rank.
size_t Queue::take_each(size_t most, absl::FunctionRef<void(size_t, holdfast_result)> place) {
  constexpr size_t kAtOnce = 64;
  size_t count = 0;
  while (count < most && mailbox_->count > 0) {
    absl::InlinedVector<Member, kAtOnce> taken;
    {
      const std::scoped_lock lock(mailbox_->mutex);
      while (mailbox_->first != nullptr && taken.size() < std::min(kAtOnce, most - count)) {
        taken.push_back(mailbox_->pop());
      }
      uncollected_ -= taken.size();
    }
    for (Member& call : taken) place(call.index, call.result(session_->call_options().knows_lost));
    count += taken.size();
  }
  return count;
}

size_t Queue::take(std::span<holdfast_result> results) {
  mailbox_->collected_at = Clock::now();
  mailbox_->submits = 0;
  size_t next = 0;
  return take_each(results.size(),
                   [&](size_t /*index*/, holdfast_result result) { results[next++] = result; });
}

size_t Queue::take_in_place(std::span<holdfast_result> results) {
  return take_each(SIZE_MAX,
                   [&](size_t index, holdfast_result result) { results[index] = result; });
}

}  // namespace holdfast::core
