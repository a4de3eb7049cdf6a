// The C API: the barrier and the ledger.
#include "client/api/boundary.h"
#include "client/api/c_records.h"
#include "client/api/translate.h"
#include "client/recipes/barrier.h"
#include "client/recipes/ledger.h"
#include "holdfast/binding.h"
#include "holdfast/ensemble.h"

using namespace holdfast::core;

struct holdfast_ledger {
  std::shared_ptr<Session> session;
  Ledger ledger;
};

namespace {

// A claim's ID is odd. The caller's has this bit cleared while a finish that may have won is still
// to be repeated, and is 0 once one has answered. Threads may share the claim.
constexpr uint64_t kUnmarked = 1;

uint64_t id_of(const holdfast_claim* claim) {
  return __atomic_load_n(&required(claim, "the claim").id, __ATOMIC_RELAXED);
}

std::string_view bytes_at(const void* data, size_t size, const char* what) {
  return {required(static_cast<const char*>(data), size, what).data(), size};
}

holdfast_result as_got(std::optional<Value> value, const char* if_absent) {
  if (!value) return result_of(HOLDFAST_NOT_FOUND, if_absent);
  return translate(Shape(holdfast_call{.op = HOLDFAST_GET}), {.value = std::move(*value)});
}

holdfast_ledger* new_ledger(holdfast_store* store, const char* name, size_t name_size,
                            int64_t count, double lease, bool grows) {
  const std::optional<Duration> length = duration_of(lease);
  if (!length || lease == 0) throw std::invalid_argument("a lease must be above 0 seconds");
  return new holdfast_ledger{
      session_of(store),
      {client_of(store), name_in(store, name, name_size), count, *length, grows}};
}

}  // namespace

holdfast_result holdfast_barrier(holdfast_store* store, const char* name, size_t name_size,
                                 double timeout, int* ranks, size_t capacity) {
  return guarded([&] {
    if (timeout > 0) CallerState::allow_cancellation();
    const std::span<int> room = required(ranks, capacity, "the array of ranks");
    Client& client = client_of(store);
    const auto arrived =
        barrier(client, name_in(store, name, name_size), client.now() + checked_timeout(timeout));
    return arrived ? listed(*arrived, store->session->numbering(), room)
                   : result_of(HOLDFAST_TIMEOUT);
  });
}

holdfast_result holdfast_ledger_open(holdfast_store* store, const char* name, size_t name_size,
                                     int64_t count, double lease, holdfast_ledger** ledger) {
  return create(ledger, [&] { return new_ledger(store, name, name_size, count, lease, false); });
}

holdfast_result holdfast_ledger_open_growing(holdfast_store* store, const char* name,
                                             size_t name_size, int64_t count, double lease,
                                             holdfast_ledger** ledger) {
  return create(ledger, [&] { return new_ledger(store, name, name_size, count, lease, true); });
}

holdfast_result holdfast_ledger_add(holdfast_ledger* ledger, const void* payload, size_t size) {
  return guarded([&] {
    return numbered(usable(ledger).ledger.growth().add(bytes_at(payload, size, "the payload")));
  });
}

holdfast_result holdfast_ledger_give_back_added(holdfast_ledger* ledger, const void* payload,
                                                size_t size, int64_t index) {
  return guarded([&] {
    usable(ledger).ledger.growth().give_back(bytes_at(payload, size, "the payload"), index);
  });
}

holdfast_result holdfast_ledger_seal(holdfast_ledger* ledger) {
  return guarded([&] { usable(ledger).ledger.growth().seal(); });
}

holdfast_result holdfast_ledger_payload(holdfast_ledger* ledger, int64_t index) {
  return guarded(
      [&] { return as_got(usable(ledger).ledger.payload(index), "there is no such task"); });
}

holdfast_result holdfast_ledger_set_max_crashes(holdfast_ledger* ledger, int64_t count) {
  return guarded([&] { usable(ledger).ledger.set_max_crashes(count); });
}

