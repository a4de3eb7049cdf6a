#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>
#include <span>

#include "protocol/flow/deadlines.h"
#include "wire/call.h"

namespace holdfast::core {

// What a call takes in the library's tables, beside its key and its value.
inline constexpr size_t kCallMemoryBytes = 512;

// The memory that a call is charged while it is under way. A wait is charged nothing, as it may
// last for ever, and so nobody could wait for its room.
constexpr size_t charge_for(bool is_wait, size_t key_bytes, size_t value_bytes) {
  return is_wait ? 0 : kCallMemoryBytes + key_bytes + value_bytes;
}

// A caller's calls, each of which is copied only once it can start.
struct CallSource {
  enum class Pace : uint8_t {
    kAtOnce,        // They are copied already, so waiting would save no memory.
    kAsRoomAllows,  // The caller has other work to do.
    kAsNeeded,      // The caller waits anyway, so only enough are copied to keep the job busy.
  };

  size_t count = 0;
  absl::FunctionRef<size_t(size_t index)> charge;
  absl::FunctionRef<Call(size_t index)> copy;  // By rising index. It must not call the endpoint.
  Pace pace = Pace::kAtOnce;
  Duration spent{};                   // What the caller has taken so far to get them ready.
  const void* owner = nullptr;        // For cancelling the waits among them.
  Duration patience = kCallDeadline;  // For room, from now.
  Duration retry_for{};               // That of the calls.
  // Asked now and then, outside the lock, while calls with retry_for wait for room. May be empty.
  std::function<bool()> gives_up;
  // Set for a call that closes or leaves, which goes ahead however short memory is.
  enum class Ending : uint8_t { kNo, kInGoodOrder, kAfterError } ending = Ending::kNo;
  // Called under the lock for a block, before `copy`. `find` gives the value that a failed put of a
  // key has left with the machine. Returns whether that has the block's size, in which case `copy`
  // compares the two, and copies nothing if they are equal.
  using FindEarlier = absl::FunctionRef<Value(std::string_view key)>;
  std::optional<absl::FunctionRef<bool(size_t index, FindEarlier find)>> recall;
};

// Calls `use` with a source that moves from `calls`.
inline void with_source_of(std::span<Call> calls, absl::FunctionRef<void(const CallSource&)> use) {
  // A charge is asked for again after its call has been moved from.
  absl::InlinedVector<size_t, 1> charges;
  for (const Call& call : calls)
    charges.push_back(charge_for(call.op == Op::kWait, call.key.size(), call.value.size()));
  const auto charge = [&](size_t index) { return charges[index]; };
  const auto copy = [&](size_t index) { return std::move(calls[index]); };
  CallSource source{calls.size(), charge, copy};
  if (!calls.empty() && (calls[0].op == Op::kClose || calls[0].op == Op::kLeave)) {
    const bool has_failed = calls[0].op == Op::kLeave && calls[0].argument == kAfterError;
    source.ending = has_failed ? CallSource::Ending::kAfterError : CallSource::Ending::kInGoodOrder;
  }
  use(source);
}

}  // namespace holdfast::core
