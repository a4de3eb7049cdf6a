/* For language bindings that have to convert calls before they can pass them on, so that the 2 s
 * also cover that. Programs do not need it. */
#ifndef HOLDFAST_BINDING_H
#define HOLDFAST_BINDING_H

/* NOLINTBEGIN(modernize-*): this header is also C. */
#include "holdfast/ensemble.h"
#include "holdfast/holdfast.h"

#ifdef __cplusplus
extern "C" {
#endif

/* A binding stops converting after this many seconds, and skips the remaining calls. */
#define HOLDFAST_LONGEST_CONVERSION 0.3

typedef struct holdfast_conversion {
  /* How long it took. The library leaves as long again for converting the results. */
  double seconds;
  /* So many of the last calls have only their `tag`. They end UNAVAILABLE, so a settle must not be
   * among them. */
  size_t skipped;
} holdfast_conversion;

/* For a store with retry_for, a binding converts all calls however long that takes. */
HOLDFAST_API int holdfast_retries(const holdfast_store* store);

/* For an adapter whose callers repeat nothing. This thread's calls on a store that has no retry_for
 * get this one, until it is set to 0. */
HOLDFAST_API holdfast_result holdfast_set_thread_retry_for(double seconds);

/* For an adapter to which an absent key means something. `number` is 1 if `recover --reset-lost`
 * may have erased keys since `mark` was the `now` of such a call, or ever if `mark` is 0. It covers
 * what this handle's holdfast_stat has found so far. A mark also holds in a snapshot, and in
 * the jobs that restore it. */
HOLDFAST_API holdfast_result holdfast_was_reset_since(holdfast_store* store, uint64_t mark,
                                                      uint64_t* now);

/* For a binding's mapping syntax, in which `a = b` must copy all. Like holdfast_get, but an array
 * of 8 to 64 MiB comes with its elements, and takes as long as holdfast_get_array. */
HOLDFAST_API holdfast_result holdfast_get_as_one_value(holdfast_store* store, const char* key,
                                                       size_t key_size);

/* What another process needs in order to open the same data. The texts last as long as the handle.
 */
typedef struct holdfast_source {
  const char* directory; /* Of the job, or of the one snapshot that is open. */
  uint64_t id;           /* Differs for each launch of a job, and for each snapshot. */
  int is_snapshot;
  int is_read_only;
  const char* prefix; /* Of a confined handle. */
  size_t prefix_size;
  double retry_for; /* 0 if calls are not repeated. */
} holdfast_source;

HOLDFAST_API holdfast_result holdfast_source_of(holdfast_store* store, holdfast_source* source);

/* For a format whose values may be larger than one put takes, such as Zarr. Stores the bytes as an
 * array of "u1" in chunks. With `version` it is conditional, like holdfast_put_if. */
HOLDFAST_API holdfast_result holdfast_put_in_chunks(holdfast_store* store, const char* key,
                                                    size_t key_size, const void* bytes, size_t size,
                                                    const uint64_t* version);
/* Whether a value that a get has returned only names an array's chunks. Such a value has at most
 * 128 bytes. */
HOLDFAST_API int holdfast_names_chunks(const void* value, size_t size);

/* For a claim that the binding could not hand to the program, as when a signal's handler raised.
 * The store's next holdfast_ledger_claim of that ledger returns it, if it still stands. */
HOLDFAST_API holdfast_result holdfast_ledger_give_back(holdfast_ledger* ledger,
                                                       const holdfast_claim* claim);

/* Likewise for the position of a record. The store's next append of those bytes returns it. */
HOLDFAST_API holdfast_result holdfast_log_give_back(holdfast_log* log, const void* record,
                                                    size_t size, int64_t position);
/* Likewise for the index of a task. The store's next add of that payload returns it. */
HOLDFAST_API holdfast_result holdfast_ledger_give_back_added(holdfast_ledger* ledger,
                                                             const void* payload, size_t size,
                                                             int64_t index);
/* Another handle, which has read nothing. Each refuses a trim that the other would. */
HOLDFAST_API holdfast_result holdfast_log_new_reader(holdfast_log* log, holdfast_log** reader);

/* For an adapter that knows that a save has failed, and that none of its writers will put to it
 * again. Erases what this handle's life has put of the step, unless that is whole. */
HOLDFAST_API holdfast_result holdfast_checkpoints_give_up(holdfast_checkpoints* checkpoints,
                                                          int64_t step);

/* Waits until the store's background puts have ended, and leaves their failures to later calls.
 * If it is interrupted, they go on. */
HOLDFAST_API holdfast_result holdfast_await_background_puts(holdfast_store* store);

/* Closes where no caller can be told of a failure, as in a destructor. If it ends FAILED, as after
 * a last snapshot that could not be saved, the message goes to stderr, and a process that then
 * exits with status 0 exits with 1 instead. */
HOLDFAST_API void holdfast_close_implicitly(holdfast_store* store);
/* The same for a failure that the language will ignore, as in one of its own exit handlers. */
HOLDFAST_API void holdfast_fail_at_exit(const char* message);
/* Whether such a failure has been printed. A binding that ends the process without C's exit must
 * then give the status 1 itself. */
HOLDFAST_API int holdfast_will_fail_at_exit(void);

/* Otherwise like holdfast_batch, holdfast_start and holdfast_submit. */
HOLDFAST_API holdfast_status holdfast_batch_converted(holdfast_store* store,
                                                      const holdfast_call* calls, size_t count,
                                                      holdfast_conversion conversion,
                                                      holdfast_result* results);
HOLDFAST_API holdfast_result holdfast_start_converted(holdfast_store* store,
                                                      const holdfast_call* calls, size_t count,
                                                      holdfast_conversion conversion,
                                                      holdfast_task** task);
HOLDFAST_API holdfast_result holdfast_submit_converted(holdfast_queue* queue,
                                                       const holdfast_call* calls, size_t count,
                                                       holdfast_conversion conversion);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
