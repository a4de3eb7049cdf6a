// The C API: checkpoints.
#include "api/boundary.h"
#include "api/c_arrays.h"
#include "api/translate.h"
#include "recipes/checkpoints.h"

using namespace holdfast::core;

struct holdfast_checkpoints {
  std::shared_ptr<Session> session;
  Checkpoints checkpoints;
};

namespace {

holdfast_result found_step(std::optional<int64_t> step) {
  return step ? numbered(*step) : result_of(HOLDFAST_NOT_FOUND, "no step has all its parts");
}

}  // namespace

holdfast_result holdfast_checkpoints_open(holdfast_store* store, const char* name, size_t name_size,
                                          int64_t parts, int64_t keep,
                                          holdfast_checkpoints** checkpoints) {
  return create(checkpoints, [&] {
    return new holdfast_checkpoints{session_of(store),
                                    {client_of(store), text_of(name, name_size), parts, keep}};
  });
}

holdfast_result holdfast_checkpoints_put(holdfast_checkpoints* checkpoints, int64_t step,
                                         int64_t part, const holdfast_array* array) {
  return guarded([&] {
    const char* elements = elements_of(array);
    usable(checkpoints).checkpoints.put(step, part, shape_of(*array), elements);
  });
}

holdfast_result holdfast_checkpoints_resume(holdfast_checkpoints* checkpoints, int64_t life) {
  return guarded([&] { return found_step(usable(checkpoints).checkpoints.resume(life)); });
}

holdfast_result holdfast_checkpoints_latest(holdfast_checkpoints* checkpoints) {
  return guarded([&] { return found_step(usable(checkpoints).checkpoints.latest()); });
}

holdfast_result holdfast_checkpoints_get(holdfast_checkpoints* checkpoints, int64_t step,
                                         int64_t part, const holdfast_slice* slices,
                                         size_t slice_count, holdfast_array* array) {
  return guarded([&] {
    return read_array(slices, slice_count, array, [&](const ArrayRead& read) {
      return usable(checkpoints).checkpoints.get(step, part, read);
    });
  });
}

void holdfast_checkpoints_free(holdfast_checkpoints* checkpoints) {
  if (checkpoints != nullptr && !checkpoints->session->forked()) {
    const CallerState caller;
    SessionClient once(*checkpoints->session, SessionClient::Caller::kLibrary);
    checkpoints->checkpoints.note_freed(once);
  }
  destroy(checkpoints);
}
