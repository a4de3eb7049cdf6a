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
 * handle only reads. All writers of a life give the same `parts`; the next life may give another.
 */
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

/* Each form of resume, for a model that goes back. It also discards all steps above `at_most`, in
 * the one write that begins the life, so a kill leaves all of them or none. The answer is the
 * highest step that is left, or NOT_FOUND if none is. INT64_MAX discards no whole step.
 *
 * Among all ranks or a group, the lowest `at_most` counts, and some may use the plain form. One
 * rank's call discards at once, while the others may still be reading those steps. A rank
 * that was down while the others met gets CONFLICT if they have saved a step above it since, until
 * its handle has resumed with them, or a life that it attended has saved a step.
 *
 * The processes of a member or of a numbered life do not wait for each other, so all must give the
 * same `at_most`. The first to call begins the life. A later call discards nothing, and is
 * INVALID_ARGUMENT if it would have to. But a handle may still join a life that began with
 * `at_most` and has saved higher steps of its own. To go back once more, begin a new life. */
HOLDFAST_API holdfast_result
holdfast_checkpoints_resume_alone_at_most(holdfast_checkpoints* checkpoints, int64_t at_most);
HOLDFAST_API holdfast_result holdfast_checkpoints_resume_all_at_most(
    holdfast_checkpoints* checkpoints, double timeout, int64_t at_most);
HOLDFAST_API holdfast_result
holdfast_checkpoints_resume_member_at_most(holdfast_checkpoints* checkpoints, int64_t at_most);
HOLDFAST_API holdfast_result holdfast_checkpoints_resume_group_at_most(
    holdfast_checkpoints* checkpoints, const holdfast_group* group, int64_t at_most);
HOLDFAST_API holdfast_result holdfast_checkpoints_resume_at_most(holdfast_checkpoints* checkpoints,
                                                                 int64_t life, int64_t at_most);

/* A whole step's parts are all of one life. So a handle of an earlier life gets CONFLICT, until it
 * has resumed too, and with several parts a put before any resume is refused.
 *
 * A step that is put again is replaced once it has all its parts again. A part's nth put of a step
 * belongs to the step's nth save, so a second put waits until the first save is whole. If
 * `retry_for` runs out first, it is UNAVAILABLE and stores nothing. A put that has failed does not
 * count: the next takes its place, unless its step is whole by then.
 *
 * A writer that is ahead of the others waits, and then gets FULL, rather than take the room that
 * their parts need. That room is judged from the last whole step, so other keys or far larger parts
 * can still fill the store. A model of one part need not resume: a handle's first put then replaces
 * the last writer, or gets CONFLICT if another has begun since it asked for the latest step.
 *
 * A put that would begin a save below the highest whole step is INVALID_ARGUMENT, and discards
 * nothing. To go back, resume with `at_most`. A handle that has replaced another writer by a put
 * may still save below what that one added since the handle's `latest`, if the step would be kept.
 *
 * After an error, a put of the same bytes is the repeat, unless that step is whole and the handle
 * has since put this part of another step, or the same thread has begun to save this step again.
 *
 * If the life ends during a put, that is OK if its step became whole, and CONFLICT if it did not.
 * It is UNKNOWN if the step has gone since and left no trace of which. The repeat is then CONFLICT,
 * which speaks only of the repeat.
 *
 * A part that is put again takes room for both saves meanwhile. Two gets on either side of a step's
 * replacement read different saves. */
HOLDFAST_API holdfast_result holdfast_checkpoints_put(holdfast_checkpoints* checkpoints,
                                                      int64_t step, int64_t part,
                                                      const struct holdfast_array* array);

/* Named arrays and byte strings, which are saved together as one part. For one thread at a time. */
typedef struct holdfast_fields holdfast_fields;

HOLDFAST_API holdfast_result holdfast_fields_create(holdfast_fields** fields);
/* Each add copies its data. A part has up to 65,536 fields, whose names differ, and have 1 to 255
 * bytes and no NUL. Once an add has failed, every later add or put of the set gives its error. */
HOLDFAST_API holdfast_result holdfast_fields_add(holdfast_fields* fields, const char* name,
                                                 size_t name_size,
                                                 const struct holdfast_array* array);
/* To holdfast_checkpoints_get_field, these two are arrays of one axis and the type "V1[bytes]". */
HOLDFAST_API holdfast_result holdfast_fields_add_bytes(holdfast_fields* fields, const char* name,
                                                       size_t name_size, const void* bytes,
                                                       size_t size);
HOLDFAST_API holdfast_result holdfast_fields_add_file(holdfast_fields* fields, const char* name,
                                                      size_t name_size, const char* path);
/* These read the set's own copies, as after holdfast_checkpoints_get_fields. They are like
 * holdfast_checkpoints_get_field, holdfast_checkpoints_get_bytes and
 * holdfast_checkpoints_field_names, but `version` means nothing. */
HOLDFAST_API holdfast_result holdfast_fields_get(holdfast_fields* fields, const char* name,
                                                 size_t name_size,
                                                 const struct holdfast_slice* slices,
                                                 size_t slice_count, struct holdfast_array* array);
HOLDFAST_API holdfast_result holdfast_fields_get_bytes(holdfast_fields* fields, const char* name,
                                                       size_t name_size);
HOLDFAST_API holdfast_result holdfast_fields_names(holdfast_fields* fields);
/* Describes a field without copying it. `data` points into the set, may not be aligned for its
 * type, and lasts until the set is changed, put or freed. */
