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

/* Each step has 1 to 4,096 `parts`, and the newest `keep` whole steps are kept. With `keep` 0 the
 * handle only reads, and no writer notices it. */
HOLDFAST_API holdfast_result holdfast_checkpoints_open(holdfast_store* store, const char* name,
                                                       size_t name_size, int64_t parts,
                                                       int64_t keep,
                                                       holdfast_checkpoints** checkpoints);
/* Joins a life of the model, which lasts from one start to the next. All processes of a start give
 * the same `life`, from 0 up, and each later start in the job a higher one. The first of them ends
 * all earlier lives, and discards the steps that are not whole. All get the same answer: OK with
 * the step to go on from as `number`, or NOT_FOUND. CONFLICT if that life is over. */
HOLDFAST_API holdfast_result holdfast_checkpoints_resume(holdfast_checkpoints* checkpoints,
                                                         int64_t life);
/* A whole step's parts are all of one life. So a handle of an earlier life gets CONFLICT, until it
 * has resumed too. A step that is put again is replaced once it has all its parts again.
 * A model may also start with holdfast_checkpoints_latest and a barrier. Its lives are then
 * inferred, within the limits that docs/ensembles.md gives. */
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
/* If the handle has called holdfast_checkpoints_latest, might have put and has not, this makes a
 * few plain calls to say so. */
HOLDFAST_API void holdfast_checkpoints_free(holdfast_checkpoints* checkpoints);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
