/* Rank 0 prints the seconds that COUNT calls of each kind take, on SIZE bytes. costs.py names them.
 */
#include <holdfast/ensemble.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { kKeys = 6 };
enum { kBarrier, kPut, kGetInto, kGet, kPutArray, kGetArray, kSave, kLoad, kLatest };
enum { kPutIf = kLatest + 1, kAdd, kClaim, kClaimAndFinish, kStart, kStartFields };
enum { kPutFields = kStartFields + 1, kGetField, kGetFile, kGetBytes, kNames, kParts, kPutFile };
enum { kResults = kPutFile + 1, kAppend, kRead, kTrim, kSlice, kStat, kConfine, kConfinedPut };
enum { kRange = kConfinedPut + 1, kRangeInto, kWaitVersion, kKinds };

static holdfast_store* store;
static holdfast_store* inner;
static holdfast_checkpoints* saved;
static holdfast_fields* fields;
static holdfast_ledger* ledger;
static holdfast_log* output;
static int64_t first_done;
static holdfast_array array = {.type = "i1", .dimensions = 1};
static int64_t step;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void check(holdfast_result result) {
  if (result.status != HOLDFAST_OK) exit(fprintf(stderr, "%s\n", result.message));
  holdfast_release(&result);
}

static holdfast_result call_on_records(int kind, long number, size_t size) {
  const size_t most = HOLDFAST_MAX_RECORD_SIZE;
  if (kind == kAppend) return holdfast_log_append(output, array.data, size < most ? size : most);
  if (kind == kTrim) return holdfast_log_trim(output, number + 1);
  holdfast_records records;
  const holdfast_result result =
      kind == kRead ? holdfast_log_read(output, 0, 6, 0, &records)
                    : holdfast_ledger_results(ledger, first_done, first_done + 6, &records);
  holdfast_free_records(&records);
  return result;
}

static holdfast_result call_on_parts(int kind, const char* key, size_t size) {
  const holdfast_slice slice = {HOLDFAST_RANGE, 50, 150, 1};
  holdfast_array part = {.data = array.data, .dimensions = 1, .shape = {100}};
  if (kind == kSlice) return holdfast_get_array(store, key, 2, &slice, 1, &part);
  if (kind == kStat) return holdfast_stat(store, key, 2, &part);
  if (kind == kConfinedPut) return holdfast_put(inner, key, 2, array.data, size);
  if (kind == kRange) return holdfast_get_range(inner, key, 2, 50, 100);
  if (kind == kRangeInto) return holdfast_get_range_into(inner, key, 2, 50, array.data, size / 2);
  if (kind == kWaitVersion) return holdfast_wait_version(inner, key, 2, 0, 2);
  holdfast_store* other = NULL;
  const holdfast_result result = holdfast_confine(store, "c/", 2, 0, &other);
  holdfast_free(other);
  return result;
}

static holdfast_result call_on_fields(int kind) {
  if (kind == kStart) return holdfast_checkpoints_start_put(saved, ++step, 0, &array);
  if (kind == kGetField)
    return holdfast_checkpoints_get_field(saved, step, 0, "h", 1, NULL, 0, &array);
  if (kind == kGetFile) return holdfast_checkpoints_get_file(saved, step, 0, "restart", "h", 1);
  if (kind == kGetBytes) return holdfast_checkpoints_get_bytes(saved, step, 0, "note", 4);
  if (kind == kNames) return holdfast_checkpoints_field_names(saved, step, 0);
  if (kind == kParts) return holdfast_checkpoints_parts_of(saved, step);
  if (kind == kPutFile) return holdfast_checkpoints_put_file(saved, ++step, 0, "restart");
  holdfast_fields_add(fields, "h", 1, &array);
  holdfast_fields_add_bytes(fields, "note", 4, "calm", 4);
  if (kind == kPutFields) return holdfast_checkpoints_put_fields(saved, ++step, 0, fields);
  return holdfast_checkpoints_start_put_fields(saved, ++step, 0, fields);
}

/* Returns the seconds that it has waited. */
static double await_background(int kind) {
  if (kind != kStart && kind != kStartFields) return 0;
  const double started = now();
  check(holdfast_checkpoints_wait(saved, HOLDFAST_FOREVER));
  return now() - started;
}

static holdfast_result call(int kind, long number) {
  if (kind >= kStart && kind <= kPutFile) return call_on_fields(kind);
  const char key[] = {'k', (char)('0' + number % kKeys)};
  const size_t size = (size_t)array.shape[0];
  char name[24];
  const int is_named = kind == kBarrier || kind == kPutIf;
  const size_t length = is_named ? (size_t)snprintf(name, sizeof name, "%ld", number) : 0;
  holdfast_claim claim;
  if (kind == kBarrier) return holdfast_barrier(store, name, length, HOLDFAST_FOREVER, NULL, 0);
  if (kind == kPut) return holdfast_put(store, key, 2, array.data, size);
  if (kind == kGetInto) return holdfast_get_into(store, key, 2, array.data, size);
  if (kind == kGet) return holdfast_get(store, key, 2);
  if (kind == kPutArray) return holdfast_put_array(store, key, 2, &array);
  if (kind == kGetArray) return holdfast_get_array(store, key, 2, NULL, 0, &array);
  if (kind == kSave) return holdfast_checkpoints_put(saved, ++step, 0, &array);
  if (kind == kLoad) return holdfast_checkpoints_get(saved, step, 0, NULL, 0, &array);
  if (kind == kLatest) return holdfast_checkpoints_latest(saved);
  if (kind == kPutIf) return holdfast_put_if(store, name, length, "mine", 4, 0);
  if (kind == kAdd) return holdfast_add(store, "count", 5, 1);
  if (kind == kClaim) return holdfast_ledger_claim(ledger, &claim);
  if (kind >= kSlice) return call_on_parts(kind, key, size);
  if (kind >= kResults) return call_on_records(kind, number, size);
  check(holdfast_ledger_claim(ledger, &claim));
  return holdfast_ledger_finish(ledger, &claim, "done", 4);
}

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  const int is_guest = argc > 3;
  const size_t size = strtoul(argv[1], NULL, 10);
  const long count = strtol(argv[2], NULL, 10);
  array.shape[0] = (int64_t)size;
  array.data = memset(malloc(size), 'x', size);
  check(is_guest ? holdfast_attach(NULL, &store) : holdfast_open(NULL, &store));
  check(holdfast_checkpoints_open(store, "saved", 5, 1, 2, &saved));
  check(holdfast_ledger_open(store, "tasks", 5, 40000000, 600, &ledger));
  check(holdfast_fields_create(&fields));
  check(holdfast_log_open(store, "log", 3, &output));
  check(holdfast_confine(store, "c/", 2, 0, &inner));
  first_done = kKeys + count;
  for (int kind = is_guest; kind < (holdfast_rank(store) <= 0 ? kKinds : 1); ++kind) {
    for (long number = 0; number < kKeys; ++number) check(call(kind, number));
    await_background(kind);
    double start = now();
    for (long number = kKeys; number < kKeys + count; ++number) {
      check(call(kind, number));
      start += await_background(kind);
    }
    if (holdfast_rank(store) <= 0) printf("%f\n", now() - start);
  }
  holdfast_checkpoints_free(saved);
  holdfast_fields_free(fields);
  holdfast_ledger_free(ledger);
  holdfast_log_free(output);
  holdfast_free(inner);
  check(holdfast_close(store, HOLDFAST_FOREVER));
  holdfast_free(store);
  free(array.data);
}