HOLDFAST_API holdfast_result holdfast_fields_view(holdfast_fields* fields, const char* name,
                                                  size_t name_size, struct holdfast_array* array);
HOLDFAST_API void holdfast_fields_free(holdfast_fields* fields);

/* Like holdfast_checkpoints_put. OK empties the set; an error leaves it for a repeat. */
HOLDFAST_API holdfast_result holdfast_checkpoints_put_fields(holdfast_checkpoints* checkpoints,
                                                             int64_t step, int64_t part,
                                                             holdfast_fields* fields);
/* The same for one file, as a field named "file". */
HOLDFAST_API holdfast_result holdfast_checkpoints_put_file(holdfast_checkpoints* checkpoints,
                                                           int64_t step, int64_t part,
                                                           const char* path);

/* These return once the library has a copy, which it then puts in the handle's present life,
 * repeating for 30 s after UNAVAILABLE or UNKNOWN. Every put first waits for the handle's
 * background puts of other steps, and of the same part. If one has failed, the next put does
 * nothing but give its error; so does holdfast_checkpoints_wait, or else holdfast_close, as FAILED.
 * Close waits for them, also if the handle is freed. So do holdfast_leave, holdfast_free and an
 * exit with 0; they print a failure to stderr, and the process then exits with 1. An end after an
 * error, or a resume in a new life, does not wait, and the puts that it cuts off have failed. Only
 * if the handle has resumed and put again is the CONFLICT of its earlier life not reported. */
HOLDFAST_API holdfast_result holdfast_checkpoints_start_put(holdfast_checkpoints* checkpoints,
                                                            int64_t step, int64_t part,
                                                            const struct holdfast_array* array);
HOLDFAST_API holdfast_result holdfast_checkpoints_start_put_fields(
    holdfast_checkpoints* checkpoints, int64_t step, int64_t part, holdfast_fields* fields);
/* OK once the handle's background puts have stored their parts. After TIMEOUT they go on. */
HOLDFAST_API holdfast_result holdfast_checkpoints_wait(holdfast_checkpoints* checkpoints,
                                                       double timeout);

/* OK with the highest step that has all its parts as `number`, or NOT_FOUND.
 *
 * After `holdfast recover --reset-lost`, this and a resume read every part once, and discard the
 * steps that lack one. */
HOLDFAST_API holdfast_result holdfast_checkpoints_latest(holdfast_checkpoints* checkpoints);
/* OK with the number of whole steps as `size`. Writes the lowest `capacity` of them, in rising
 * order. Like holdfast_checkpoints_latest, it passes over steps that have lost a part. */
HOLDFAST_API holdfast_result holdfast_checkpoints_steps(holdfast_checkpoints* checkpoints,
                                                        int64_t* steps, size_t capacity);
/* OK with the number of parts of a whole step as `number`, or NOT_FOUND. If that is not the
 * handle's own number, the gets refuse the step until this has been called. */
HOLDFAST_API holdfast_result holdfast_checkpoints_parts_of(holdfast_checkpoints* checkpoints,
                                                           int64_t step);
/* Like holdfast_get_array. NOT_FOUND unless the step is whole and still kept. LOST if a
 * reset has taken the part, until holdfast_checkpoints_latest has discarded the step. */
HOLDFAST_API holdfast_result holdfast_checkpoints_get(holdfast_checkpoints* checkpoints,
                                                      int64_t step, int64_t part,
                                                      const struct holdfast_slice* slices,
                                                      size_t slice_count,
                                                      struct holdfast_array* array);
/* The same for one field, without moving the others. A name that the part lacks is refused. */
HOLDFAST_API holdfast_result holdfast_checkpoints_get_field(holdfast_checkpoints* checkpoints,
                                                            int64_t step, int64_t part,
                                                            const char* name, size_t name_size,
                                                            const struct holdfast_slice* slices,
                                                            size_t slice_count,
                                                            struct holdfast_array* array);
/* Reads all fields of a part at once, from one save, in place of those that `fields` has. OK with
 * their number as `size`. Otherwise the set is as it was. UNAVAILABLE also if the step is saved
 * again during each try, for 4 tries and for 5 s or `retry_for`. */
HOLDFAST_API holdfast_result holdfast_checkpoints_get_fields(holdfast_checkpoints* checkpoints,
                                                             int64_t step, int64_t part,
                                                             holdfast_fields* fields);
/* Like holdfast_get, for the bytes of a field of up to 64 MiB. */
HOLDFAST_API holdfast_result holdfast_checkpoints_get_bytes(holdfast_checkpoints* checkpoints,
                                                            int64_t step, int64_t part,
                                                            const char* name, size_t name_size);
/* Replaces the file at `path` with a field's `size` bytes, all at once. With `name_size` 0 the
 * field is "file". After NOT_FOUND or an error the file is as it was. */
HOLDFAST_API holdfast_result holdfast_checkpoints_get_file(holdfast_checkpoints* checkpoints,
                                                           int64_t step, int64_t part,
                                                           const char* path, const char* name,
                                                           size_t name_size);
/* Like holdfast_get. The value has the names of the part's fields, each followed by a NUL.
 * `version` differs for each save of the step. */
HOLDFAST_API holdfast_result holdfast_checkpoints_field_names(holdfast_checkpoints* checkpoints,
                                                              int64_t step, int64_t part);
HOLDFAST_API void holdfast_checkpoints_free(holdfast_checkpoints* checkpoints);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
