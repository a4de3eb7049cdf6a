// The C API: what a binding needs to put a store behind another library's interface, such as
// Zarr's.
#include "client/api/boundary.h"
#include "client/api/translate.h"
#include "holdfast/binding.h"

using namespace holdfast::core;  // NOLINT(google-build-using-namespace)

holdfast_result holdfast_set_thread_retry_for(double seconds) {
  return guarded([&] { Session::set_retry_for_of_thread(checked_timeout(seconds)); });
}

holdfast_result holdfast_was_reset_since(holdfast_store* store, uint64_t mark, uint64_t* now) {
  return guarded([&] {
    Session& session = *session_of(store);
    session.check_not_forked();
    uint64_t& last = required(now, "the place for the mark");
    last = client_of(store).crew()->last_reset();
    return numbered(last != mark ? 1 : 0);
  });
}
