/* Checkpoints, for C: the state of one model, which several processes write. Programs include
 * ensemble.h, which has the general rules and the arrays. */
#ifndef HOLDFAST_CHECKPOINTS_H
#define HOLDFAST_CHECKPOINTS_H

/* NOLINTBEGIN(modernize-*): this header is also C. */
#include "holdfast/holdfast.h"

#ifdef __cplusplus
extern "C" {
#endif

struct holdfast_array;
struct holdfast_slice;

typedef struct holdfast_checkpoints holdfast_checkpoints;

/* Each step has 1 to 131,072 `parts`, and the newest `keep` whole steps are kept. With `keep` 0 the
 * handle only reads. */
HOLDFAST_API holdfast_result holdfast_checkpoints_open(holdfast_store* store, const char* name,
                                                       size_t name_size, int64_t parts,
                                                       int64_t keep,
                                                       holdfast_checkpoints** checkpoints);

/* A life of the model lasts from one start to the next. Each writer joins one by a form of resume.
 * A new life ends all earlier ones, and discards the steps that are not whole. All its handles get
 * the same answer: OK with the step to go on from as `number`, or NOT_FOUND. */

/* Begins a life in which this handle is the only writer. */
HOLDFAST_API holdfast_result holdfast_checkpoints_resume_alone(holdfast_checkpoints* checkpoints);
/* For one handle in each rank. The first call ends the last life, and each waits until every rank
 * has called it, is down or has called close. After TIMEOUT or an error, repeat it. */
HOLDFAST_API holdfast_result holdfast_checkpoints_resume_all(holdfast_checkpoints* checkpoints,
                                                             double timeout);
/* Like holdfast_barrier's list: the ranks that met in this handle's last resume, if that was
 * holdfast_checkpoints_resume_all. */
HOLDFAST_API holdfast_result holdfast_checkpoints_ranks(holdfast_checkpoints* checkpoints,
                                                        int* ranks, size_t capacity);
/* For the processes of a member under `holdfast launch`, once in each start of the member. */
HOLDFAST_API holdfast_result holdfast_checkpoints_resume_member(holdfast_checkpoints* checkpoints);

/* Processes that can talk to each other. `all_gather` is as in holdfast_options. */
typedef struct holdfast_group {
  int rank;
  int size;
  int (*all_gather)(void* context, const void* mine, void* all, size_t size);
  void* context;
} holdfast_group;

/* Collective over the group, and fails in all its processes or in none. mpi.h has it for MPI. */
HOLDFAST_API holdfast_result holdfast_checkpoints_resume_group(holdfast_checkpoints* checkpoints,
                                                               const holdfast_group* group);
/* For a launcher of your own. All processes of a start give the same `life`, from 0 up, and each
 * later start in the job a higher one. CONFLICT if that life is over. */
HOLDFAST_API holdfast_result holdfast_checkpoints_resume(holdfast_checkpoints* checkpoints,
                                                         int64_t life);

/* A whole step's parts are all of one life. So a handle of an earlier life gets CONFLICT, until it
 * has resumed too, and with several parts a put before any resume is refused. A step that is put
 * again is replaced once it has all its parts again. A writer that is ahead of the others waits,
 * and then gets FULL, rather than take the room that their parts need. */
HOLDFAST_API holdfast_result holdfast_checkpoints_put(holdfast_checkpoints* checkpoints,
                                                      int64_t step, int64_t part,
                                                      const struct holdfast_array* array);
/* OK with the highest step that has all its parts as `number`, or NOT_FOUND. */
HOLDFAST_API holdfast_result holdfast_checkpoints_latest(holdfast_checkpoints* checkpoints);
/* Like holdfast_get_array. NOT_FOUND unless the step is whole and still kept. LOST if a
 * reset has taken the part, until holdfast_checkpoints_latest has discarded the step. */
HOLDFAST_API holdfast_result holdfast_checkpoints_get(holdfast_checkpoints* checkpoints,
                                                      int64_t step, int64_t part,
                                                      const struct holdfast_slice* slices,
                                                      size_t slice_count,
                                                      struct holdfast_array* array);
HOLDFAST_API void holdfast_checkpoints_free(holdfast_checkpoints* checkpoints);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
