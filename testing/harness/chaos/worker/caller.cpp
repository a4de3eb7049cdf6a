#include "testing/harness/chaos/worker/caller.h"

#include <fmt/format.h>

#include <thread>

#include "testing/harness/load/resources.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;
using core::Op;

constexpr size_t kMostInFlight = 4096;
constexpr Duration kRetryPause = 10ms;
constexpr Duration kNotableStall = 1500ms;
constexpr Duration kNotableTry = 1900ms;
constexpr Duration kSettlePatience = 30s;

Call to_public(const core::Call& call) {
  switch (call.op) {
    case Op::kPut:
      return Call::put(call.key, call.value.bytes());
    case Op::kPutIf:
      return Call::put_if(call.key, call.value.bytes(), call.argument);
    case Op::kErase:
      return Call::erase(call.key);
    case Op::kEraseIf:
      return Call::erase_if(call.key, call.argument);
    case Op::kAdd:
      return Call::add(call.key, static_cast<int64_t>(call.argument));
    case Op::kWait:
      return Call::wait(call.key, call.argument, call.timeout);
    default:
      return Call::get(call.key);
  }
}

}  // namespace

Caller::Caller(Store& store, const Plan& plan, core::Member self, const std::string& stem)
    : plan_(plan),
      self_(self),
      queue_(store.queue().value()),
      history_(stem + std::string(kHistoryExtension)),
      acknowledged_(stem + std::string(kAcknowledgedExtension)),
      stages_(stem + std::string(kStagesExtension)) {}

void Caller::begin_stage(std::string stage) {
  stage_ = {std::move(stage), self_.rank, wall_time().time_since_epoch()};
}

void Caller::end_stage() {
  stage_.end = wall_time().time_since_epoch();
  stages_.append(stage_);
}

void Caller::expect(std::vector<Incident> incidents) {
  incidents_ = std::move(incidents);
  incident_index_ = IncidentIndex(incidents_, Limits{}.grace);
}

void Caller::start(Operation operation) {
  if (pending_.size() >= kMostInFlight) {
    const std::scoped_lock lock(sample_mutex_);
    ++findings().shed_calls;
    return;
  }
  pending_.emplace(++last_tag_, Pending{std::move(operation), core::kNever});
  waiting_.emplace(Time{}, last_tag_);
}

void Caller::work_until(Time deadline) {
  do {
    step(deadline);
  } while (wall_time() < deadline);
}

void Caller::work_down_to(size_t in_flight) {
  while (pending_.size() > in_flight) step(wall_time() + 1s);
}

Response Caller::run(core::Call call, Time retry_until, Time overdue_at) {
  std::optional<Response> answer;
  start({.call = std::move(call),
         .retry_until = retry_until,
         .overdue_at = overdue_at,
         .done = [&](const core::Call&, const Response& response) { answer = response; }});
  while (!answer) step(wall_time() + 1s);
  return *answer;
}

void Caller::step(Time deadline) {
  std::vector<Call> calls;
  for (const Time now = wall_time(); !waiting_.empty() && waiting_.begin()->first <= now;) {
    const uint64_t tag = waiting_.extract(waiting_.begin()).mapped();
    calls.push_back(prepare(pending_.at(tag)).tagged(tag));
  }
  if (!calls.empty()) queue_.submit(calls).check();

  if (!waiting_.empty()) deadline = std::min(deadline, waiting_.begin()->first);
  const Time before = wall_time();
  const Duration patience = std::max(deadline - before, Duration{});
  if (pending_.size() == waiting_.size()) {
    (pending_.empty() ? stage_.effort.paced : stage_.effort.failed) += patience;
    return std::this_thread::sleep_for(patience);
  }
  const Result collected = queue_.collect(results_, patience);
  if (collected.status() != Status::kTimeout) collected.check();
  const Time now = wall_time();
  awaited_ += now - before;
  for (const Result& result : results_) receive(result, now);
  results_.clear();
}

Call Caller::prepare(Pending& pending) {
  const core::Call& call = pending.operation.call;
  pending.request = pending.ticket ? Request{self_, Op::kSettle, false, *pending.ticket}
                                   : Request::of(self_, call, {});
  pending.request.audit = pending.operation.audit;
  pending.unstarved_begin = unstarved_time();
  pending.request.begin = wall_time();
  pending.first_begin = std::min(pending.first_begin, pending.request.begin);
  if (plan_.records(call.key)) pending.record = history_.begin(call.key, pending.request);
  return pending.ticket ? Call::settle(*pending.ticket) : to_public(call);
}

void Caller::receive(const Result& result, Time now) {
  Pending& pending = pending_.at(result.tag());
  // The workers' calls are valid and the job is open, so any later status is a fault of the store.
  if (result.status() > Status::kFull && result.status() != Status::kLost) result.check();
  const Response response = Response::of(result, now);
  if (pending.record != 0) history_.end(pending.record, response);
  verify(pending, result, response);
  if (pending.operation.due != Time{}) measure(pending, response);

  const bool is_unknown = response.status == core::Status::kUnknown;
  const bool failed = is_error(response.status) || response.status == core::Status::kCancelled;
  (failed ? stage_.effort.failed : stage_.effort.answered) += std::exchange(awaited_, {});
  if (!failed) stage_.effort.bytes += pending.operation.call.value.size() + result.value().size();
  if (is_unknown && !pending.ticket) pending.ticket = response.ticket;
  if (!is_error(response.status)) pending.ticket.reset();
  const Time give_up = pending.ticket ? std::max(pending.operation.retry_until,
                                                 pending.first_begin + kSettlePatience)
                                      : pending.operation.retry_until;
  if (failed && now >= pending.operation.overdue_at) report_overdue(pending, response);
  if (failed && now < give_up) {
    waiting_.emplace(now + kRetryPause, result.tag());
    return;
  }
  const core::Call& call = pending.operation.call;
  if (call.op == Op::kPut && pending.operation.due == Time{} && call.value.large()) {
    note({.long_puts = {long_call(pending, response, pending.first_begin)}});
  }
  const Operation operation = std::move(pending_.extract(result.tag()).mapped().operation);
  if (operation.done) operation.done(operation.call, response);
}

