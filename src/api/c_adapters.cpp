// The C API: what a binding needs to put a store behind another library's interface, such as
// Zarr's.
#include "api/boundary.h"
#include "api/translate.h"
#include "holdfast/binding.h"
#include "membership/view/reset.h"
#include "snapshot/format.h"

using namespace holdfast::core;  // NOLINT(google-build-using-namespace)

holdfast_result holdfast_set_thread_retry_for(double seconds) {
  return guarded([&] { Session::set_retry_for_of_thread(checked_timeout(seconds)); });
}

holdfast_result holdfast_was_reset_since(holdfast_store* store, uint64_t mark, uint64_t* now) {
  return guarded([&] {
    Session& session = *session_of(store);
    session.check_not_forked();
    uint64_t& losses = required(now, "the place for the mark");
    bool has_own_losses = false;
    if (session.call_options().is_snapshot) {
      losses =
          read_manifest(session.place().dir).generation.value >= kLeastGenerationOfReset ? 1 : 0;
    } else {
      const CrewPtr crew = client_of(store).crew();
      losses = crew->losses();
      has_own_losses = crew->has_own_losses();
    }
    return numbered(losses != mark && (mark == 0 || has_own_losses) ? 1 : 0);
  });
}
