/* Holdfast's C API: a key/value store that lives in a parallel job and outlives its failing nodes.
 *
 * Keys     are 1 to 1,024 bytes and values 0 bytes to 64 MiB; both may hold any bytes. Inputs are
 *          copied before a function returns, so the caller may reuse them at once. A key that
 *          contains "\0holdfast1/" is the library's own, and cannot be written or erased.
 * Versions are above 0. They rise with each write of a key and never repeat, even after an erase.
 * Time     is in seconds. Every function returns within 2 s, unless it takes a longer timeout,
 *          hands this rank's copies over, or the store has `retry_for`.
 * Threads  may share every handle. Only a *_free function must not race with other uses of its
 *          handle. Handles may be freed in any order; once the store has closed or been freed,
 *          calls end with HOLDFAST_CLOSED. So do calls in a child made by fork().
 *          pthread_cancel takes effect only in waits for a key, task, queue, barrier or claim.
 *          A thread's floating-point traps and modes do not apply, and its flags do not change.
 * The library never aborts or writes to stdout. It installs a signal handler only under `holdfast
 * launch`: one for SIGTERM, in front of the program's own, which delays the rank's exit until the
 * job is saved (docs/sigterm.md). */
#ifndef HOLDFAST_HOLDFAST_H
#define HOLDFAST_HOLDFAST_H

