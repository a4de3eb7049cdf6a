// Which of a caller's calls start, and when. Every language's calls pass through here.
#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <ranges>

#include "node/runtime/loop.h"
#include "protocol/flow/timing.h"

namespace holdfast::core {
namespace {

// A long batch lets the rank serve the job, and other callers in, after each so many calls or
// bytes.
constexpr size_t kCallsPerTurn = 512;
constexpr size_t kBytesPerTurn = size_t{1} << 20;
// So many calls, or the bytes of the largest value, keep a job busy.
constexpr size_t kEnoughCalls = 8 * kCallsPerTurn;
constexpr Duration kGivingUpInterval = 100ms;

// Small values are copied again when they are sent, perhaps all of them in one step.
bool lacks_memory_for(const Call& call, uint64_t small_bytes, SpareMemory spare) {
  constexpr uint64_t kFromReserve = reserve::kBytes / 8;
  if (!is_write(call.op) || call.value.size() == 0) return false;
  return call.value.is_refused() || spare.critical ||
         small_bytes - std::min(small_bytes, kFromReserve) > spare.bytes;
}

void hand_to(Machine& machine, CallId id, Call&& call, Duration waited) {
  if (lacks_memory_for(call, machine.calls.charged(PendingCalls::kSmall), machine.memory.spare())) {
    machine.calls.complete(id, {Status::kFull});
  } else if (auto known =
                 call.op == Op::kSettle ? machine.calls.settle_given_up(call) : std::nullopt) {
    machine.calls.complete(id, std::move(*known));
  } else {
    machine.submit(id, std::move(call), waited);
  }
}

// `began` is set back by time that has yet to pass, and that must not shorten a wait. One that is
// due within the bound stays so.
void extend_if_wait(Call& call, Duration set_back) {
  if (call.op != Op::kWait) return;
  const Duration longest = call.timeout > kPromisedBound ? std::chrono::years(100) : kPromisedBound;
  call.timeout = std::min(call.timeout, longest - set_back) + set_back;
}

using Copies = absl::InlinedVector<Call, 1>;

// Fewer, if the system refuses the memory.
Copies copy(const CallSource& source, size_t first, size_t end) {
  const ReserveAccess access(Need::kVital);
  Copies calls;
  try {
    calls.reserve(end - first);
    for (size_t index = first; index < end; ++index) calls.push_back(source.copy(index));
  } catch (const std::bad_alloc&) {
    // The rest end unavailable.
  }
  return calls;
}

void refund(PendingCalls& calls, PendingCalls::Group& group, const CallSource& source, size_t first,
            size_t end) {
  for (size_t index = first; index < end; ++index) calls.refund(group, source.charge(index));
}

bool needs_no_room(CallSource::Pace pace, size_t charge) {
  return pace == CallSource::Pace::kAtOnce || charge == 0;
}

bool is_slow_to_copy(CallSource::Pace pace, size_t first_bytes, size_t all_bytes) {
  return pace != CallSource::Pace::kAtOnce &&
         (first_bytes >= kLargeValueBytes || all_bytes >= kBytesPerTurn);
}

// Whether the rank would turn a large call away, so that its value need not be copied.
bool would_be_turned_away(const Machine& machine, const CallSource& source, size_t charge,
                          Duration waited) {
  return source.pace != CallSource::Pace::kAtOnce && charge >= kLargeValueBytes &&
         !is_patient(source.retry_for) && waited > machine.intake().longest_wait;
}

// When to end a call that the machine cannot. Only a queue hears of that without needing memory.
Time overdue_at(const CallSource& source, const Call& call, Time began) {
  if (source.pace == CallSource::Pace::kAtOnce) return kNever;
  return after(began, std::max(own_timeout(call), kCallDeadline + kWriteGrace));
}

bool is_of_block(size_t charge) {
  return charge > charge_for(/*is_wait=*/false, kMaxKeyBytes, kMostLoggedBytes);
}

bool has_enough(CallSource::Pace pace, const PendingCalls::Group& group) {
  return pace == CallSource::Pace::kAsNeeded &&
         (group.charged_calls >= kEnoughCalls || group.charged_bytes >= kMaxValueBytes);
}

}  // namespace

// Converting results takes a binding about as long as converting the calls did, so that time counts
// twice. Whether a call still has time to start is for the rank to say: this only stops copying
// calls whose time is up.
void Loop::submit(std::optional<Visit>& visit, const CallSource& source, const GroupPtr& group) {
  const Time began = visit->began() - 2 * source.spent;
  const Time patient_until = visit->began() + source.patience;
  const Time latest = began + std::max(kCallDeadline, source.retry_for);
  size_t next = 0;
  for (bool all_went = true; all_went && next < source.count;) {
    const size_t charge = source.charge(next);
    const bool repeats = is_repeat(source, next) && may_start(source) &&
                         machine_.calls.charged(PendingCalls::kLarge) < 2 * machine_.room();
    const Admission admission =
        repeats ? Admission::kStarts
                : admit(visit, source, *group, next, {began, patient_until, latest});
    if (admission == Admission::kEndsBatch) break;
    if (admission == Admission::kRefused) {
      group->done(next++, {.status = Status::kUnavailable});
      continue;
    }

    const auto [end, bytes] =
        charge_turn(source, *group, next, next == 0 && reactor_.now() >= patient_until);
    const size_t is_block = is_of_block(charge) && !repeats ? 1 : 0;
    callers_copying_blocks_ += is_block;
    // Meanwhile other threads drive the machine, and their calls end on time.
    if (next > 0 || is_slow_to_copy(source.pace, charge, bytes)) visit.reset();
    Copies calls = copy(source, next, end);
    if (!visit) visit.emplace(*this);
    callers_copying_blocks_ -= is_block;
    await({[&] { return !stalled_; }, std::min(latest, patient_until)});

    guarded([&] {
      poll_if_behind();
      for (Call& call : calls) {
        const CallId id = machine_.calls.add(call.op, group, next, source.charge(next),
                                             overdue_at(source, call, began));
        ++next;
        extend_if_wait(call, source.spent);
        hand_to(machine_, id, std::move(call), reactor_.now() - began);
      }
      settle();
    });
    if (next == source.count) return;
    all_went = next == end;
    reactor_.tick();
    refund(machine_.calls, *group, source, next, end);
  }
  const Status refusal = stopped_ ? Status::kClosed : Status::kUnavailable;
  for (; next < source.count; ++next) group->done(next, {.status = refusal});
}

Loop::Admission Loop::admit(std::optional<Visit>& visit, const CallSource& source,
                            const PendingCalls::Group& group, size_t next, const Times& times) {
  const size_t charge = source.charge(next);
  if (!await_line(source, next, times.began, times.patient_until)) return Admission::kRefused;
  if (!await_room(visit, source, group, charge, std::min(times.latest, times.patient_until)) ||
      ends_batch(source, next, times.latest)) {
    return Admission::kEndsBatch;
  }
  return would_be_turned_away(machine_, source, charge, reactor_.now() - times.began)
             ? Admission::kRefused
             : Admission::kStarts;
}

// Only a batch's first call goes to the rank late or with no room.
bool Loop::ends_batch(const CallSource& source, size_t next, Time latest) const {
  if (next == 0) return false;
  const size_t charge = source.charge(next);
  return reactor_.now() >= latest ||
         (!needs_no_room(source.pace, charge) && !has_room(source, charge, machine_.room(), false));
}

// An account takes one more call of any size for as long as it is not full, so the largest value
// gets through with any budget. A long queue makes small calls wait here, but does not turn them
// away: only the rank knows which of them are repeats, and go ahead.
bool Loop::has_room(const CallSource& source, size_t charge, uint64_t room,
                    bool is_last_chance) const {
  const PendingCalls::Account account = PendingCalls::account_of(charge);
  // Ending more small calls than this at once would hold up the rank.
  if (account == PendingCalls::kSmall) room = std::min(room, kMaxValueBytes);
  const Intake intake = machine_.intake();
  // With retry_for the caller would wait here for as long as an outage lasts.
  const bool takes_small = intake.takes_small || is_last_chance ||
                           (intake.is_unanswered && is_patient(source.retry_for));
  if (account == PendingCalls::kSmall && !takes_small) return false;
  return machine_.calls.charged(account) < room;
}

bool Loop::may_start(const CallSource& source) const {
  return source.ending == CallSource::Ending::kNo ? !is_starved() : !stalled_;
}

// While the node's line turns blocks away, one waiting block keeps it fed. To copy more would only
// take the processors from those that have their turns. A call with retry_for is copied only once,
// and the smaller calls of a batch must not wait.
bool Loop::await_line(const CallSource& source, size_t next, Time began, Time latest) {
  if (source.pace == CallSource::Pace::kAtOnce || is_patient(source.retry_for)) return true;
  const auto is_block = [&](size_t index) { return is_of_block(source.charge(index)); };
  const auto is_open = [&] {
    if (stopped_ || stalled_) return true;
    const Intake intake = machine_.intake();
    const bool has_ample_time = reactor_.now() + kAmpleTime <= began + kCallDeadline;
    return !intake.turns_blocks_away ||
           (has_ample_time && !intake.has_waiting_block && callers_copying_blocks_ == 0);
  };
  return !is_block(next) || is_open() ||
         !std::ranges::all_of(std::views::iota(next, source.count), is_block) ||
         await({is_open, std::min(began + kCallDeadline - kWayBack, latest)});
}

// The machine has such a block in memory already. Its upload goes on only while it is asked for, so
// the call must not wait behind others for room. Its bytes may yet differ, so that has a bound too.
bool Loop::is_repeat(const CallSource& source, size_t index) {
  if (!source.recall || stopped_ || stalled_ || source.charge(index) <= kMostLoggedBytes)
    return false;
  return (*source.recall)(index,
                          [&](std::string_view key) { return machine_.value_of_failed_put(key); });
}

// Callers get room in the order in which they came, or the one that drives would take it all.
bool Loop::await_room(std::optional<Visit>& visit, const CallSource& source,
                      const PendingCalls::Group& group, size_t charge, Time latest) {
  if (stopped_) return false;
  const bool needs_room = !needs_no_room(source.pace, charge);
  const auto is_wanted = [&] {
    return may_start(source) && !(needs_room && has_enough(source.pace, group));
  };
  Place place;
  if (!await_for(visit, source, is_wanted, latest, place)) return false;
  if (!needs_room) return true;

  std::vector<Place*>& line = lines_[PendingCalls::account_of(charge)];
  try {
    line.push_back(&place);
  } catch (const std::bad_alloc&) {
    return false;  // The calls must still get their results.
  }
  const absl::Cleanup leave_line = [&] {
    std::erase(line, &place);
    if (!line.empty()) wake_waiters();
  };
  const auto is_served = [&] {
    const auto first = std::ranges::find(line, false, &Place::is_away);
    return first != line.end() && *first == &place && may_start(source) &&
           has_room(source, charge, machine_.room(), reactor_.now() >= latest);
  };
  return await_for(visit, source, is_served, latest, place);
}

bool Loop::await_for(std::optional<Visit>& visit, const CallSource& source,
                     absl::FunctionRef<bool()> ready, Time deadline, Place& place) {
  if (!source.gives_up) return await({ready, deadline});
  while (!await({ready, std::min(deadline, reactor_.now() + kGivingUpInterval)})) {
    if (stopped_ || reactor_.now() >= deadline) return false;
    place.is_away = true;
    visit.reset();
    const bool gives_up = source.gives_up();
    visit.emplace(*this);
    place.is_away = false;
    if (gives_up) return false;
  }
  return !stopped_;
}

Loop::Turn Loop::charge_turn(const CallSource& source, PendingCalls::Group& group, size_t first,
                             bool is_last_chance) {
  const uint64_t room = first + 1 < source.count ? machine_.room() : 0;
  const size_t last = std::min(source.count, first + kCallsPerTurn);
  Turn turn{first};
  for (; turn.end < last && turn.bytes < kBytesPerTurn; ++turn.end) {
    const size_t charge = source.charge(turn.end);
    const bool goes =
        turn.end == first || needs_no_room(source.pace, charge) ||
        (!has_enough(source.pace, group) && has_room(source, charge, room, is_last_chance));
    if (!goes) break;
    if (turn.end != first) is_repeat(source, turn.end);
    machine_.calls.charge(group, charge);
    turn.bytes += charge;
  }
  return turn;
}

}  // namespace holdfast::core
