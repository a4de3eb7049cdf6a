// The C API: the log, and the records that reads return.
#include "client/api/boundary.h"
#include "client/api/c_records.h"
#include "client/api/translate.h"
#include "client/recipes/log.h"
#include "holdfast/binding.h"

using namespace holdfast::core;

static_assert(HOLDFAST_MAX_RECORD_SIZE == RecordLog::kMaxRecordBytes);

struct holdfast_log {
  std::shared_ptr<Session> session;
  RecordLog log;
};

namespace {

struct OwnedRecords {
  RecordBatch batch;
  std::vector<holdfast_record> items;
};

std::string_view record_of(const void* record, size_t size) {
  return {required(static_cast<const char*>(record), size, "the record").data(), size};
}

}  // namespace

holdfast_records holdfast::core::hand_over(RecordBatch batch) {
  auto owned = std::make_unique<OwnedRecords>(OwnedRecords{std::move(batch)});
  owned->items.reserve(owned->batch.records.size());
  for (const auto& [index, value] : owned->batch.records) {
    value.note_lent();
    owned->items.push_back({index, value.size() > 0 ? value.bytes().data() : "", value.size()});
  }
  holdfast_records records{owned->items.data(), owned->items.size(), owned->batch.next};
  records.owner = owned.release();
  return records;
}

void holdfast_free_records(holdfast_records* records) {
  if (records == nullptr) return;
  delete static_cast<OwnedRecords*>(records->owner);
  *records = {.next = records->next};
}

holdfast_result holdfast_log_open(holdfast_store* store, const char* name, size_t name_size,
                                  holdfast_log** log) {
  return create(log, [&] {
    return new holdfast_log{session_of(store), {client_of(store), name_in(store, name, name_size)}};
  });
}

holdfast_result holdfast_log_new_reader(holdfast_log* log, holdfast_log** reader) {
  return create(reader, [&] {
    return new holdfast_log{usable(log).session, log->log.new_reader()};
  });
}

holdfast_result holdfast_log_append(holdfast_log* log, const void* record, size_t size) {
  return guarded([&] { return numbered(usable(log).log.append(record_of(record, size))); });
}

holdfast_result holdfast_log_give_back(holdfast_log* log, const void* record, size_t size,
                                       int64_t position) {
  return guarded([&] { usable(log).log.give_back(record_of(record, size), position); });
}

holdfast_result holdfast_log_read(holdfast_log* log, int64_t from, int64_t most, double timeout,
                                  holdfast_records* records) {
  return guarded([&] {
    required(records, "the place for the records") = {.next = from};
    if (timeout > 0) CallerState::allow_cancellation();
    Client& client = usable(log).session->client();
    RecordBatch batch = log->log.read(from, most, client.now() + checked_timeout(timeout));
    if (batch.records.empty()) {
      return client.is_snapshot() ? result_of(HOLDFAST_NOT_FOUND, "the snapshot's log ends here")
                                  : result_of(HOLDFAST_TIMEOUT);
    }
    *records = hand_over(std::move(batch));
    return result_of(HOLDFAST_OK);
  });
}

holdfast_result holdfast_log_first(holdfast_log* log) {
  return guarded([&] { return numbered(usable(log).log.first()); });
}

holdfast_result holdfast_log_end(holdfast_log* log) {
  return guarded([&] { return numbered(usable(log).log.end()); });
}

holdfast_result holdfast_log_trim(holdfast_log* log, int64_t before) {
  return guarded([&] { usable(log).log.trim(before); });
}

void holdfast_log_free(holdfast_log* log) { destroy(log); }
