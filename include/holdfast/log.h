/* A log that any process appends to and others follow, for C. ensemble.h has the general rules. */
#ifndef HOLDFAST_LOG_H
#define HOLDFAST_LOG_H

/* NOLINTBEGIN(modernize-*): this header is also C. */
#include "holdfast/holdfast.h"

#ifdef __cplusplus
extern "C" {
#endif

#define HOLDFAST_MAX_RECORD_SIZE (16 << 10)

typedef struct holdfast_record {
  int64_t index; /* A position in a log, or a ledger's task. */
  const void* data;
  size_t size;
} holdfast_record;

/* What one read returns, by rising index. It lasts until holdfast_free_records. */
typedef struct holdfast_records {
  const holdfast_record* items;
  size_t count;
  int64_t next; /* The index at which to read on. */
  void* owner;  /* Private. */
} holdfast_records;

/* Needed after a read that is OK, and harmless after any other. `next` stays. */
HOLDFAST_API void holdfast_free_records(holdfast_records* records);

/* Its records have the positions 0, 1, 2 and so on, with no gap. Every reader sees the same. */
typedef struct holdfast_log holdfast_log;

/* A log that nobody has appended to is empty. */
HOLDFAST_API holdfast_result holdfast_log_open(holdfast_store* store, const char* name,
                                               size_t name_size, holdfast_log** log);
/* `number` is the record's position. After an error, the store takes its next append of the same
 * bytes to this log for the repeat, and the log then has the record once. */
HOLDFAST_API holdfast_result holdfast_log_append(holdfast_log* log, const void* record,
                                                 size_t size);
/* Reads 1 to `most` records, from position `from` on. Waits `timeout` seconds for the first, and
 * then ends with TIMEOUT; at the end of a snapshot's log, with NOT_FOUND at once. TRIMMED if record
 * `from` is erased. LOST if the whole log has been erased or lost since this handle last read,
 * which also ends the wait. */
HOLDFAST_API holdfast_result holdfast_log_read(holdfast_log* log, int64_t from, int64_t most,
                                               double timeout, holdfast_records* records);
/* `number` is the position of the first record that is not trimmed, or else the end. */
HOLDFAST_API holdfast_result holdfast_log_first(holdfast_log* log);
/* `number` is the position that the next record will get. */
HOLDFAST_API holdfast_result holdfast_log_end(holdfast_log* log);
/* Erases the records below `before`, which is at most the end. Positions do not change.
 * LOST, with nothing erased, if the log that this handle has used has since been erased or lost.
 * Such a handle can still trim what it has read of the new log, from 0 on. */
HOLDFAST_API holdfast_result holdfast_log_trim(holdfast_log* log, int64_t before);
HOLDFAST_API void holdfast_log_free(holdfast_log* log);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
