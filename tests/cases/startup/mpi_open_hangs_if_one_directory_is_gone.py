"""With MPI, if one rank's working directory has been removed, its `open` fails without telling the
others, which hang in theirs far beyond HOLDFAST_TIMEOUT.

HOLDFAST_DIR is a relative path. With --control the rank has a misspelt HOLDFAST_LOG instead.
"""

import os
import subprocess
import tempfile

import compiled
from place import CONTROL, environment, verdict

PROGRAM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include "holdfast/mpi.h"
int main(int count, char** words) {
  int rank;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 2) %s;
  holdfast_store* store;
  printf("rank %%d: %%s\n", rank, holdfast_open_mpi(MPI_COMM_WORLD, NULL, &store).message);
  fflush(stdout);
  if (store != NULL) holdfast_close(store, 5);
  return MPI_Finalize();
}
""" % ('setenv("HOLDFAST_LOG", "of", 1)' if CONTROL else 'chdir("scratch"), rmdir("../scratch")')

with tempfile.TemporaryDirectory() as folder:
    program = compiled.build(folder, "model.c", PROGRAM, compiler="mpicc.mpich")
    os.mkdir(folder + "/scratch")
    out = subprocess.run(
        ["timeout", "15", "mpiexec.mpich", "-n", "3", program],
        cwd=folder,
        env=environment(dir="job", address="127.0.0.1", timeout=3, log="off"),
        capture_output=True,
        text=True,
    ).stdout
print(out)
assert "rank 2: " in out
verdict(
    "rank 0: " not in out and "the other ranks were still in open after 15 s, with a timeout of 3 s"
)
