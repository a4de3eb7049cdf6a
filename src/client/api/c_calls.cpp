// The C API: blocking calls.
#include <algorithm>
#include <vector>

#include "client/api/batch.h"
#include "client/api/boundary.h"
#include "client/api/translate.h"

using namespace holdfast::core;

namespace {

holdfast_result run(holdfast_store* store, const holdfast_call& call) {
  return holdfast_run(store, &call);
}

holdfast_result run_wait(holdfast_store* store, holdfast_call wait, uint64_t newer_than,
                         double timeout) {
  wait.version = newer_than;
  wait.timeout = timeout;
  return run(store, wait);
}

// `calls()` returns `count` calls, and may throw.
template <class Calls>
holdfast_status run_all(holdfast_store* store, size_t count, holdfast_result* results,
                        const Calls& calls, holdfast_conversion conversion = {}) {
  if (results == nullptr) return count == 0 ? HOLDFAST_OK : HOLDFAST_INVALID_ARGUMENT;
  const std::span all(results, count);
  const holdfast_result whole = guarded([&] {
    check_batch_size(count);
    run_batch(session_of(store), scope_of(store), calls(), conversion, all);
    std::ranges::for_each(all, told_safely);
  });
  if (whole.status != HOLDFAST_OK) std::ranges::fill(all, whole);
  const auto failed = std::ranges::find_if(all, [](const holdfast_result& result) {
    return result.status != HOLDFAST_OK && result.status != HOLDFAST_NOT_FOUND;
  });
  return failed == all.end() ? HOLDFAST_OK : failed->status;
}

std::vector<holdfast_call> calls_on(holdfast_op op, const holdfast_bytes* keys, size_t count) {
  std::vector<holdfast_call> calls;
  calls.reserve(count);
  for (const holdfast_bytes& key : required(keys, count, "the array of keys")) {
    calls.push_back({.op = op, .key = key.data, .key_size = key.size});
  }
  return calls;
}

}  // namespace

holdfast_result holdfast_run(holdfast_store* store, const holdfast_call* call) {
  return guarded(
      [&] { return run_one(session_of(store), scope_of(store), required(call, "the call")); });
}

holdfast_result holdfast_get(holdfast_store* store, const char* key, size_t key_size) {
  return run(store, {HOLDFAST_GET, key, key_size});
}

holdfast_result holdfast_get_into(holdfast_store* store, const char* key, size_t key_size,
                                  void* buffer, size_t capacity) {
  return run(store, {HOLDFAST_GET_INTO, key, key_size, nullptr, 0, buffer, capacity});
}

holdfast_result holdfast_get_range(holdfast_store* store, const char* key, size_t key_size,
                                   int64_t offset, size_t size) {
  return run(store, {.op = HOLDFAST_GET_RANGE,
                     .key = key,
                     .key_size = key_size,
                     .capacity = size,
                     .amount = offset});
}

holdfast_result holdfast_get_range_into(holdfast_store* store, const char* key, size_t key_size,
                                        int64_t offset, void* buffer, size_t capacity) {
  return run(store,
             {HOLDFAST_GET_RANGE_INTO, key, key_size, nullptr, 0, buffer, capacity, 0, offset});
}

holdfast_result holdfast_put(holdfast_store* store, const char* key, size_t key_size,
                             const void* value, size_t value_size) {
  return run(store, {HOLDFAST_PUT, key, key_size, value, value_size});
}

holdfast_result holdfast_put_if(holdfast_store* store, const char* key, size_t key_size,
                                const void* value, size_t value_size, uint64_t version) {
  return run(store, {.op = HOLDFAST_PUT_IF,
                     .key = key,
                     .key_size = key_size,
                     .value = value,
                     .value_size = value_size,
                     .version = version});
}

holdfast_result holdfast_erase(holdfast_store* store, const char* key, size_t key_size) {
  return run(store, {HOLDFAST_ERASE, key, key_size});
}

holdfast_result holdfast_erase_if(holdfast_store* store, const char* key, size_t key_size,
                                  uint64_t version) {
  return run(store,
             {.op = HOLDFAST_ERASE_IF, .key = key, .key_size = key_size, .version = version});
}

holdfast_result holdfast_add(holdfast_store* store, const char* key, size_t key_size,
                             int64_t amount) {
  return run(store, {.op = HOLDFAST_ADD, .key = key, .key_size = key_size, .amount = amount});
}

holdfast_result holdfast_wait(holdfast_store* store, const char* key, size_t key_size,
                              uint64_t newer_than, double timeout) {
  return run_wait(store, {HOLDFAST_WAIT, key, key_size}, newer_than, timeout);
}

holdfast_result holdfast_wait_version(holdfast_store* store, const char* key, size_t key_size,
                                      uint64_t newer_than, double timeout) {
  return run_wait(store, {HOLDFAST_WAIT_VERSION, key, key_size}, newer_than, timeout);
}

holdfast_result holdfast_settle(holdfast_store* store, uint64_t ticket) {
  return run(store, {.op = HOLDFAST_SETTLE, .ticket = ticket});
}

holdfast_status holdfast_batch(holdfast_store* store, const holdfast_call* calls, size_t count,
                               holdfast_result* results) {
  return holdfast_batch_converted(store, calls, count, {}, results);
}

holdfast_status holdfast_batch_converted(holdfast_store* store, const holdfast_call* calls,
                                         size_t count, holdfast_conversion conversion,
                                         holdfast_result* results) {
  return run_all(
      store, count, results, [&] { return required(calls, count, "the array of calls"); },
      conversion);
}

holdfast_status holdfast_get_many(holdfast_store* store, const holdfast_bytes* keys, size_t count,
                                  holdfast_result* results) {
  return run_all(store, count, results, [&] { return calls_on(HOLDFAST_GET, keys, count); });
}

holdfast_status holdfast_put_many(holdfast_store* store, const holdfast_bytes* keys,
                                  const holdfast_bytes* values, size_t count,
                                  holdfast_result* results) {
  return run_all(store, count, results, [&] {
    const auto each = required(values, count, "the array of values");
    std::vector<holdfast_call> calls = calls_on(HOLDFAST_PUT, keys, count);
    for (size_t index = 0; index < count; ++index) {
      calls[index].value = each[index].data;
      calls[index].value_size = each[index].size;
    }
    return calls;
  });
}
