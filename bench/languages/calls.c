/* Rank 0 prints the seconds that COUNT puts, get_intos and gets of SIZE bytes take. */
#include <holdfast/holdfast.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void check(holdfast_result result) {
  if (result.status != HOLDFAST_OK) exit(fprintf(stderr, "%s\n", result.message));
  holdfast_release(&result);
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const size_t size = strtoul(argv[1], NULL, 10);
  const size_t count = strtoul(argv[2], NULL, 10);
  char* block = memset(malloc(size), 'x', size);
  holdfast_store* store;
  check(holdfast_open(NULL, &store));
  for (int op = 0; op < 3 && holdfast_rank(store) == 0; ++op) {
    const double start = now();
    for (size_t i = 0; i < count; ++i) {
      if (op == 0) check(holdfast_put(store, "block", 5, block, size));
      if (op == 1) check(holdfast_get_into(store, "block", 5, block, size));
      if (op == 2) check(holdfast_get(store, "block", 5));
    }
    printf("%f\n", now() - start);
  }
  check(holdfast_close(store, HOLDFAST_FOREVER));
  holdfast_free(store);
  free(block);
}
