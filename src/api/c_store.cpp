// The C API: results, opening and closing.
#include <algorithm>

#include "api/boundary.h"
#include "api/opening.h"
#include "api/translate.h"

using namespace holdfast::core;

namespace {

holdfast_options or_default(const holdfast_options* options) {
  return options != nullptr ? *options : holdfast_default_options();
}

}  // namespace

void holdfast_release(holdfast_result* result) {
  if (result != nullptr) release(*result);
}

const char* holdfast_status_name(holdfast_status status) { return name_of(status); }

const char* holdfast_version() { return HOLDFAST_VERSION; }

holdfast_options holdfast_default_options() { return {.rank = -1}; }

holdfast_result holdfast_open(const holdfast_options* options, holdfast_store** store) {
  return create(store, [&] {
    const std::shared_ptr<Session> session = open_session(or_default(options));
    hand_over_at_exit(session);
    return new holdfast_store{session};
  });
}

holdfast_result holdfast_attach(const holdfast_options* options, holdfast_store** store) {
  return create(store, [&] { return new holdfast_store{attach_session(or_default(options))}; });
}

holdfast_result holdfast_close(holdfast_store* store, double timeout) {
  return guarded([&] { session_of(store)->close(checked_timeout(timeout)); });
}

void holdfast_leave(holdfast_store* store) {
  guarded([&] { session_of(store)->leave(Leaving::kInGoodOrder, /*interruptible=*/true); });
}

void holdfast_leave_after_error(holdfast_store* store) {
  guarded([&] { session_of(store)->leave(Leaving::kAfterError, /*interruptible=*/true); });
}

void holdfast_free(holdfast_store* store) {
  guarded([&] { session_of(store)->leave(); });
  destroy(store);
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
    const std::vector<Rank> down = session_of(store)->down_ranks();
    for (size_t index = 0; index < std::min(room.size(), down.size()); ++index) {
      room[index] = static_cast<int>(down[index].value);
    }
    return counted(down.size());
  });
}
