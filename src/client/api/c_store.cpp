// The C API: results, opening and closing.
#include <algorithm>
#include <array>
#include <cstring>

#include "client/api/boundary.h"
#include "client/api/opening.h"
#include "client/api/translate.h"
#include "client/config/options.h"
#include "client/policy/ensemble_report.h"
#include "client/policy/health.h"
#include "holdfast/binding.h"
#include "snapshot/format.h"
#include "snapshot/saved_store.h"

using namespace holdfast::core;

// The options as they were before they had a size.
struct FirstOptions {
  alignas(holdfast_options) std::array<char, offsetof(holdfast_options, retry_for)> bytes;
};

namespace {

// A program may have been built with a header that has fewer options than this library, or more.
holdfast_options or_default(const holdfast_options* options, size_t size) {
  holdfast_options all = holdfast_default_options();
  if (options != nullptr) std::memcpy(&all, options, std::min(size, sizeof all));
  return all;
}

bool knows_lost(size_t size_of_options) { return size_of_options > sizeof(FirstOptions); }

// One component must not end the store for the others.
holdfast_result end_handle(holdfast_store* store, absl::FunctionRef<void(Session&)> end_session) {
  return guarded([&] {
    if (store != nullptr && store->is_confined) {
      store->is_closed = true;
    } else {
      end_session(*session_of(store));
    }
  });
}

}  // namespace

void holdfast_release(holdfast_result* result) {
  if (result != nullptr) release(*result);
}

const char* holdfast_status_name(holdfast_status status) { return name_of(status); }

const char* holdfast_version() { return HOLDFAST_VERSION; }

holdfast_result holdfast_open_sized(const holdfast_options* options, size_t size,
                                    holdfast_store** store) {
  return create(store, [&] {
    const auto session = open_session(or_default(options, size), knows_lost(size));
    end_stores_at_exit();
    return new holdfast_store{session};
  });
}

holdfast_result holdfast_attach_sized(const holdfast_options* options, size_t size,
                                      holdfast_store** store) {
  return create(store, [&] {
    const auto session = attach_session(or_default(options, size), knows_lost(size));
    end_stores_at_exit();
    return new holdfast_store{session};
  });
}

// What programs call that were built before the options had a size. The brackets keep the macros
// of the same names out.
extern "C" HOLDFAST_API FirstOptions(holdfast_default_options)() {
  const holdfast_options all = holdfast_default_options();
  FirstOptions first{};
  std::memcpy(&first, &all, sizeof first);
  return first;
}

holdfast_result(holdfast_open)(const holdfast_options* options, holdfast_store** store) {
  return holdfast_open_sized(options, sizeof(FirstOptions), store);
}

holdfast_result(holdfast_attach)(const holdfast_options* options, holdfast_store** store) {
  return holdfast_attach_sized(options, sizeof(FirstOptions), store);
}

holdfast_result holdfast_confine(holdfast_store* store, const char* prefix, size_t prefix_size,
                                 int read_only, holdfast_store** confined) {
  return create(confined, [&] {
    return new holdfast_store{
        .session = session_of(store),
        .scope = store->scope.narrowed(text_of(prefix, prefix_size, "the prefix"), read_only != 0),
        .is_confined = true};
  });
}

holdfast_result holdfast_close(holdfast_store* store, double timeout) {
  return end_handle(store, [&](Session& session) { session.close(checked_timeout(timeout)); });
}

holdfast_result holdfast_await_background_puts(holdfast_store* store) {
  return guarded([&] {
    if (store != nullptr && store->is_confined) return;  // Its end cuts none of them off.
    Session& session = *session_of(store);
    if (session.forked()) return;
    const auto have_ended = [&](Duration slice) {
      return session.closing() || session.before_close().wait_for(slice);
    };
    while (!session.block(std::chrono::hours(1), have_ended)) continue;
  });
}

