#include "client/api/translate.h"

#include <algorithm>
#include <array>
#include <new>
#include <thread>

#include "client/api/failure.h"
#include "client/recipes/array_head.h"
#include "client/recipes/hidden_keys.h"
#include "node/runtime/bulk_yield.h"
#include "node/runtime/call_source.h"
#include "wire/codec.h"
#include "wire/excerpt.h"
#include "wire/uncut_values.h"

namespace holdfast::core {
namespace {

static_assert(HOLDFAST_MAX_KEY_SIZE == kMaxKeyBytes && HOLDFAST_MAX_VALUE_SIZE == kMaxValueBytes);
static_assert(ArrayHead::kMostHeadBytes <= kMostUncutBytes);

constexpr const char* kBadTimeout = "a timeout must be 0 or more seconds";

constexpr std::array kOps{Op::kGet, Op::kGet,  Op::kPut,    Op::kPutIf, Op::kErase, Op::kEraseIf,
                          Op::kAdd, Op::kWait, Op::kSettle, Op::kGet,   Op::kGet,   Op::kWait};

constexpr std::array kStatuses{HOLDFAST_OK,        HOLDFAST_NOT_FOUND,   HOLDFAST_TIMEOUT,
                               HOLDFAST_CONFLICT,  HOLDFAST_UNAVAILABLE, HOLDFAST_UNKNOWN,
                               HOLDFAST_CANCELLED, HOLDFAST_FULL,        HOLDFAST_INVALID_ARGUMENT,
                               HOLDFAST_CLOSED};
static_assert(kStatuses.size() == static_cast<size_t>(Status::kLast) + 1);

bool stores_value(holdfast_op op) { return op == HOLDFAST_PUT || op == HOLDFAST_PUT_IF; }
bool fills_buffer(holdfast_op op) {
  return op == HOLDFAST_GET_INTO || op == HOLDFAST_GET_RANGE_INTO;
}

// Nothing if the call wants the whole value, or is no read.
std::optional<Excerpt> excerpt_of(const Shape& shape) {
  if (shape.op == HOLDFAST_WAIT_VERSION) return Excerpt{};
  if (!reads_range(shape.op)) return std::nullopt;
  // Only the tail shows whether the value is an array, whose elements end before its head.
  Excerpt excerpt = Excerpt::of_range(shape.offset, shape.capacity);
  excerpt.tail_bytes = ArrayHead::kMostHeadBytes;
  if (excerpt.is_from_end) {
    excerpt.start -= excerpt.tail_bytes;
    excerpt.run_bytes += excerpt.tail_bytes;
  }
  return shape.capacity > 0 ? excerpt : Excerpt{};
}

// Leaves of an answer that is cut to `excerpt` the range that the call has asked for.
void narrow_to_range(const Shape& shape, const Excerpt& excerpt, Outcome& answer) {
  const int64_t stored = answer.number;
  const std::optional<ArrayHead> head = ArrayHead::in_answer(answer, excerpt.tail_bytes);
  if (head && head->upload == 0) answer.number = static_cast<int64_t>(head->shape.bytes());
  const Excerpt range = Excerpt::of_range(shape.offset, shape.capacity);
  const int64_t begin =
      std::clamp<int64_t>(range.start + (range.is_from_end ? answer.number : 0), 0, answer.number);
  const int64_t size = std::min(range.run_bytes, answer.number - begin);
  answer.value = Value::or_refused(
      size, [&] { return answer.value.slice(excerpt.bytes_before(begin, stored), size); });
  if (answer.value.is_refused()) answer = {Status::kUnavailable};
}

const char* fault_in_key(const holdfast_call& call, const Scope& scope) {
  if (call.key_size == 0) return "the key is empty; a key has 1 to 1024 bytes";
  if (call.key_size > kMaxKeyBytes) return "the key is too long; a key has 1 to 1024 bytes";
  if (call.key_size + scope.prefix().size() > kMaxKeyBytes) {
    return "the key is too long; with the handle's prefix, a key has at most 1024 bytes";
  }
  if (call.key == nullptr) return "the key is a null pointer";
  if (is_write(kOps[call.op]) && is_hidden({call.key, call.key_size})) {
    return "the key contains \"\\0holdfast1/\", which marks the library's own keys; change it";
  }
  return nullptr;
}

void copy_value(const Shape& shape, const Value& value, holdfast_result& result) {
  result.size = value.size();
  if (value.size() > shape.capacity) {
    result.status = HOLDFAST_INVALID_ARGUMENT;
    result.message = "the value is larger than the buffer; pass a buffer of the value's size";
    return;
  }
  // GCC 12's std::ranges::copy would be a loop, which at -O2 moves one byte at a time.
  value.bytes().copy(static_cast<char*>(shape.buffer), value.size());
}

void share_value(Value&& value, holdfast_result& result) {
  value.note_lent();
  const auto* owner = new (std::nothrow) Value(std::move(value));
  if (owner == nullptr) {
    result = tagged(result_of(HOLDFAST_FAILED), result.tag);
    return;
  }
  result.owner = const_cast<Value*>(owner);
  result.size = owner->size();
  result.value = result.size > 0 ? owner->bytes().data() : "";
}

}  // namespace

Duration checked_timeout(double seconds) {
  if (const auto timeout = duration_of(seconds)) return *timeout;
  throw Failure(HOLDFAST_INVALID_ARGUMENT, kBadTimeout);
}

void check_batch_size(size_t calls) {
  if (calls > HOLDFAST_MAX_BATCH) {
    throw Failure(HOLDFAST_INVALID_ARGUMENT, "a batch has at most 131072 calls; split it");
  }
}

const char* fault_in(const holdfast_call& call, const Scope& scope) {
  if (static_cast<size_t>(call.op) >= kOps.size()) return "the call's op is not a holdfast_op";
  if (scope.is_read_only() && is_write(kOps[call.op])) return Scope::kReadOnly;
  if (call.op == HOLDFAST_SETTLE) {
    return call.ticket != 0 ? nullptr
                            : "there is no ticket to settle; repeat an ensemble call that ended "
                              "unknown, and after any other read the key";
  }
  if (const char* fault = fault_in_key(call, scope)) return fault;
  if (stores_value(call.op) && call.value_size > kMaxValueBytes) {
    return "the value is larger than 64 MiB (67108864 bytes); split it over several keys";
  }
  if (stores_value(call.op) && call.value == nullptr && call.value_size > 0) {
    return "the value is a null pointer, or has the wrong size" HOLDFAST_OR_UNCLEAR_IN_FORTRAN;
  }
  if (stores_value(call.op) &&
      ArrayHead::names_chunks({static_cast<const char*>(call.value), call.value_size})) {
    return "the value is only the head of an array above 8 MiB, without its elements; copy an "
           "array with get_array and put_array";
  }
  if (fills_buffer(call.op) && call.buffer == nullptr && call.capacity > 0) {
    return "the buffer is a null pointer, or has the wrong size" HOLDFAST_OR_UNCLEAR_IN_FORTRAN;
  }
  if (reads_range(call.op) && call.amount < -HOLDFAST_MAX_VALUE_SIZE) {
    return "a range needs an integer offset from -67108864 up, and an integer size from 0 up";
  }
  if (is_wait(call.op) && !duration_of(call.timeout)) return kBadTimeout;
  return nullptr;
}

size_t charge_of(const holdfast_call& call, const Scope& scope) {
  return charge_for(is_wait(call.op),
                    call.op != HOLDFAST_SETTLE ? scope.prefix().size() + call.key_size : 0,
                    stores_value(call.op) ? call.value_size : 0);
}

Call translate(const holdfast_call& call, const Scope& scope, const Value& earlier) {
  if (call.op == HOLDFAST_SETTLE) return {.op = Op::kSettle, .argument = call.ticket};
  Call own{.op = kOps[call.op], .key = scope.full_name({call.key, call.key_size})};
  own.thread = static_cast<uint32_t>(std::hash<std::thread::id>{}(std::this_thread::get_id()));
  if (const auto excerpt = excerpt_of(Shape(call))) own.value = encode_value(*excerpt);
  if (stores_value(call.op)) {
    const std::string_view bytes(static_cast<const char*>(call.value), call.value_size);
    own.value = Value::or_refused(bytes.size(), [&] {
      return earlier.bytes() == bytes ? earlier : Value::copy_of(bytes, "", yield_between_slices);
    });
  }
  if (is_wait(call.op)) own.timeout = checked_timeout(call.timeout);
  if (call.op == HOLDFAST_ADD) own.argument = static_cast<uint64_t>(call.amount);
  if (own.op == Op::kPutIf || own.op == Op::kEraseIf || own.op == Op::kWait) {
    own.argument = call.version;
  }
  return own;
}

holdfast_status translate(Status status) { return kStatuses[static_cast<size_t>(status)]; }

holdfast_result reported(const Shape& shape, holdfast_result result) {
  const bool undecided = result.status == HOLDFAST_UNAVAILABLE || result.status == HOLDFAST_UNKNOWN;
  if (shape.op == HOLDFAST_SETTLE && undecided) {
    result = result_of(HOLDFAST_UNKNOWN);
    result.ticket = shape.ticket;
  }
  return tagged(result, shape.tag);
}

holdfast_result lost_result(bool knows_lost) {
  return result_of(knows_lost ? HOLDFAST_LOST : HOLDFAST_UNAVAILABLE,
                   result_of(HOLDFAST_LOST).message);
}

holdfast_result translate(const Shape& shape, Outcome&& outcome, bool knows_lost) {
  if (outcome.is_lost) return tagged(lost_result(knows_lost), shape.tag);
  if (reads_range(shape.op) && shape.capacity > 0 && !is_excerpt(outcome) &&
      ArrayHead::names_chunks(outcome.value.bytes())) {
    return tagged(result_of(HOLDFAST_INVALID_ARGUMENT,
                            "the key holds an array above 8 MiB, which has no byte ranges; read a "
                            "slice with get_array"),
                  shape.tag);
  }
  if (const auto excerpt = excerpt_of(shape)) {
    excerpt->apply_to(outcome);
    if (outcome.value.size() > 0) narrow_to_range(shape, *excerpt, outcome);
  }
  holdfast_result result = result_of(translate(outcome.status));
  result.version = outcome.version;
  if (outcome.status != Status::kUnavailable && outcome.status != Status::kUnknown) {
    result.number = outcome.number;
  }
  if (outcome.status == Status::kUnknown) result.ticket = outcome.ticket;
  result = reported(shape, result);
  if (is_refused_below_floor(outcome) && result.status != HOLDFAST_UNKNOWN) {
    result.number = 0;
    result.message =
        "the write did not happen: ranks have gone or moved, and the job has too few nodes or "
        "domains for safe writes; start them again on others, or accept fewer copies with "
        "`holdfast recover --dead NODE...`";
  }
  if (outcome.status == Status::kFull && outcome.number >= kFirstLimit) {
    result.number = 0;
    result.message = message_of_limit(outcome.value.bytes());
  }
  if (outcome.status == Status::kFull && outcome.number == kOutOfVersions) {
    result.number = 0;
    result.message =
        "this key's range has used up its versions, after 800 billion writes; save a snapshot, "
        "and restore it in a new job";
  }
  if (outcome.status == Status::kInvalid) {
    result.message =
        shape.op == HOLDFAST_SETTLE
            ? "this write's outcome can no longer be known (the ticket is too old, not this "
              "store's, or from before a reset of its key), or it was an invalid add; read the key"
            : "add needs a value of 8 bytes and a sum that fits 64 bits; nothing changed";
  }
  if (outcome.status != Status::kOk) return result;
  if (fills_buffer(shape.op)) {
    copy_value(shape, outcome.value, result);
  } else if (is_get(shape.op) || shape.op == HOLDFAST_WAIT) {
    share_value(std::move(outcome.value), result);
  }
  return result;
}

void release(holdfast_result& result) {
  delete static_cast<Value*>(result.owner);
  result.owner = nullptr;
  result.value = nullptr;
}

}  // namespace holdfast::core
