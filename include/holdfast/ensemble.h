/* Arrays, checkpoints, a barrier and a task ledger, for C. holdfast.h has the general rules.
 *
 * Each function here is a series of plain calls, and each of those keeps to the store's 2 s or its
 * `retry_for`. So the whole takes as long as its data or its waiting needs. It ends with the error
 * of the first plain call that fails, and may then be repeated as it is, also after UNKNOWN.
 *
 * A name, or an array's key, has 1 to 900 bytes. The library keeps keys of its own behind it, which
 * scans leave out, and holdfast_erase_prefix and snapshots include.
 *
 * A chunk, part or result that `holdfast recover --reset-lost` took is LOST, never absent. */
#ifndef HOLDFAST_ENSEMBLE_H
#define HOLDFAST_ENSEMBLE_H

/* NOLINTBEGIN(modernize-*): this header is also C. */
#include "holdfast/checkpoints.h"
#include "holdfast/holdfast.h"
#include "holdfast/log.h"

#ifdef __cplusplus
extern "C" {
#endif

/* ---- Arrays ---- */

#define HOLDFAST_MAX_DIMENSIONS 32

typedef enum holdfast_order {
  HOLDFAST_ANY_ORDER = 0, /* For a put, C's. For a get, the one in which the array was put. */
  HOLDFAST_C_ORDER = 1,   /* The last index runs fastest. */
  HOLDFAST_FORTRAN_ORDER = 2
} holdfast_order;

typedef struct holdfast_array {
  void* data; /* Dense, in `order`. A put only reads it. */
  /* A letter and an element's bytes: "f8", "f4", "i4", "u1", "c16", "b1" or "S20". Elements are
   * never converted. Types that NumPy lacks are raw bytes with a label, such as "V16[real16]";
   * plain "V16" matches any label. */
  char type[16];
  holdfast_order order;
  int dimensions;
  int64_t shape[HOLDFAST_MAX_DIMENSIONS];
} holdfast_array;

typedef enum holdfast_slice_kind {
  HOLDFAST_RANGE = 0,   /* start:stop:step, as in Python: clipped, and from the end if negative. */
  HOLDFAST_INDEX = 1,   /* The one element at `start`. The result lacks this axis. */
  HOLDFAST_ELLIPSIS = 2 /* All of as many axes as the other slices leave. */
} holdfast_slice_kind;

typedef struct holdfast_slice {
  holdfast_slice_kind kind;
  int64_t start;
  int64_t stop;
  int64_t step;
} holdfast_slice;

/* Stores an array of any size. Readers see all of it or none. `version` is the key's, or that of a
 * write which replaced it at once.
 *
 * Above 8 MiB it is stored in chunks of 4 MiB. A plain get then gives only a head that names them,
 * and a plain put of that head is INVALID_ARGUMENT. A put that runs out of time keeps its chunks
 * for 60 s, so that a repeat sends only the rest. The job frees a dead rank's unfinished chunks
 * within 10 s of finding it down, and a guest's within 80 s. */
HOLDFAST_API holdfast_result holdfast_put_array(holdfast_store* store, const char* key,
                                                size_t key_size, const holdfast_array* array);
/* Reads an array, or what `slice_count` slices select of its first axes. OK with `version`, or
 * NOT_FOUND. A `type` that is set must be the array's, and an `order` that is set is obeyed. With
 * `data` set, the shape must be that of the selection; otherwise `data` is allocated, for
 * holdfast_free_array. The fields that were unset are filled in. After an error or NOT_FOUND, the
 * caller's `data` may have been written to. A chunk that is missing is LOST. Only the selected
 * elements travel, and they are all of one version.
 *
 * The read begins again if the array is replaced meanwhile. From the third try it holds all its
 * chunks in memory, and after 32 it is UNAVAILABLE. A whole chunk travels if over three quarters of
 * it is wanted. */
HOLDFAST_API holdfast_result holdfast_get_array(holdfast_store* store, const char* key,
                                                size_t key_size, const holdfast_slice* slices,
                                                size_t slice_count, holdfast_array* array);
/* Describes any key, and moves none of its data. OK with `version` and `size`, or NOT_FOUND. For an
 * array, `size` is the bytes of its elements, and all of `array` but its data is filled in. For
 * plain bytes its `type` is "". `array` may be NULL. */
HOLDFAST_API holdfast_result holdfast_stat(holdfast_store* store, const char* key, size_t key_size,
                                           holdfast_array* array);
/* Like holdfast_stat, without `size`. Plain bytes are INVALID_ARGUMENT. */
HOLDFAST_API holdfast_result holdfast_describe_array(holdfast_store* store, const char* key,
                                                     size_t key_size, holdfast_array* array);
HOLDFAST_API void holdfast_free_array(holdfast_array* array);
/* Like holdfast_erase, but also frees the chunks of an array above 8 MiB. After a plain erase or
 * put the job frees them some seconds later. */
HOLDFAST_API holdfast_result holdfast_erase_array(holdfast_store* store, const char* key,
                                                  size_t key_size);

/* ---- A barrier of the survivors ---- */

/* Waits until every rank has arrived, is down or has called close. Writes up to `capacity` of those
 * that arrived, in rising order; `size` counts them all. Every rank gets the same list, also one
 * that comes late and is not in it. A name serves once in each job. After TIMEOUT this rank has
 * still arrived. It is LOST for a rank that was paused while the others passed and erased it.
 */
HOLDFAST_API holdfast_result holdfast_barrier(holdfast_store* store, const char* name,
                                              size_t name_size, double timeout, int* ranks,
                                              size_t capacity);

/* ---- A ledger: tasks 0 to count - 1, each of which is finished exactly once. ---- */

typedef struct holdfast_ledger holdfast_ledger;

typedef struct holdfast_claim {
  int64_t index; /* Of the task. */
  uint64_t id;   /* Private. */
} holdfast_claim;

/* Any process may open it, with the same `count`. Others take over this process's tasks when it is
 * down, restarted or closed, and any task that it has neither finished nor renewed for `lease`
 * seconds. One task runs in no more ranks at once than the store could lose, or in two.
 *
 * A guest's tasks are taken over only after their lease, or once it closes, leaves or exits. After
 * `holdfast recover --reset-lost`, tasks whose record or result is gone are handed out and finished
 * once more. If the reset took all 17 copies of the ledger's own key, its handles are LOST, and
 * opening it begins it afresh. If opening is LOST too, give it a new name. That is so if resets
 * took all 9 keys that would show that the name was retired, also for a name that was never used.
 *
 * Once a ledger is erased, its handles' claims and reads are LOST, and its claims finish nothing. A
 * new ledger may then take the name. */
HOLDFAST_API holdfast_result holdfast_ledger_open(holdfast_store* store, const char* name,
                                                  size_t name_size, int64_t count, double lease,
                                                  holdfast_ledger** ledger);
/* This handle sets a task aside as failed once `count` of its owners have crashed, or exited
 * without close. The default is 2.
 *
 * Pauses never fail a task, and owners that die together in one domain count as one. After two
 * silent owners, each further try waits four times as long, from 8 s. If repair cannot make any
 * rank spare for a second try, as with three nodes left, a task fails at its first crash. It is
 * still tried if all dead ranks are in one domain, if the job keeps three copies, or after
 * holdfast_ledger_retry_failed. A crash then loses no data, but may need `holdfast recover`. In a
 * job of three copies or more, a rank whose crash could lose data makes no second try. With two
 * copies, that holds while the first owner is up. */
HOLDFAST_API holdfast_result holdfast_ledger_set_max_crashes(holdfast_ledger* ledger,
                                                             int64_t count);
/* Waits for a task to claim. NOT_FOUND once all are finished, or the ledger is retired. If any task
 * has failed, it ends with TASK_FAILED instead. */
HOLDFAST_API holdfast_result holdfast_ledger_claim(holdfast_ledger* ledger, holdfast_claim* claim);
/* Begins the lease afresh. `number` is 0 if the task has been taken over or finished, else 1. */
HOLDFAST_API holdfast_result holdfast_ledger_renew(holdfast_ledger* ledger,
                                                   const holdfast_claim* claim);
/* `number` is 1 for exactly one claim of each task, and then only once: the first to get here, even
 * if its lease has run out. The result has up to 64 MiB. After an error, repeat it with the same
 * `*claim`, through any handle of the ledger.
 *
 * One other store may repeat it too, until the ledger is retired. A repeat that ends UNKNOWN may
 * have taken the 1, which only that store can then give. */
HOLDFAST_API holdfast_result holdfast_ledger_finish(holdfast_ledger* ledger, holdfast_claim* claim,
                                                    const void* result, size_t result_size);
/* Like holdfast_get, for the result of a finished task. Else NOT_FOUND, TASK_FAILED or RETIRED. */
HOLDFAST_API holdfast_result holdfast_ledger_result(holdfast_ledger* ledger, int64_t index);
/* The results of the finished tasks from `from` up to `records->next`, which may be none. It ends
 * at `stop`, or sooner after 32,768 tasks or about 64 MiB. NOT_FOUND if no task is in that span. */
HOLDFAST_API holdfast_result holdfast_ledger_results(holdfast_ledger* ledger, int64_t from,
                                                     int64_t stop, holdfast_records* records);
/* `number` counts the finished tasks. It reads one key for every 32 that are not. */
HOLDFAST_API holdfast_result holdfast_ledger_progress(holdfast_ledger* ledger);
/* Fills in up to `capacity` indices of failed tasks, in rising order. `size` counts them all. */
HOLDFAST_API holdfast_result holdfast_ledger_failed(holdfast_ledger* ledger, int64_t* indices,
                                                    size_t capacity);
/* Lets the failed tasks be claimed again, with their crashes forgotten. `number` counts them. */
HOLDFAST_API holdfast_result holdfast_ledger_retry_failed(holdfast_ledger* ledger);
/* Erases the tasks and their results. Once it is OK, none is ever claimed or finished again.
 *
 * It needs room for up to 1,025 small keys, which stay. The progress and the failed tasks can still
 * be read. It is OK for a ledger that has been erased, and LOST if a reset may have taken it. */
HOLDFAST_API holdfast_result holdfast_ledger_retire(holdfast_ledger* ledger);
HOLDFAST_API void holdfast_ledger_free(holdfast_ledger* ledger);

/* ---- A ledger that grows. It takes all the calls above too. ---- */

typedef struct holdfast_payload {
  const void* data;
  size_t size; /* Up to 64 MiB. */
} holdfast_payload;

/* It begins with the tasks 0 to count - 1, which may be none, and whose payloads are empty. Each
 * later task gets a higher index. A call that fails, loses or is refused may leave some unused.
 * Claims wait until it is sealed and all its tasks are finished, and come in no fixed order.
 *
 * After `holdfast recover --reset-lost` nothing could name a task that is gone. So a ledger that
 * was made before it is LOST, except for retiring, and for single results that are still there. */
HOLDFAST_API holdfast_result holdfast_ledger_open_growing(holdfast_store* store, const char* name,
                                                          size_t name_size, int64_t count,
                                                          double lease, holdfast_ledger** ledger);
/* `number` is the new task's index. INVALID_ARGUMENT if the ledger is sealed, or RETIRED. After an
 * error, the store takes its next add of the same bytes for the repeat, and there is then one task.
 * A restarted process that adds them again adds another. */
HOLDFAST_API holdfast_result holdfast_ledger_add(holdfast_ledger* ledger, const void* payload,
                                                 size_t size);
/* Like holdfast_ledger_finish. The one finish that wins adds a task for each of up to 2^20
 * payloads, in the same step, even if the ledger is sealed. The others add none. */
HOLDFAST_API holdfast_result holdfast_ledger_finish_with(holdfast_ledger* ledger,
                                                         holdfast_claim* claim, const void* result,
                                                         size_t result_size,
                                                         const holdfast_payload* more,
                                                         size_t count);
/* No holdfast_ledger_add is to come, so that claims can end. Any processes may call it, at any
 * time. */
HOLDFAST_API holdfast_result holdfast_ledger_seal(holdfast_ledger* ledger);
/* Like holdfast_get, for the payload of a task, finished or not. Else NOT_FOUND or RETIRED. */
HOLDFAST_API holdfast_result holdfast_ledger_payload(holdfast_ledger* ledger, int64_t index);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