/* NOLINTBEGIN(modernize-*): this header is also C. */
#include <math.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#ifdef __cplusplus
extern "C" {
#endif

#define HOLDFAST_API __attribute__((visibility("default")))
#define HOLDFAST_MAX_KEY_SIZE 1024
#define HOLDFAST_MAX_VALUE_SIZE (64 << 20)
#define HOLDFAST_MAX_BATCH (1 << 17)     /* Calls in one batch, task or submit. */
#define HOLDFAST_MAX_IN_FLIGHT (1 << 17) /* Uncollected calls in one queue. */
#define HOLDFAST_FOREVER HUGE_VAL        /* A timeout that never ends. */
#define HOLDFAST_NO_RETRY (-HUGE_VAL)    /* A `retry_for` of 0, whatever the environment says. */

/* ---- Results ---- */

typedef enum holdfast_status {
  HOLDFAST_OK = 0,
  HOLDFAST_NOT_FOUND = 1,   /* There is no such key. As certain as any other answer. */
  HOLDFAST_TIMEOUT = 2,     /* What was waited for has not happened yet. */
  HOLDFAST_CONFLICT = 3,    /* Nothing changed; `version` is the current one, or 0 if absent. */
  HOLDFAST_UNAVAILABLE = 4, /* No safe answer in time. A write did not happen and never will. */
  HOLDFAST_UNKNOWN = 5,     /* A write may have happened: pass `ticket` to holdfast_settle. */
  HOLDFAST_CANCELLED = 6,   /* The settled write did not happen and never will. */
  HOLDFAST_FULL = 7,        /* The memory budget is used up; nothing changed. */
  HOLDFAST_INVALID_ARGUMENT = 8,
  HOLDFAST_CLOSED = 9,
  HOLDFAST_FAILED = 10,      /* The system refused something: a file, a port, memory. */
  HOLDFAST_INTERRUPTED = 11, /* The options' `interrupted` function asked to stop waiting. */
  HOLDFAST_LOST = 12, /* Like UNAVAILABLE, but every copy is gone, so repeating will not help. */
  HOLDFAST_TASK_FAILED = 13, /* A ledger has set a task aside, as its owners crashed. */
  HOLDFAST_RETIRED = 14,     /* The ledger's tasks and results are erased. */
  HOLDFAST_TRIMMED = 15      /* The record has been erased from the front of its log. */
} holdfast_status;

/* What a function did. Fields that a function does not mention are 0. */
typedef struct holdfast_result {
  holdfast_status status;
  /* The cause and what to do next, or "" with HOLDFAST_OK. It belongs to the library, and lasts at
   * least until this thread's next call. */
  const char* message;
  uint64_t version;
  int64_t number;
  uint64_t ticket;
  const void* value; /* `size` read-only bytes, which last until holdfast_release. */
  size_t size;
  uint64_t tag; /* That of the holdfast_call. */
  void* owner;  /* Private. Set only when `value` is. */
} holdfast_result;

/* Frees a result's value. Needed after a successful get or wait, and harmless on any result. */
HOLDFAST_API void holdfast_release(holdfast_result* result);
/* The status as a word, such as "conflict". */
HOLDFAST_API const char* holdfast_status_name(holdfast_status status);
/* The library's version, such as "0.1.0". */
HOLDFAST_API const char* holdfast_version(void);

/* ---- Opening and closing ---- */

/* Start from holdfast_default_options(). A field left as it is there (NULL, 0, or -1 for the rank)
 * or set to "" is read from the environment variable of the same name, such as HOLDFAST_DIR, or
 * else chosen. */
typedef struct holdfast_options {
  const char* dir; /* A directory that all ranks can write, where they find each other. */
  int rank;        /* Else from the launcher (docs/launchers.md), like the size. */
  int size;
  const char* node;     /* Ranks that share it crash together. Else see docs/topology.md. */
  const char* domain;   /* The chassis. Else from `topology`, else from Slurm. */
  const char* topology; /* A file of hosts and their domains. */
  const char* address;  /* The address or interface to listen on. */
  const char* ports;    /* The ports to choose from, such as "9000-9999". */
  int copies;           /* Of each key, 3 to 8. Else chosen from the job's size. */
  const char* memory;   /* This rank's budget, such as "4GiB". Else a share of the node's. */
  int links;            /* This rank's budget of connections. Else 384. */
  const char* restore;  /* A snapshot to load before open returns. */
  const char* unused;   /* Ignored. */
  const char* log;      /* Where the job's events go: "stderr", or else "off". */
  double timeout;       /* How long open and attach wait for the job. Else 300 and 5. */

  /* Lets ranks meet without `dir`, as holdfast/mpi.h does. Like MPI_Allgather, it puts the `size`
   * bytes of each rank's `mine` into `all` in rank order, and returns 0 if it did. Only open calls
   * it. Set `rank` and `size` with it. Guests and restarted ranks still need `dir`. */
  int (*all_gather)(void* context, const void* mine, void* all, size_t size);
  /* Called about ten times a second on a thread that blocks in a function with a timeout of its
   * own. If it returns non-zero, that function ends with HOLDFAST_INTERRUPTED. */
  int (*interrupted)(void* context);
  void* context; /* Passed to both. */

  /* For so many seconds from its start a call waits, is repeated and is settled by the library, and
   * only then ends UNAVAILABLE or UNKNOWN. A write still happens at most once. An interruption ends
   * it sooner, as INTERRUPTED or UNKNOWN. Else 0, which keeps every call within 2 s.
   * CONFLICT, FULL, LOST and CLOSED still come at once. A wait may take this much longer than its
   * timeout, and a guest's call 0.2 s more. */
  double retry_for;
} holdfast_options;

typedef struct holdfast_store holdfast_store;

static inline holdfast_options holdfast_unset_options(void) {
  holdfast_options options;
  memset(&options, 0, sizeof options);
  options.rank = -1;
  return options;
}
#define holdfast_default_options() holdfast_unset_options()

/* Makes this process a rank of the job. Collective, like MPI_Init, except that a rank that is
 * started again rejoins alone. `options` may be NULL. On failure *store is NULL. */
HOLDFAST_API holdfast_result holdfast_open(const holdfast_options* options, holdfast_store** store);
/* Connects to the running job in `dir` as a guest, which makes calls but stores nothing. */
HOLDFAST_API holdfast_result holdfast_attach(const holdfast_options* options,
                                             holdfast_store** store);
/* Later releases add options at the end, so both calls tell the library how many the program has.
 */
HOLDFAST_API holdfast_result holdfast_open_sized(const holdfast_options* options, size_t size,
                                                 holdfast_store** store);
HOLDFAST_API holdfast_result holdfast_attach_sized(const holdfast_options* options, size_t size,
                                                   holdfast_store** store);
#define holdfast_open(options, store) holdfast_open_sized(options, sizeof(holdfast_options), store)
#define holdfast_attach(options, store) \
  holdfast_attach_sized(options, sizeof(holdfast_options), store)

/* Opens a snapshot, or the newest in a directory of them, with no job. Gets and scans work, also of
 * arrays and checkpoints, and take as long as the disk does. Other calls are INVALID_ARGUMENT. */
HOLDFAST_API holdfast_result holdfast_open_snapshot(const char* path, holdfast_store** store);
/* Keeps serving until every rank has called it or is gone, and then stops. A silent rank is awaited
 * for 30 s, and a job without a council may need `holdfast recover` first (docs/recovery.md).
 * Collective, like MPI_Finalize, except for a guest. New calls end with HOLDFAST_CLOSED at once,
 * and so does holdfast_wait; other calls under way finish first. After a timeout or an interruption
 * the rank begins to leave, and another close waits for that. Closing a closed store does nothing,
 * but is FAILED again if the job lacks its last snapshot.
 *
 * However a store ends, a failure of that snapshot or of a background put that no call has returned
 * goes to stderr, and an exit with 0 becomes one with 1. So does one that an exit handler is told.
 */
HOLDFAST_API holdfast_result holdfast_close(holdfast_store* store, double timeout);
/* Hands this rank's copies to others and stops. They see it as down at once. For as long as none
 * can take its copies, or the others are on under three nodes or two domains, it serves on, as in
 * holdfast_close. So they must not wait for it to return. A process that exits with the store open
 * does the same. If the wait is interrupted, the rank goes on leaving. */
HOLDFAST_API void holdfast_leave(holdfast_store* store);
/* The same for a program that has failed and must end. If the hand-over is not done in 5 s, it
 * stops as soon as it has no council seat, each of its copies has another holder that is up, and no
 * last snapshot is being saved. So does a process that exits with a status other than 0. If that
 * leaves under three nodes or two domains, reads go on, and writes are UNAVAILABLE until the rank
 * is started again or you run `holdfast recover`.
 *
 * After such an exit, a close in an exit handler or a static destructor leaves too. So does a close
 * in a handler that was added late, if the exiting thread is not the one that opened, as it cannot
 * learn the status. Exiting from a signal handler counts as a crash if the signal interrupted the
 * library's work on the rank. */
HOLDFAST_API void holdfast_leave_after_error(holdfast_store* store);
/* Frees the handle, leaving first if it has not closed. Like every *_free, it accepts NULL. */
HOLDFAST_API void holdfast_free(holdfast_store* store);

/* Makes another handle of the store, for a component that must stay out of the others' way.
 * `prefix`, such as "diag/", goes before every key, name and prefix that the handle is given, and
 * counts towards their limits. Scans leave it off. It has 0 to 899 bytes, and no NUL. With one,
 * holdfast_snapshot is INVALID_ARGUMENT. With `read_only`, so is every call that would write.
 * A handle that is made from this one has its limits too. Closing, leaving or freeing it ends only
 * the handle, and `store` must stay open for it to work. */
HOLDFAST_API holdfast_result holdfast_confine(holdfast_store* store, const char* prefix,
                                              size_t prefix_size, int read_only,
                                              holdfast_store** confined);

HOLDFAST_API int holdfast_rank(const holdfast_store* store); /* -1 for a guest. */
HOLDFAST_API int holdfast_size(const holdfast_store* store);
/* Writes up to `capacity` of the ranks that are down, in rising order; `size` counts them all.
 * A rank that was only paused comes back, so take over its work with holdfast_put_if. */
HOLDFAST_API holdfast_result holdfast_down_ranks(holdfast_store* store, int* ranks,
                                                 size_t capacity);

/* Tells `holdfast launch --hung-after` that this process's member makes progress. It sends no call,
 * and does nothing in any other process. */
HOLDFAST_API holdfast_result holdfast_alive(holdfast_store* store);

typedef enum holdfast_member_state {
  HOLDFAST_MEMBER_RUNNING,
  HOLDFAST_MEMBER_RESTARTING,
  HOLDFAST_MEMBER_DONE, /* It has exited with 0. */
  HOLDFAST_MEMBER_GIVEN_UP
} holdfast_member_state;

typedef struct holdfast_member {
  holdfast_member_state state;
  int program; /* Its HOLDFAST_PROGRAM, */
  int number;  /* and its HOLDFAST_MEMBER. */
  int restarts;
  int failures; /* Since it last saved a higher step. */
  int has_step;
  int64_t step; /* Its newest whole checkpoint, or the one that it has resumed from. */
  double age;   /* Seconds since its last progress. */
} holdfast_member;

/* Writes up to `capacity` of the members that `holdfast launch --members` runs with this store, in
 * order; `size` counts them all, and is 0 in any other job. There are never more than ranks. It
 * reads a file that is a few seconds behind, so call it at most once a second. A member that is
 * done or given up stays so, unless the whole store goes back to a snapshot. */
HOLDFAST_API holdfast_result holdfast_members(holdfast_store* store, holdfast_member* members,
                                              size_t capacity);
HOLDFAST_API const char* holdfast_member_state_name(holdfast_member_state state);

/* Like holdfast_get, for the text of `holdfast status --json`. It asks every rank twice, and
 * measures rates over the `interval` between.
 *
 * Besides the verdict, it has these sections:
 * - job: ranks, nodes, domains, copies, view, closing, restoring, domains_known, on_one_host.
 * - ranks: up and down in the view, and not_answering among those up. down_by_domain has the nodes,
 *   and their silent and dead ranks. A silent rank may return with its data.
 * - silent: what to name to `holdfast recover`, as nodes and ranks_on_other_nodes. whole_domains
 *   and nodes_outside_those name the same nodes more briefly.
 * - council: seats, and how many are up. A failover needs a majority. short_of_seats: it has yet
 *   to take in ranks with which it would outlast more crashes, so the job is not safe.
 * - ranges: short_of_copies, filling (serving while older keys are copied), in_one_domain,
 *   unavailable, lost, in_doubt (perhaps lost), undecidable (perhaps out of date), refusing_values
 *   (for lack of room), refusing_writes (as too many ranks have gone), fewest_copies,
 *   missing_copies. A copy counts only if its rank has just answered, and for fewest_copies and
 *   survives only if it is not benched.
 * - survives: how many more nodes may die with no loss, and whether any_domain may.
 *   five_percent_loss_chance is an upper bound for five_percent_nodes dying at once.
 * - ensemble: only under `holdfast launch --members`, as its members.json.
 * - repair: copies_under_way, copies_benched, bytes_per_second.
 * - data: keys and bytes, counting one copy.
 * - memory: used_bytes, budget_bytes, fullest_rank_ratio, full_ranks (within 1% of what writes may
 *   fill), full_writes_per_second.
 * - snapshots: directory, every_seconds, saved, unsaved_seconds, failing with its error, and
 *   overdue (after twice the usual time between two, plus 10 s).
 * - slow_calls: those under way for over 0.25 s, as awaiting_answer and awaiting_turn. The oldest
 *   has its seconds, range, nodes and nodes_not_answering.
 * - calls: reads_per_second, writes_per_second, errors_per_second, read_bytes_per_second,
 *   written_bytes_per_second, and p50_microseconds and p99_microseconds, which are rounded up to a
 *   power of two.
 * - trouble: slow_nodes, full_nodes and hot_keys, as `holdfast top` shows them.
 * For Prometheus, each number is named holdfast_SECTION_FIELD, with times in seconds. */
HOLDFAST_API holdfast_result holdfast_status_json(holdfast_store* store, double interval);

/* ---- One key. Every key is linearizable. Any write may end FULL or UNKNOWN, and any call
 * UNAVAILABLE, LOST, INVALID_ARGUMENT or CLOSED. A write that is OK sets `version` to the new one.
 * ----
 */

/* OK with `value`, `size` and `version`, or NOT_FOUND. */
HOLDFAST_API holdfast_result holdfast_get(holdfast_store* store, const char* key, size_t key_size);
/* Like holdfast_get, but the value goes to the start of `buffer` and there is nothing to release.
 * If it does not fit: INVALID_ARGUMENT, `size` is what it needs, and `buffer` is unchanged. */
HOLDFAST_API holdfast_result holdfast_get_into(holdfast_store* store, const char* key,
                                               size_t key_size, void* buffer, size_t capacity);
/* Like those two, for up to `size` or `capacity` bytes from `offset`. Only they travel, and they
 * are all of one version. A negative offset, of up to 64 MiB, counts from the end. A range is
 * clipped to the value: `size` is what was read, and `number` the size of the whole value. Of an
 * array up to 8 MiB both count only the elements, unless 0 bytes are asked for. */
HOLDFAST_API holdfast_result holdfast_get_range(holdfast_store* store, const char* key,
                                                size_t key_size, int64_t offset, size_t size);
HOLDFAST_API holdfast_result holdfast_get_range_into(holdfast_store* store, const char* key,
                                                     size_t key_size, int64_t offset, void* buffer,
                                                     size_t capacity);
HOLDFAST_API holdfast_result holdfast_put(holdfast_store* store, const char* key, size_t key_size,
                                          const void* value, size_t value_size);
/* Puts only if the key is at `version`, or absent if that is 0. Else CONFLICT. */
HOLDFAST_API holdfast_result holdfast_put_if(holdfast_store* store, const char* key,
                                             size_t key_size, const void* value, size_t value_size,
                                             uint64_t version);
/* OK, or NOT_FOUND if there was nothing to erase. */
HOLDFAST_API holdfast_result holdfast_erase(holdfast_store* store, const char* key,
                                            size_t key_size);
/* Erases only if the key is at `version`. Else CONFLICT. */
HOLDFAST_API holdfast_result holdfast_erase_if(holdfast_store* store, const char* key,
                                               size_t key_size, uint64_t version);
/* Adds to a counter, which is a signed value of 8 little-endian bytes and 0 if absent. `number` is
 * the new count. INVALID_ARGUMENT if the value has another size or the sum would overflow. */
HOLDFAST_API holdfast_result holdfast_add(holdfast_store* store, const char* key, size_t key_size,
                                          int64_t amount);
/* Like holdfast_get, once the key exists with a version above `newer_than`. It does not poll, and
 * survives failovers. TIMEOUT means that at some moment during the call the key was not newer.
 * A timeout of up to 2 s ends by 1.8 s, so that the call keeps within 2 s.
 *
 * A rank has at most 131,072 waits, with those of its guests, and a guest 16,384. More end
 * UNAVAILABLE. A guest that was paused may take 1.8 s after waking to read a wait's answer. */
HOLDFAST_API holdfast_result holdfast_wait(holdfast_store* store, const char* key, size_t key_size,
                                           uint64_t newer_than, double timeout);
/* Like holdfast_wait, but the value does not travel: OK with `version`, and its size as `number`.
 */
HOLDFAST_API holdfast_result holdfast_wait_version(holdfast_store* store, const char* key,
                                                   size_t key_size, uint64_t newer_than,
                                                   double timeout);
/* The result of a write that this store reported as UNKNOWN: what it would have returned, or
 * CANCELLED. UNKNOWN again, and never UNAVAILABLE, means that nobody can tell yet; ask again.
 * INVALID_ARGUMENT is final: the ticket is another store's, too old, or from before a reset of its
 * key. Only the key can tell then. The calls of ensemble.h give no ticket.
 *
 * A process can settle its newest 262,144 unknown writes. A guest's ticket outlives the rank that
 * the write went through, until that rank has been restarted four times or has served about 1,000
 * more writing guests. A guest counts again after each UNKNOWN. */
HOLDFAST_API holdfast_result holdfast_settle(holdfast_store* store, uint64_t ticket);

/* ---- Many calls at once. Each has its own result, and they take effect in no set order. ---- */

typedef enum holdfast_op {
  HOLDFAST_GET = 0,
  HOLDFAST_GET_INTO = 1,
  HOLDFAST_PUT = 2,
  HOLDFAST_PUT_IF = 3,
  HOLDFAST_ERASE = 4,
  HOLDFAST_ERASE_IF = 5,
  HOLDFAST_ADD = 6,
  HOLDFAST_WAIT = 7,
  HOLDFAST_SETTLE = 8,
  HOLDFAST_GET_RANGE = 9,
  HOLDFAST_GET_RANGE_INTO = 10,
  HOLDFAST_WAIT_VERSION = 11
} holdfast_op;

/* The arguments of one of the functions above. Set the fields that it lacks to 0. */
typedef struct holdfast_call {
  holdfast_op op;
  const char* key;
  size_t key_size;
  const void* value;
  size_t value_size;
  void* buffer;     /* Must last until the result is handed over, or its task or queue is freed. */
  size_t capacity;  /* For a range, `size`. */
  uint64_t version; /* For a wait, `newer_than`. */
  int64_t amount;   /* For a range, `offset`. */
  uint64_t ticket;
  double timeout;
  uint64_t tag; /* The caller's own, copied to the result. */
} holdfast_call;

typedef struct holdfast_bytes {
  const char* data;
  size_t size;
} holdfast_bytes;

/* Makes the one call that `call` describes. */
HOLDFAST_API holdfast_result holdfast_run(holdfast_store* store, const holdfast_call* call);
/* These three always fill `count` results, and return the status of the first that is neither OK
 * nor NOT_FOUND, else OK. Calls that cannot start in time, in a huge batch, end UNAVAILABLE. */
HOLDFAST_API holdfast_status holdfast_batch(holdfast_store* store, const holdfast_call* calls,
                                            size_t count, holdfast_result* results);
HOLDFAST_API holdfast_status holdfast_get_many(holdfast_store* store, const holdfast_bytes* keys,
                                               size_t count, holdfast_result* results);
HOLDFAST_API holdfast_status holdfast_put_many(holdfast_store* store, const holdfast_bytes* keys,
                                               const holdfast_bytes* values, size_t count,
                                               holdfast_result* results);

/* ---- Tasks: work that goes on in the background. On failure *task is NULL. ---- */

typedef struct holdfast_task holdfast_task;

/* Starts a batch, and does not wait for it. The task is OK once every call has a result. While
 * calls under way fill their share of the memory budget, or the rank is overloaded, this and
 * holdfast_submit wait for room; calls that find none in time end UNAVAILABLE.
 *
 * Calls for a range that is down end at once beyond 2,048 calls or 1/32 of the budget; with
 * `retry_for` they keep their share of memory, and others may wait for it. A large get that is
 * repeated within 2 s, or a put of the same bytes within 30 s, goes on from where it stopped. A
 * large put that is not repeated may hold back others of its size for 10 s. */
HOLDFAST_API holdfast_result holdfast_start(holdfast_store* store, const holdfast_call* calls,
                                            size_t count, holdfast_task** task);
/* Erases the keys that start with `prefix`, which must not be empty. It is not atomic: a key that
 * is written meanwhile may stay. A ledger, a log and checkpoints go whole, even if they are in use.
 * `number` counts the keys erased. After an error, repeat it. */
HOLDFAST_API holdfast_result holdfast_erase_prefix(holdfast_store* store, const char* prefix,
                                                   size_t prefix_size, holdfast_task** task);
/* Saves the store in the new directory `path` while the job runs; one rank asks. The snapshot is
 * one instant, with every write acknowledged before this call, and appears whole or not at all. */
HOLDFAST_API holdfast_result holdfast_snapshot(holdfast_store* store, const char* path,
                                               holdfast_task** task);
/* The same for the keys that start with `prefix`, which must not be empty. The snapshot is marked
 * as partial: a job starts from it only if it is named, and it cannot be called snapshot-NUMBER. It
 * shares no file with another. A confined handle's keys are saved under their whole names. */
HOLDFAST_API holdfast_result holdfast_snapshot_prefix(holdfast_store* store, const char* path,
                                                      const char* prefix, size_t prefix_size,
                                                      holdfast_task** task);
/* Non-zero once the task has ended, well or badly. */
HOLDFAST_API int holdfast_task_done(holdfast_task* task);
/* How the task ended, or TIMEOUT if it still runs. May be repeated. */
HOLDFAST_API holdfast_result holdfast_task_wait(holdfast_task* task, double timeout);
/* Hands over the results of a started batch that is done, in the order of its calls. Once only. */
HOLDFAST_API holdfast_result holdfast_task_results(holdfast_task* task, holdfast_result* results,
                                                   size_t capacity);
/* Cancels the task's waits. Other work goes on, and holdfast_close waits for it. */
HOLDFAST_API void holdfast_task_free(holdfast_task* task);

/* ---- Queues: keep many calls in flight, and collect whichever finish. ---- */

typedef struct holdfast_queue holdfast_queue;

HOLDFAST_API holdfast_result holdfast_queue_create(holdfast_store* store, holdfast_queue** queue);
/* Starts the calls as holdfast_start does, or on an error none. Each yields one result, which
 * carries its `tag`. Calls that are submitted together share messages and system calls.
 *
 * It waits for room only until the deadline of the oldest call that has not been collected. So a
 * program that submits and collects by turns has each result within 2 s. Successes stop counting
 * once they have been left for longer, or after three submits without a collect. With `retry_for`,
 * each submit has that long. */
HOLDFAST_API holdfast_result holdfast_submit(holdfast_queue* queue, const holdfast_call* calls,
                                             size_t count);
/* Waits until a call has finished, and hands over up to `capacity` results; `size` counts them.
 * TIMEOUT if none finished in time; OK with no results if none is in flight. From within the
 * `interrupted` callback of a submit, the calls that it has yet to start are not in flight. */
HOLDFAST_API holdfast_result holdfast_collect(holdfast_queue* queue, holdfast_result* results,
                                              size_t capacity, double timeout);
/* Cancels its waits, and drops the results that were not collected. Writes may still happen. */
HOLDFAST_API void holdfast_queue_free(holdfast_queue* queue);

/* ---- Scans ---- */

typedef struct holdfast_cursor holdfast_cursor;

typedef struct holdfast_entry {
  const char* key; /* Followed by a NUL that `key_size` does not count. */
  size_t key_size;
  uint64_t version;
} holdfast_entry;

/* Lists the keys that start with `prefix`, which may be empty, in no set order. A key that exists
 * throughout appears exactly once; one that is added or erased meanwhile at most once. */
HOLDFAST_API holdfast_result holdfast_scan(holdfast_store* store, const char* prefix,
                                           size_t prefix_size, holdfast_cursor** cursor);
/* Lists one level, as of a directory: the keys that have no '/' after `prefix`, and the folders of
 * the others. A folder is a key up to and with that '/', and has version 0. It appears at most
 * once, and for certain if one of its keys exists throughout. */
HOLDFAST_API holdfast_result holdfast_scan_level(holdfast_store* store, const char* prefix,
                                                 size_t prefix_size, holdfast_cursor** cursor);
/* OK with a page of `size` entries, perhaps none, that last until the cursor's next use; NOT_FOUND
 * once every key has been listed. After UNAVAILABLE, another call carries on where it stopped. */
HOLDFAST_API holdfast_result holdfast_cursor_next(holdfast_cursor* cursor,
                                                  const holdfast_entry** entries);
HOLDFAST_API void holdfast_cursor_free(holdfast_cursor* cursor);

/* ---- Memory beyond the budget ----
 *
 * A rank may use this much on top of `memory`. For values of up to 8 MiB, the first six come to
 * about 200 MiB and a tenth of its data. Each further MiB of the largest value can add 6 MiB, and
 * two for each copy.
 * - Two large values of its own calls, so that any size fits any budget: 64 MiB each.
 * - Other ranks' large values under way: 32 MiB, and one or two values for each range it holds.
 * - Old values that slow readers are still getting: 8 MiB and one value. Answers that it carries
 *   round a cut link: 32 MiB or one value.
 * - The pieces of failed puts, for 30 s: 16 MiB or one value.
 * - Freed memory, kept for a second: 40 MiB, the largest value or 1/32 of the data.
 * - Gaps between stored values: about 2 MiB and 1/16 of the data.
 * - Slices on their way to readers: 4 to 32 MiB for each range that it leads.
 * - Its guests' large values under way: two values. The pieces of their failed puts: 16 MiB or one
 *   value.
 * - The last copy of a checkpoint's part, for the next one: 40 MiB, also in a guest.
 * - Each guest's small calls: 2 MiB. The guest's own process holds up to 128 MiB of calls.
 * - Small messages for a slow or silent peer: 32 MiB for each such link.
 * - The latest results of each rank that has written to a range, so that writes happen once: about
 *   12 MB at 16,000 ranks.
 * - Waits, and results that you have not collected or released.
 * - In a forked child that does not exec, the small values that the rank held or had read.
 *
 * To outlive a refused allocation, each process reserves 32 MiB of addresses, and installs a C++
 * new handler that passes the program's own failures on. Once under 128 MiB of addresses are left,
 * it limits malloc to one arena. Under mlockall, add MCL_ONFAULT, or the reserve and the room for
 * large values, which is mapped 128 MiB at a time, use real memory. */

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
