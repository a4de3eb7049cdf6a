/* An MPI job that loses rank 0, and finishes with all of its data. */
#include <holdfast/ensemble.h>
#include <holdfast/mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

static void check(holdfast_result result) {
  if (result.status == HOLDFAST_OK) return;
  fprintf(stderr, "%s\n", result.message);
  exit(1);
}

int main(int argc, char** argv) {
  holdfast_store* store;
  MPI_Init(&argc, &argv);
  check(holdfast_open_mpi(MPI_COMM_WORLD, NULL, &store));
  const int rank = holdfast_rank(store);

  char key[32];
  static double values[250][400];
  holdfast_array block = {values, "f8", HOLDFAST_C_ORDER, 2, {250, 400}};
  values[249][399] = rank;
  check(holdfast_put_array(store, key, sprintf(key, "block/%d", rank), &block));
  check(holdfast_barrier(store, "stored", 6, 60, NULL, 0));
  if (rank == 0) raise(SIGKILL);
  /* Unlike MPI_Barrier, this opens once the missing rank is known to be down. */
  check(holdfast_barrier(store, "survived", 8, 60, NULL, 0));

  double sum = 0;
  for (int other = 0; other < holdfast_size(store); ++other) {
    check(holdfast_get_array(store, key, sprintf(key, "block/%d", other), NULL, 0, &block));
    sum += values[249][399];
  }
  check(holdfast_close(store, HOLDFAST_FOREVER));
  holdfast_free(store);
  printf("rank %d has every block: sum %.0f\n", rank, sum);
  return 0; /* MPI_Finalize would wait for the dead rank. */
}
