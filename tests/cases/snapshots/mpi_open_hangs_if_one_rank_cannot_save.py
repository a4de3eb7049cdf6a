"""With MPI, if one rank cannot create HOLDFAST_SNAPSHOT_DIR, the others hang in open beyond
HOLDFAST_TIMEOUT.
"""

# Needs: root.

import subprocess

from job import BUILD, CONTROL, run

PROGRAM = r"""
#include <holdfast/mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  int rank;
  holdfast_store* store;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 2) setenv(argv[1], argv[2], 1);  /* Stands in for a node that lacks a mount. */
  holdfast_result opened = holdfast_open_mpi(MPI_COMM_WORLD, NULL, &store);
  printf("rank %d returned: %s\n", rank, opened.message);
  fflush(stdout);
  MPI_Finalize();
  return opened.status != HOLDFAST_OK;
}
"""


def scenario(job):
    with open(job.root + "/open.c", "w") as file:
        file.write(PROGRAM)
    subprocess.run(
        [
            "mpicc.mpich",
            "-Iinclude",
            job.root + "/open.c",
            "-o",
            job.root + "/open",
            f"-L{BUILD}/lib",
            f"-Wl,-rpath,{BUILD}/lib",
            "-lholdfast",
        ],
        check=True,
    )
    setting = "HOLDFAST_TOPOLOGY" if CONTROL else "HOLDFAST_SNAPSHOT_DIR"
    done = subprocess.run(
        [
            "timeout",
            "20",
            "mpiexec.mpich",
            "-n",
            "3",
            job.root + "/open",
            setting,
            job.root + "/open.c/none",
        ],
        env=job.quiet_env(timeout=3, snapshot_dir=job.root + "/saved"),
        capture_output=True,
        text=True,
    )
    lines = [line for line in done.stdout.splitlines() if "returned" in line]
    print(*lines, sep="\n")
    assert lines, done
    return (
        len(lines) < 3
        and f"with HOLDFAST_TIMEOUT=3, {3 - len(lines)} ranks are still in open after 20 s"
    )


run(scenario)
