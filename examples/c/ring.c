/* Each rank publishes a block, and reads that of the next rank. */
#include <holdfast/holdfast.h>
#include <stdio.h>
#include <stdlib.h>

static holdfast_result check(holdfast_result result) {
  if (result.status == HOLDFAST_OK) return result;
  fprintf(stderr, "%s: %s\n", holdfast_status_name(result.status), result.message);
  exit(1);
}

int main(void) {
  holdfast_store* store;
  check(holdfast_open(NULL, &store));
  const int rank = holdfast_rank(store);

  char key[32];
  double block[1000];
  for (int i = 0; i < 1000; ++i) block[i] = rank;
  check(holdfast_put(store, key, sprintf(key, "block/%d", rank), block, sizeof block));

  const int next = (rank + 1) % holdfast_size(store);
  holdfast_result item = check(holdfast_wait(store, key, sprintf(key, "block/%d", next), 0, 60));
  printf("rank %d read %zu bytes from rank %d\n", rank, item.size, next);
  holdfast_release(&item);

  check(holdfast_close(store, HOLDFAST_FOREVER));
  holdfast_free(store);
  return 0;
}