void holdfast_close_implicitly(holdfast_store* store) {
  const auto close = [](void* own) {
    end_handle(static_cast<holdfast_store*>(own), [](Session& session) {
      if (session.local() != nullptr && leaving_at_exit() == Leaving::kNo)
        await_puts_of_guests(session);
      session.close(checked_timeout(HOLDFAST_FOREVER), Session::Told::kNobody);
    });
  };
  if (store != nullptr && !store->is_confined && defer_until_exit_status(close, store)) {
    store->ends_at_exit = true;
  } else {
    close(store);
  }
}

void holdfast_fail_at_exit(const char* message) { fail_at_exit(message != nullptr ? message : ""); }

int holdfast_will_fail_at_exit() { return will_fail_at_exit() ? 1 : 0; }

void holdfast_leave(holdfast_store* store) {
  end_handle(store, [](Session& session) {
    session.leave(Leaving::kInGoodOrder, /*interruptible=*/true);
  });
}

void holdfast_leave_after_error(holdfast_store* store) {
  end_handle(store,
             [](Session& session) { session.leave(Leaving::kAfterError, /*interruptible=*/true); });
}

void holdfast_free(holdfast_store* store) {
  if (store != nullptr && store->ends_at_exit) return;
  end_handle(store, [](Session& session) { session.leave(); });
  destroy(store);
}

int holdfast_retries(const holdfast_store* store) {
  return store != nullptr && is_patient(store->session->call_options().retry_for) ? 1 : 0;
}

int holdfast_rank(const holdfast_store* store) {
  return store != nullptr ? store->session->rank() : -1;
}

int holdfast_size(const holdfast_store* store) {
  return store != nullptr ? static_cast<int>(store->session->size()) : 0;
}

holdfast_result holdfast_down_ranks(holdfast_store* store, int* ranks, size_t capacity) {
  return guarded([&] {
    const std::span<int> room = required(ranks, capacity, "the array of ranks");
    return listed(session_of(store)->down_ranks(), store->session->numbering(), room);
  });
}

holdfast_result holdfast_open_snapshot(const char* path, holdfast_store** store) {
  return create(store, [&] {
    if (required(path, "the path") == '\0') throw std::invalid_argument("the path is empty");
    const std::filesystem::path directory = snapshot_to_read(path);
    const auto session = std::make_shared<Session>(open_saved_store(directory), nullptr, nullptr);
    session->set_place({directory});
    session->set_call_options({.is_snapshot = true});
    return new holdfast_store{session};
  });
}

holdfast_result holdfast_source_of(holdfast_store* store, holdfast_source* source) {
  return guarded([&] {
    Session& session = *session_of(store);
    session.check_not_forked();
    const CallOptions& options = session.call_options();
    const std::string& directory = session.place().dir;
    const Duration retry_for = is_patient(options.retry_for) ? options.retry_for : Duration{};
    required(source, "the source") = {
        .directory = directory.c_str(),
        .id = options.is_snapshot ? id_of(read_manifest(directory)) : session.fetch_news()->launch,
        .is_snapshot = options.is_snapshot ? 1 : 0,
        .is_read_only = client_of(store).is_read_only() ? 1 : 0,
        .prefix = store->scope.prefix().data(),
        .prefix_size = store->scope.prefix().size(),
        .retry_for = std::chrono::duration<double>(retry_for).count()};
  });
}

holdfast_result holdfast_status_json(holdfast_store* store, double interval) {
  return guarded([&] {
    Session& session = *session_of(store);
    const auto read = [&] {
      const ViewPtr view = session.fetch_view();
      const Session::Work work(session);
      return read_job(session.endpoint(), view);
    };
    const Duration pause = checked_timeout(interval);
    const Reading earlier = read();
    session.client().sleep(pause);
    HealthReport health = assess(earlier, read());
    add_ensemble(health, session.place().dir);
    const std::string text = health.dump(-1, ' ', false, HealthReport::error_handler_t::replace);
    return translate(Shape(holdfast_call{.op = HOLDFAST_GET}), {.value = Value::copy_of(text)});
  });
}
