/* One rank of measure.py. For each line "RATE SECONDS" it makes that many calls a second, a fifth
 * of them puts, and checks each get. It answers with its failures and each call's time from when it
 * was due. It closes the store at the end of its input. */
#define _GNU_SOURCE
#include <holdfast/holdfast.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { KEYS = 64, UNKNOWN = -1 };

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void sleep_until(double when) {
  struct timespec time = {(time_t)when, (long)((when - (double)(time_t)when) * 1e9)};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
}

static int check(holdfast_result result, int is_right) {
  const int is_answer = result.status == HOLDFAST_OK || result.status == HOLDFAST_NOT_FOUND;
  if (!is_answer || !is_right) fprintf(stderr, "%s\n", is_answer ? "wrong value" : result.message);
  return is_answer && is_right;
}

static int call(holdfast_store* store, long* written) {
  const long index = lrand48() % KEYS;
  char key[32];
  const size_t size = (size_t)snprintf(key, sizeof key, "%d/%ld", holdfast_rank(store), index);
  long value[8] = {0};
  if (lrand48() % 5 == 0) {
    value[0] = 1 + lrand48();
    const int is_stored = check(holdfast_put(store, key, size, value, sizeof value), 1);
    written[index] = is_stored ? value[0] : UNKNOWN;
    return is_stored;
  }
  const holdfast_result got = holdfast_get_into(store, key, size, value, sizeof value);
  return check(got, written[index] == UNKNOWN || value[0] == written[index]);
}

int main(void) {
  holdfast_store* store = NULL;
  const holdfast_result opened = holdfast_open(NULL, &store);
  puts(opened.status == HOLDFAST_OK ? "open" : opened.message);
  fflush(stdout);
  if (opened.status != HOLDFAST_OK) return 1;
  srand48(holdfast_rank(store));
  long written[KEYS] = {0};
  for (char line[64]; fgets(line, sizeof line, stdin) != NULL;) {
    char* rest = NULL;
    const double rate = strtod(line, &rest);
    const double seconds = strtod(rest, NULL);
    const int calls = (int)(rate * seconds);
    double* times = calloc((size_t)calls, sizeof *times);
    const double first = now() + 0.2 + drand48() / rate;
    int failures = 0;
    for (int each = 0; each < calls; ++each) {
      sleep_until(first + each / rate);
      failures += !call(store, written);
      times[each] = now() - (first + each / rate);
    }
    sleep_until(first + seconds + 0.5); /* So that the answers slow no other rank's calls. */
    printf("%d", failures);
    for (int each = 0; each < calls; ++each) printf(" %.6f", times[each]);
    puts("");
    fflush(stdout);
    free(times);
  }
  return holdfast_close(store, 60).status != HOLDFAST_OK;
}