// Checks what the history's checker cannot: a value's bytes, and keys that are not recorded.
void Caller::verify(const Pending& pending, const Result& result, const Response& response) {
  const auto report = [&](Flaw flaw, std::string_view what) {
    findings().add({flaw, pending.operation.call.key,
                    fmt::format("{} {}", describe({{}, pending.request, response}), what)});
  };
  const std::string& key = pending.operation.call.key;
  if (key.starts_with(kControlPrefix)) return;
  const bool is_valid =
      result.value().size() <= sizeof(int64_t) || is_valid_value(result.value(), key);
  const std::scoped_lock lock(sample_mutex_);
  if (!is_valid) report(Flaw::kWrong, "returned bytes that nobody wrote there");
  if (result.status() == Status::kLost && !plan_.beyond_promises) {
    report(Flaw::kLost, "said that every copy is gone");
  }
  if (pending.record != 0) return;
  if (response.status == core::Status::kNotFound && !key.starts_with(kBurstPrefix)) {
    report(pending.operation.audit ? Flaw::kLost : Flaw::kStale,
           "missed a key that is never erased");
  }
  if (pending.operation.due != Time{} && result.ok() && core::is_write(pending.request.op)) {
    acknowledged_.end(acknowledged_.begin(key, pending.request), response);
    ++findings().unrecorded_writes;
  }
}

void Caller::measure(const Pending& pending, const Response& response) {
  const core::Call& call = pending.operation.call;
  const std::scoped_lock lock(sample_mutex_);
  Tick& tick = sample_.tick;
  if (!is_error(response.status)) ++tick.calls;
  if (response.status == core::Status::kOk) tick.written_bytes += call.value.size();
  // Calls must end in time on a rank that is slow or cut off, too.
  if (call.op != Op::kWait &&
      !incident_index_.may_have_stopped(self_.rank, pending.request.begin, response.end)) {
    const Duration took = response.end - pending.request.begin;
    tick.slowest = std::max(tick.slowest, took);
    if (took > kNotableTry) {
      findings().merge({.late_calls = {long_call(pending, response, pending.request.begin)}});
    }
    if (took > tick.slowest_unstarved) {
      tick.slowest_unstarved =
          std::max(tick.slowest_unstarved, unstarved_time() - pending.unstarved_begin);
    }
  }
  if (!incident_index_.is_healthy(self_.rank, pending.first_begin, response.end)) return;
  const bool is_small = !pending.operation.moves_block;
  if (is_error(response.status) || response.status == core::Status::kFull) {
    ++tick.errors;
    if (is_small) ++tick.small_errors;
  }
  if (call.op == Op::kWait) return;
  tick.stall = std::max(tick.stall, response.end - pending.first_begin);
  if (is_small) {
    const Duration stall = response.end - pending.first_begin;
    // A sampled history seldom holds the call that fails a run.
    if (plan_.sample > 1 && stall > kNotableStall && tick.small_stall <= kNotableStall) {
      fmt::print(stderr, "holdfast: {} stalled for {}: {}\n", call.key, to_text(stall),
                 describe({{}, pending.request, response}));
    }
    tick.small_stall = std::max(tick.small_stall, stall);
    tick.latencies.add(response.end - pending.operation.due);
  } else {
    // A block's call is never dropped for being late, so the time before its first try counts.
    tick.stall = std::max(tick.stall, response.end - pending.operation.due);
  }
}

// The report comes only at the end, so whoever pays for the machines is told at once.
void Caller::report_overdue(const Pending& pending, const Response& response) {
  if (std::exchange(has_been_overdue_, true)) return;
  const std::string& key = pending.operation.call.key;
  const std::string what =
      fmt::format("still failed after {}: {}", to_text(response.end - pending.first_begin),
                  describe({{}, pending.request, response}));
  fmt::print(stderr, "holdfast: the run has failed, but goes on. {} {}\n", key, what);
  note({.violations = {{Flaw::kUnusable, key, what}}});
}

LongCall Caller::long_call(const Pending& pending, const Response& response, Time begin) const {
  return {.rank = self_.rank,
          .op = pending.request.op,
          .key = pending.operation.call.key,
          .status = response.status,
          .end = response.end.time_since_epoch(),
          .took = response.end - begin};
}

void Caller::note(const Findings& findings) {
  const std::scoped_lock lock(sample_mutex_);
  sample_.findings.merge(findings);
}

bool Caller::has_been_healthy(Time since) const {
  return incident_index_.is_healthy(self_.rank, since, wall_time());
}

void Caller::take_measurements(Sample& sample) {
  const std::scoped_lock lock(sample_mutex_);
  sample.tick.merge(std::exchange(sample_.tick, {}));
  sample.findings.merge(std::exchange(sample_.findings, {}));
}

}  // namespace holdfast::harness
