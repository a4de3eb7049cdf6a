/* An MPI job that loses rank 0, and finishes with all of its data. */
#include <holdfast/mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static holdfast_result check(holdfast_result result) {
  if (result.status == HOLDFAST_OK) return result;
  fprintf(stderr, "%s\n", result.message);
  exit(1);
}

int main(int argc, char** argv) {
  holdfast_store* store;
  MPI_Init(&argc, &argv);
  check(holdfast_open_mpi(MPI_COMM_WORLD, NULL, &store));
  const int rank = holdfast_rank(store);

  char key[32];
  static double block[100000];
  block[99999] = rank;
  check(holdfast_put(store, key, sprintf(key, "block/%d", rank), block, sizeof block));

  if (check(holdfast_add(store, "ready", 5, 1)).number == holdfast_size(store)) {
    check(holdfast_put(store, "all ready", 9, "", 0));
  }
  if (rank == 0) {
    check(holdfast_wait(store, "all ready", 9, 0, 60));
    raise(SIGKILL);
  }
  while (check(holdfast_down_ranks(store, NULL, 0)).size == 0) usleep(10000);

  double sum = 0;
  for (int other = 0; other < holdfast_size(store); ++other) {
    check(holdfast_get_into(store, key, sprintf(key, "block/%d", other), block, sizeof block));
    sum += block[99999];
  }
  printf("rank %d has every block: sum %.0f\n", rank, sum);
  fflush(stdout);

  check(holdfast_close(store, HOLDFAST_FOREVER));
  holdfast_free(store);
  return 0; /* MPI_Finalize would wait for the dead rank. */
}
