#include "protocol/replication/decide.h"

#include <endian.h>

#include <array>
#include <bit>

#include "base/log_keys.h"
#include "wire/guarded_put.h"

namespace holdfast::core {
namespace {

Value write_counter(int64_t count) {
  const auto bytes = std::bit_cast<std::array<char, kCounterBytes>>(htole64(count));
  return Value::copy_of({bytes.data(), bytes.size()});
}

int64_t counter_before_append(const Request& request, const KeyState& current) {
  return current.version != 0 ? current.count : log_tag_in(request.argument);
}

bool meets_condition(const Request& request, const KeyState& current) {
  if (GuardedPutIf::is_asked(request.op, request.argument)) {
    const auto put = decode_value<GuardedPutIf>(request.value);
    return put && put->guard == current.guard && put->version == current.version;
  }
  if (request.op == Op::kPutGuarded) return request.argument == current.guard;
  const bool conditional = request.op == Op::kPutIf || request.op == Op::kEraseIf;
  return !conditional || request.argument == current.version;
}

// For a put that meets its condition.
Value value_to_put(const Request& request) {
  if (!GuardedPutIf::is_asked(request.op, request.argument)) return request.value;
  return Value::copy_of(decode_value<GuardedPutIf>(request.value).value().value);
}

}  // namespace

Value length_after(const Entry& entry) { return write_counter(entry.result.number + 1); }

void decide(const Request& request, const KeyState& current, Version version, Entry& entry) {
  const auto store = [&](Value value, WriteResult result) {
    entry.effect = request.is_block() ? Effect::kStoreStaged : Effect::kStore;
    entry.value = std::move(value);
    entry.result = result;
  };
  if (!meets_condition(request, current)) {
    entry.result = {Status::kConflict, current.version};
    return;
  }
  const bool is_counter = current.version == 0 || current.size == kCounterBytes;
  switch (request.op) {
    case Op::kPut:
    case Op::kPutIf:
    case Op::kPutGuarded:
      store(value_to_put(request), {Status::kOk, version});
      break;
    case Op::kRestore:
      if (request.argument == 0 && !request.value.large()) {
        store(request.value, {Status::kOk});
        entry.effect = Effect::kStoreAll;
      } else if (request.argument > current.version) {
        store(request.value, {Status::kOk, request.argument});
      } else {
        entry.result = {Status::kOk, current.version};
      }
      break;
    case Op::kErase:
    case Op::kEraseIf:
      if (current.version == 0) {
        entry.result = {Status::kNotFound};
      } else {
        entry.effect = Effect::kErase;
        entry.result = {Status::kOk, version, is_length_key(request.key) ? current.count : 0};
      }
      break;
    case Op::kAppend:
      if (!is_counter || current.count < 0 || records_in(current.count) == kMostLogRecords ||
          request.value.size() >= kLargeValueBytes || !request.key.ends_with(kLengthSuffix)) {
        entry.result = {Status::kInvalid, current.version};
      } else {
        store(request.value, {Status::kOk, version, counter_before_append(request, current)});
        entry.effect = Effect::kStoreRecord;
      }
      break;
    case Op::kAdd:
      if (int64_t sum = 0;
          !is_counter ||
          __builtin_add_overflow(current.count, static_cast<int64_t>(request.argument), &sum)) {
        entry.result = {Status::kInvalid, current.version};
      } else {
        store(write_counter(sum), {Status::kOk, version, sum});
      }
      break;
    default:  // A settle that finds no result takes the write's place for good.
      entry.result = {Status::kCancelled};
  }
}

}  // namespace holdfast::core