holdfast_result holdfast_ledger_claim(holdfast_ledger* ledger, holdfast_claim* claim) {
  return guarded([&] {
    required(claim, "the place for the claim") = {};
    CallerState::allow_cancellation();
    const std::optional<TaskClaim> won = usable(ledger).ledger.claim();
    if (!won) return result_of(HOLDFAST_NOT_FOUND, "no task is left");
    *claim = {won->task, won->id};
    return result_of(HOLDFAST_OK);
  });
}

holdfast_result holdfast_ledger_give_back(holdfast_ledger* ledger, const holdfast_claim* claim) {
  return guarded([&] {
    const uint64_t id = id_of(claim);
    usable(ledger).ledger.give_back({claim->index, id});
  });
}

holdfast_result holdfast_ledger_renew(holdfast_ledger* ledger, const holdfast_claim* claim) {
  return guarded([&] {
    const uint64_t id = id_of(claim);
    return numbered(id != 0 && usable(ledger).ledger.renew({claim->index, id | kUnmarked}) ? 1 : 0);
  });
}

holdfast_result holdfast_ledger_finish(holdfast_ledger* ledger, holdfast_claim* claim,
                                       const void* result, size_t result_size) {
  return holdfast_ledger_finish_with(ledger, claim, result, result_size, nullptr, 0);
}

// After an error the claim stays valid, so that the caller can finish it again.
holdfast_result holdfast_ledger_finish_with(holdfast_ledger* ledger, holdfast_claim* claim,
                                            const void* result, size_t result_size,
                                            const holdfast_payload* more, size_t count) {
  return guarded([&] {
    const uint64_t id = id_of(claim);
    const std::string_view bytes = bytes_at(result, result_size, "the result");
    std::vector<std::string_view> payloads;
    for (const holdfast_payload& each : required(more, count, "the list of payloads")) {
      payloads.push_back(bytes_at(each.data, each.size, "a payload"));
    }
    if (id == 0) return numbered(0);
    bool is_untold = (id & kUnmarked) == 0;
    try {
      const bool has_won =
          usable(ledger).ledger.finish({claim->index, id | kUnmarked}, bytes, &is_untold, payloads);
      __atomic_store_n(&claim->id, 0, __ATOMIC_RELAXED);
      ledger->session->note_progress();
      return numbered(has_won ? 1 : 0);
    } catch (const std::exception&) {
      if (is_untold) __atomic_fetch_and(&claim->id, ~kUnmarked, __ATOMIC_RELAXED);
      throw;
    }
  });
}

holdfast_result holdfast_ledger_result(holdfast_ledger* ledger, int64_t index) {
  return guarded([&] {
    return as_got(usable(ledger).ledger.pages().result(index), "the task is not finished");
  });
}

holdfast_result holdfast_ledger_results(holdfast_ledger* ledger, int64_t from, int64_t stop,
                                        holdfast_records* records) {
  return guarded([&] {
    required(records, "the place for the records") = {.next = from};
    RecordBatch batch = usable(ledger).ledger.pages().results(from, stop);
    if (batch.next == from) return result_of(HOLDFAST_NOT_FOUND, "no task is left to read");
    *records = hand_over(std::move(batch));
    return result_of(HOLDFAST_OK);
  });
}

holdfast_result holdfast_ledger_progress(holdfast_ledger* ledger) {
  return guarded(
      [&] { return numbered(static_cast<int64_t>(usable(ledger).ledger.pages().progress())); });
}

holdfast_result holdfast_ledger_failed(holdfast_ledger* ledger, int64_t* indices, size_t capacity) {
  return guarded([&] {
    const std::span<int64_t> room = required(indices, capacity, "the array of indices");
    const std::vector<uint64_t> failed = usable(ledger).ledger.pages().all_failed();
    std::copy_n(failed.begin(), std::min(failed.size(), room.size()), room.begin());
    return result_with_size(failed.size());
  });
}

holdfast_result holdfast_ledger_retry_failed(holdfast_ledger* ledger) {
  return guarded(
      [&] { return numbered(static_cast<int64_t>(usable(ledger).ledger.pages().retry_failed())); });
}

holdfast_result holdfast_ledger_retire(holdfast_ledger* ledger) {
  return guarded([&] { usable(ledger).ledger.pages().retire(); });
}

void holdfast_ledger_free(holdfast_ledger* ledger) { destroy(ledger); }
