// The C API: tasks, queues and cursors.
#include <filesystem>
#include <mutex>

#include "client/api/boundary.h"
#include "client/api/erase_prefix.h"
#include "client/api/queue.h"
#include "client/api/scanner.h"
#include "client/api/task.h"
#include "client/api/translate.h"
#include "snapshot/save.h"

using namespace holdfast::core;

struct holdfast_task {
  std::shared_ptr<Session> session;
  std::unique_ptr<Task> task;
};

struct holdfast_queue {
  std::shared_ptr<Session> session;
  Queue queue;
};

struct holdfast_cursor {
  std::shared_ptr<Session> session;
  Scanner scanner;
  size_t hidden_bytes = 0;  // The prefix of the handle that began it.
  std::mutex mutex{};
  std::vector<Item> items{};
  std::vector<holdfast_entry> entries{};
};

namespace {

std::string checked_prefix(const Scope& scope, const char* prefix, size_t size) {
  if (size > kMaxKeyBytes - scope.prefix().size()) {
    throw Failure(HOLDFAST_INVALID_ARGUMENT,
                  "the prefix is too long; a key has at most 1024 bytes");
  }
  return scope.prefix() + text_of(prefix, size, "the prefix");
}

holdfast_task* start_snapshot(holdfast_store* store, const char* path,
                              std::optional<std::pair<const char*, size_t>> prefix) {
  if (required(path, "the path") == '\0') {
    throw Failure(HOLDFAST_INVALID_ARGUMENT, "the path is empty; name a new directory");
  }
  Session& session = *session_of(store);
  if (session.call_options().is_snapshot) {
    throw std::invalid_argument("a snapshot is no job, and cannot be saved; copy its directory");
  }
  if (!prefix && !store->scope.prefix().empty()) {
    throw std::invalid_argument(
        "a snapshot has every key, and this handle is confined to a prefix; use the store's own");
  }
  // Resolved now, as the caller may change its working directory while the job runs.
  auto job = [&session, directory = std::filesystem::absolute(path),
              text = prefix ? checked_prefix(store->scope, prefix->first, prefix->second) : ""] {
    Endpoint& endpoint = session.endpoint();
    const SnapshotSummary saved = text.empty() ? take_snapshot(endpoint, directory)
                                               : take_snapshot_of_prefix(endpoint, directory, text);
    return static_cast<int64_t>(saved.keys);
  };
  return new holdfast_task{store->session, start_job(session, Need::kOptional, job)};
}

holdfast_cursor* start_scan(holdfast_store* store, const char* prefix, size_t size, Listed listed) {
  Session& session = *session_of(store);
  const Session::Work work(session);
  return new holdfast_cursor{
      store->session,
      Scanner(session.endpoint(), session.ranges(), checked_prefix(store->scope, prefix, size),
              session.retry_for(), listed),
      store->scope.prefix().size()};
}

}  // namespace

holdfast_result holdfast_start(holdfast_store* store, const holdfast_call* calls, size_t count,
                               holdfast_task** task) {
  return holdfast_start_converted(store, calls, count, {}, task);
}

holdfast_result holdfast_start_converted(holdfast_store* store, const holdfast_call* calls,
                                         size_t count, holdfast_conversion conversion,
                                         holdfast_task** task) {
  return create(task, [&] {
    const auto& session = session_of(store);
    return new holdfast_task{
        session, start_batch(session, store->scope, required(calls, count, "the array of calls"),
                             conversion)};
  });
}

holdfast_result holdfast_erase_prefix(holdfast_store* store, const char* prefix, size_t prefix_size,
                                      holdfast_task** task) {
  return create(task, [&] {
    if (prefix_size == 0) {
      throw Failure(HOLDFAST_INVALID_ARGUMENT,
                    "the prefix is empty, which would erase every key; give at least one byte");
    }
    Session& session = *session_of(store);
    if (store->scope.is_read_only()) throw std::invalid_argument(Scope::kReadOnly);
    auto job = [&session, text = checked_prefix(store->scope, prefix, prefix_size),
                retry_for = session.retry_for()] { return erase_prefix(session, text, retry_for); };
    const ReserveAccess access(Need::kVital);
    return new holdfast_task{store->session, start_job(session, Need::kVital, job)};
  });
}

holdfast_result holdfast_snapshot(holdfast_store* store, const char* path, holdfast_task** task) {
  return create(task, [&] { return start_snapshot(store, path, std::nullopt); });
}

holdfast_result holdfast_snapshot_prefix(holdfast_store* store, const char* path,
                                         const char* prefix, size_t prefix_size,
                                         holdfast_task** task) {
  return create(task, [&] {
    if (prefix_size == 0) {
      throw Failure(HOLDFAST_INVALID_ARGUMENT, "the prefix is empty; to save every key, give none");
    }
    return start_snapshot(store, path, std::pair(prefix, prefix_size));
  });
}

