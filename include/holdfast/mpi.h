/* Opening a store and resuming checkpoints over an MPI communicator, in C and C++. It is all in
 * this header, so the library links no MPI and works with any. MPI is used only during these calls,
 * as it may not outlive a failure. */
#ifndef HOLDFAST_MPI_H
#define HOLDFAST_MPI_H

#include <mpi.h>

#include "holdfast/checkpoints.h"
#include "holdfast/holdfast.h"

/* NOLINTBEGIN(modernize-*): this part is also C. */
static inline int holdfast_mpi_all_gather(void* context, const void* mine, void* all, size_t size) {
  return MPI_Allgather(mine, (int)size, MPI_BYTE, all, (int)size, MPI_BYTE, *(MPI_Comm*)context);
}

/* Like holdfast_open, and collective over `communicator`, which gives the rank and the size.
 * `options` may be NULL; its `context` and `interrupted` are not used. */
static inline holdfast_result holdfast_open_mpi(MPI_Comm communicator,
                                                const holdfast_options* options,
                                                holdfast_store** store) {
  holdfast_options own = options != NULL ? *options : holdfast_default_options();
  MPI_Comm_rank(communicator, &own.rank);
  MPI_Comm_size(communicator, &own.size);
  own.all_gather = holdfast_mpi_all_gather;
  own.interrupted = NULL;
  own.context = &communicator;
  return holdfast_open(&own, store);
}

/* Begins a life of the model whose writers are the processes of `communicator`, and discards the
 * steps above the lowest `at_most` that any of them gives. Collective. */
static inline holdfast_result holdfast_checkpoints_resume_mpi_at_most(
    holdfast_checkpoints* checkpoints, MPI_Comm communicator, int64_t at_most) {
  holdfast_group group = {0, 0, holdfast_mpi_all_gather, NULL};
  MPI_Comm_rank(communicator, &group.rank);
  MPI_Comm_size(communicator, &group.size);
  group.context = &communicator;
  return holdfast_checkpoints_resume_group_at_most(checkpoints, &group, at_most);
}

/* The same, from the highest whole step. */
static inline holdfast_result holdfast_checkpoints_resume_mpi(holdfast_checkpoints* checkpoints,
                                                              MPI_Comm communicator) {
  return holdfast_checkpoints_resume_mpi_at_most(checkpoints, communicator, INT64_MAX);
}
/* NOLINTEND(modernize-*) */

#if defined(__cplusplus) && __cplusplus >= 202002L
#include "holdfast/store.h"

namespace holdfast {

inline Expected<Store> open_mpi(MPI_Comm communicator, const Options& options = {}) {
  const holdfast_options raw = options.raw();
  holdfast_store* store = nullptr;
  Result result(holdfast_open_mpi(communicator, &raw, &store));
  return {std::move(result), Store(store)};
}

inline Result resume_mpi(Checkpoints& checkpoints, MPI_Comm communicator, AtMost at_most = {}) {
  return Result(
      holdfast_checkpoints_resume_mpi_at_most(checkpoints.raw(), communicator, at_most.step));
}

}  // namespace holdfast
#endif

#endif
