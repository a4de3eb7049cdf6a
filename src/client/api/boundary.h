#pragma once

#include <memory>
#include <string>

#include "base/memory_reserve.h"
#include "client/api/failure.h"
#include "client/api/process_exit.h"
#include "client/api/scope.h"
#include "client/api/session.h"
#include "client/policy/sigterm_hold.h"
#include "node/runtime/caller_state.h"

// What the files of the C API share.

struct holdfast_store {
  std::shared_ptr<holdfast::core::Session> session;
  bool ends_at_exit = false;  // An exit handler has it, so it is not freed.
  holdfast::core::Scope scope{};
  // A handle from holdfast_confine. Closing it ends only the handle, and not the session.
  bool is_confined = false;
  std::atomic<bool> is_closed = false;
};

namespace holdfast::core {

// Calls fail in a store that is sealed for its emergency save, and a program may abort for that.
inline holdfast_result told_safely(const holdfast_result& result) {
  if (result.status == HOLDFAST_UNAVAILABLE || result.status == HOLDFAST_UNKNOWN ||
      result.status == HOLDFAST_CANCELLED || result.status == HOLDFAST_TIMEOUT) {
    outlast_unguarded_save();
  }
  return result;
}

// Runs the body of a C function, so that no exception leaves it. A body with no result is OK.
template <class Body>
holdfast_result guarded(const Body& body) {
  if (!prepare_to_throw()) return result_of(HOLDFAST_FAILED);
  const CallerState caller;
  renew_exit_watch();
  const InsideLibrary inside;
  const ReserveAccess access(Need::kOptional);
  try {
    if constexpr (std::is_void_v<decltype(body())>) {
      body();
      return result_of(HOLDFAST_OK);
    } else {
      return told_safely(body());
    }
  } catch (const std::exception&) {
    return told_safely(result_of_exception());
  }
}

template <class T>
T& required(T* pointer, const char* what) {
  if (pointer == nullptr) {
    throw Failure(HOLDFAST_INVALID_ARGUMENT, std::string(what) + " is a null pointer");
  }
  return *pointer;
}

template <class T>
std::span<T> required(T* first, size_t count, const char* what) {
  if (count > 0) required(first, what);
  return {first, count};
}

inline const std::shared_ptr<Session>& session_of(holdfast_store* store) {
  if (store == nullptr) throw Failure(HOLDFAST_CLOSED, "the store is not open; open it first");
  if (store->is_closed) throw Failure(HOLDFAST_CLOSED, "this confined handle has been closed");
  return store->session;
}

inline const Scope& scope_of(holdfast_store* store) {
  session_of(store);
  return store->scope;
}

// For a read-only handle, a client that refuses every write. So no recipe needs a check of its own.
inline Client& client_of(holdfast_store* store) {
  Session& session = *session_of(store);
  session.check_not_forked();
  return store->scope.is_read_only() ? session.read_only_client() : session.client();
}

template <class Handle>
Handle& usable(Handle* handle) {
  required(handle, "the handle").session->check_not_forked();
  return *handle;
}

inline std::string text_of(const char* first, size_t size, const char* what = "the name") {
  const auto bytes = required(first, size, what);
  return {bytes.begin(), bytes.end()};
}

// Every name that is given with a store goes through here, to get the handle's prefix.
inline std::string name_in(holdfast_store* store, const char* name, size_t size) {
  return scope_of(store).full_name({required(name, size, "the name").data(), size});
}

// For the project's own tools, which also make calls that the C API lacks.
inline Endpoint& endpoint_of(holdfast_store* store) { return session_of(store)->endpoint(); }

// Stores a new handle in *out, or null if `make` throws.
template <class Handle, class Make>
holdfast_result create(Handle** out, const Make& make) {
  return guarded([&] {
    required(out, "the place for the handle") = nullptr;
    *out = make();
  });
}

// In a forked child a handle is left alone: its threads and locks are the parent's.
template <class Handle>
void destroy(Handle* handle) {
  const CallerState caller;
  if (handle != nullptr && !handle->session->forked()) delete handle;
}

inline holdfast_result result_with_size(size_t size) {
  holdfast_result result = result_of(HOLDFAST_OK);
  result.size = size;
  return result;
}

inline holdfast_result numbered(int64_t number) {
  holdfast_result result = result_of(HOLDFAST_OK);
  result.number = number;
  return result;
}

// Writes as many of the ranks as there is room for, by the program's numbers, and counts them all.
inline holdfast_result listed(std::vector<Rank> ranks, const Numbering& numbering,
                              std::span<int> room) {
  for (Rank& rank : ranks) rank.value = numbering.in_program(rank);
  std::ranges::sort(ranks);
  for (size_t index = 0; index < std::min(room.size(), ranks.size()); ++index) {
    room[index] = static_cast<int>(ranks[index].value);
  }
  return result_with_size(ranks.size());
}

}  // namespace holdfast::core