int holdfast_task_done(holdfast_task* task) {
  return holdfast_task_wait(task, 0).status != HOLDFAST_TIMEOUT ? 1 : 0;
}

holdfast_result holdfast_task_wait(holdfast_task* task, double timeout) {
  return guarded([&] {
    if (timeout > 0) CallerState::allow_cancellation();
    const auto ended = [&](Duration slice) { return task->task->ended(slice); };
    if (!usable(task).session->block_cancellably(checked_timeout(timeout), ended)) {
      return result_of(HOLDFAST_TIMEOUT);
    }
    return numbered(task->task->outcome());
  });
}

holdfast_result holdfast_task_results(holdfast_task* task, holdfast_result* results,
                                      size_t capacity) {
  return guarded([&] {
    if (!usable(task).task->ended({})) return result_of(HOLDFAST_TIMEOUT);
    return result_with_size(task->task->take(required(results, capacity, "the array of results")));
  });
}

void holdfast_task_free(holdfast_task* task) { destroy(task); }

holdfast_result holdfast_queue_create(holdfast_store* store, holdfast_queue** queue) {
  return create(queue, [&] {
    return new holdfast_queue{session_of(store), Queue(store->session, store->scope)};
  });
}

holdfast_result holdfast_submit(holdfast_queue* queue, const holdfast_call* calls, size_t count) {
  return holdfast_submit_converted(queue, calls, count, {});
}

holdfast_result holdfast_submit_converted(holdfast_queue* queue, const holdfast_call* calls,
                                          size_t count, holdfast_conversion conversion) {
  return guarded([&] {
    required(queue, "the queue")
        .queue.submit(required(calls, count, "the array of calls"), conversion);
  });
}

holdfast_result holdfast_collect(holdfast_queue* queue, holdfast_result* results, size_t capacity,
                                 double timeout) {
  return guarded([&] {
    const auto room = required(results, capacity, "the array of results");
    if (room.empty()) throw Failure(HOLDFAST_INVALID_ARGUMENT, "give room for at least one result");
    if (timeout > 0) CallerState::allow_cancellation();
    size_t count = 0;
    const bool in_time =
        usable(queue).session->block_cancellably(checked_timeout(timeout), [&](Duration slice) {
          queue->queue.wait_for(1, slice);
          count = queue->queue.take(room);
          return count > 0 || queue->queue.uncollected() == 0;
        });
    std::ranges::for_each(room.first(count), told_safely);
    return in_time ? result_with_size(count) : result_of(HOLDFAST_TIMEOUT);
  });
}

void holdfast_queue_free(holdfast_queue* queue) { destroy(queue); }

holdfast_result holdfast_scan(holdfast_store* store, const char* prefix, size_t prefix_size,
                              holdfast_cursor** cursor) {
  return create(cursor, [&] { return start_scan(store, prefix, prefix_size, Listed::kUsersKeys); });
}

holdfast_result holdfast_scan_level(holdfast_store* store, const char* prefix, size_t prefix_size,
                                    holdfast_cursor** cursor) {
  return create(cursor, [&] { return start_scan(store, prefix, prefix_size, Listed::kOneLevel); });
}

holdfast_result holdfast_cursor_next(holdfast_cursor* cursor, const holdfast_entry** entries) {
  return guarded([&] {
    required(entries, "the place for the entries") = nullptr;
    const Session::Work work(*usable(cursor).session);
    const std::scoped_lock lock(cursor->mutex);
    const Status status = cursor->scanner.step(cursor->items);
    if (status == Status::kNotFound) return result_of(HOLDFAST_NOT_FOUND, "the scan is complete");
    if (status == Status::kClosed) return result_of(HOLDFAST_CLOSED);
    if (status != Status::kOk && cursor->scanner.is_lost()) {
      return lost_result(cursor->session->call_options().knows_lost);
    }
    if (status != Status::kOk) {
      return result_of(HOLDFAST_UNAVAILABLE,
                       "some keys are unavailable, so the scan is not complete; try again, "
                       "and if it lasts see `holdfast status`");
    }
    cursor->entries.clear();
    for (const Item& item : cursor->items) {
      const std::string_view key = std::string_view(item.key).substr(cursor->hidden_bytes);
      if (key.empty()) continue;
      cursor->entries.push_back({key.data(), key.size(), item.version});
    }
    *entries = cursor->entries.data();
    return result_with_size(cursor->entries.size());
  });
}

void holdfast_cursor_free(holdfast_cursor* cursor) { destroy(cursor); }
