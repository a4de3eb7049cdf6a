"""Jobs under both MPIs that lose a rank or a node, beyond those that docs/launchers.md shows."""

import sys
from pathlib import Path

from jobs import BUILD, HOLDFAST, LIBRARY, MPI_ON_LOOPBACK, SOURCE, Test, eventually, shell

LAUNCH = {
    "openmpi": ["mpirun.openmpi", "--enable-recovery", "--oversubscribe", "-n", 6],
    "mpich": ["mpiexec.mpich", "-disable-auto-cleanup", "-n", 6]
    + ["sh", "-c", 'trap "" USR1; "$@"; exit $?', "-"],
}
BAD_SETTING = r"""
#include <holdfast/mpi.h>
#include <cstdio>
int main() {
  int rank = 0;
  MPI_Init(nullptr, nullptr);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::puts(holdfast::open_mpi(MPI_COMM_WORLD, {.copies = rank == 4 ? 1 : 3}).message().c_str());
  MPI_Finalize();
}
"""
RESUMES_IN_CPP = r"""
#include <holdfast/mpi.h>
#include <cstdio>
int main() {
  MPI_Init(nullptr, nullptr);
  holdfast::Store store = holdfast::open_mpi(MPI_COMM_WORLD).value();
  holdfast::Checkpoints saved = store.checkpoints("model", store.size()).value();
  const std::vector<int> part{store.rank()};
  for (int life = 0; life < 3; ++life) {
    const auto step = holdfast::resume_mpi(saved, MPI_COMM_WORLD).number();
    if (life == 2) std::printf("resumed from %d\n", static_cast<int>(step));
    saved.put(step + 1, store.rank(), holdfast::ArrayView(part)).check();
  }
  const holdfast::AtMost at_most{store.rank() == 4 ? 2 : 3};
  const auto step = holdfast::resume_mpi(saved, MPI_COMM_WORLD, at_most).number();
  if (saved.steps().value() == std::vector{step}) std::printf("back at %d\n", int(step));
  store.close().check();
  MPI_Finalize();
}
"""
# In each of these, one process finds its part of step 3 bad, and another its part of step 2.
GOES_BACK_IN_C = r"""
#include <holdfast/ensemble.h>
#include <holdfast/mpi.h>
#include <stdio.h>
int main(void) {
  holdfast_store* store;
  holdfast_checkpoints* saved;
  holdfast_fields* fields;
  int rank;
  int64_t steps[2];
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  holdfast_open_mpi(MPI_COMM_WORLD, NULL, &store);
  holdfast_checkpoints_open(store, "model", 5, 6, 3, &saved);
  holdfast_checkpoints_resume_mpi(saved, MPI_COMM_WORLD);
  holdfast_fields_create(&fields);
  for (int step = 1; step <= 3; ++step) {
    holdfast_fields_add_bytes(fields, "h", 1, "wet", 3);
    holdfast_checkpoints_put_fields(saved, step, rank, fields);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  const size_t before = holdfast_checkpoints_steps(saved, steps, 2).size;
  const holdfast_result got = rank == 2 || rank == 4
      ? holdfast_checkpoints_resume_mpi_at_most(saved, MPI_COMM_WORLD, 4 / rank)
      : holdfast_checkpoints_resume_mpi(saved, MPI_COMM_WORLD);
  const size_t after = holdfast_checkpoints_steps(saved, NULL, 0).size;
  if (before == 3 && steps[0] == 1 && steps[1] == 2) {
    printf("step %d of %d\n", (int)got.number, (int)after);
  }
  holdfast_close(store, 60);
  MPI_Finalize();
}
"""
GOES_BACK_IN_FORTRAN = """
use mpi_f08
use holdfast
use holdfast_mpi
type(holdfast_store) :: store
type(holdfast_checkpoints) :: saved
type(holdfast_result) :: got
integer, allocatable :: steps(:)
integer :: rank, step
call MPI_Init()
call MPI_Comm_rank(MPI_COMM_WORLD, rank)
call holdfast_check(holdfast_open_mpi(store, MPI_COMM_WORLD))
call holdfast_check(store%checkpoints("model", 6, saved, keep=3))
got = saved%resume_all(at_most=0)
do step = 1, 3
  call holdfast_check(saved%put(step, rank, step))
end do
got = holdfast_resume_mpi(saved, MPI_COMM_WORLD, at_most=5 - min(rank, 4))
call holdfast_check(saved%steps(steps))
print "(a, i0, a, i0)", "step ", got%number, " of ", size(steps)
call holdfast_check(store%close())
call MPI_Finalize()
end
"""
RESUMES_IN_PYTHON = """
import holdfast
from mpi4py import MPI
with holdfast.open(comm=MPI.COMM_WORLD) as store:
    for odd in {"keep": 0}, {"name": "other"}, {}:
        own = odd if store.rank == 4 else {}
        saved = store.checkpoints(**{"name": "model", "parts": 6, **own})
        try:
            saved.resume_mpi(MPI.COMM_WORLD)
        except holdfast.InvalidArgument as error:
            print(error)
    saved.put(7, store.rank, [0])
    for half in 0, 1:  # Neither life has all the parts of step 8.
        if store.rank % 2 == half:
            saved.put(8, store.rank, [half])
        print(f"resumed from {saved.resume_mpi(MPI.COMM_WORLD)}")
    print(f"back at {saved.resume_mpi(MPI.COMM_WORLD, at_most=6 if store.rank == 4 else None)}")
"""
# Rank 3 dies with the launcher's daemon for its node. The others go on once the launcher has gone.
LOSES_A_NODE = """
import os, time, holdfast
with holdfast.open() as store:
    store.put(f"block/{store.rank}", b"x")
    if store.rank == 3:
        for rank in range(store.size):
            store.wait(f"block/{rank}", timeout=60)
        os.kill(int(os.environ["DAEMON"]), 9)
        os.kill(os.getpid(), 9)
    store.wait("launcher gone", timeout=60)
    print(f"found {len(list(store.scan('block/')))} blocks")
"""


PROCESSES = Path("/proc")


def runs_in(folder, process):
    try:
        return (process / "cwd").readlink() == folder.resolve()
    except OSError:
        return False


class Mpi(Test):
    def launch(self, mpi, *command, **variables):
        env = {**MPI_ON_LOOPBACK, **variables}
        return shell(*LAUNCH[mpi], *command, code=None, env=env, cwd=self.scratch)

    def build_and_launch(self, compiler, mpi, *sources):
        shell(f"{compiler}.{mpi}", f"-I{BUILD}/fortran", *sources, *LIBRARY, cwd=self.scratch)
        return self.launch(mpi, "./a.out")

    def test_c_under_open_mpi(self):
        output = self.build_and_launch("mpicc", "openmpi", SOURCE / "examples/mpi/survive.c")
        self.assertEqual(output.count("has every block: sum 15"), 5, output)

    def test_fortran_under_mpich(self):
        sources = [
            SOURCE / "bindings/fortran/holdfast_mpi.f90",
            SOURCE / "examples/mpi/survive.f90",
        ]
        output = self.build_and_launch("mpif90", "mpich", *sources, "-lholdfast_fortran")
        self.assertEqual(output.count("has every block: sum 15"), 5, output)

    def test_fortran_with_mpi_f08(self):
        module = SOURCE / "bindings/fortran/holdfast_mpi.f90"
        program = (SOURCE / "examples/mpi/survive.f90").read_text()
        self.assertIn("use mpi\n", program)
        (self.scratch / "f08.f90").write_text(program.replace("use mpi\n", "use mpi_f08\n"))
        for mpi in LAUNCH:
            output = self.build_and_launch("mpif90", mpi, module, "f08.f90", "-lholdfast_fortran")
            self.assertEqual(output.count("has every block: sum 15"), 5, output)

    def test_detached_ranks_outlive_a_node_under_mpich(self):
        nodes = ["-launcher", "fork", "-hosts", ",".join(f"127.0.0.{n}" for n in range(2, 8))]
        noting_daemon = ["sh", "-c", 'DAEMON=$PPID exec "$@"', "-"]
        program = [SOURCE / "examples/mpi/detach", sys.executable, "-uc", LOSES_A_NODE]
        env = {**MPI_ON_LOOPBACK, "HOLDFAST_DIR": self.scratch}
        launch = ["mpiexec.mpich", "-disable-auto-cleanup", "-n", 6, *nodes]
        shell(*launch, *noting_daemon, *program, code=None, env=env, cwd=self.scratch)
        shell(HOLDFAST, "put", "launcher gone", "", code=None, env=env)
        (log,) = self.scratch.glob("*.log")
        eventually(lambda: log.read_text().count("found 6 blocks") == 5)
        # They log as they close, which must not race with the removal of their directory.
        eventually(
            lambda: not any(runs_in(self.scratch, path) for path in PROCESSES.glob("[0-9]*"))
        )

    def test_python_opens_from_a_communicator_with_no_directory(self):
        program = (
            "import holdfast; from mpi4py import MPI\n"
            "with holdfast.open(comm=MPI.COMM_WORLD) as store: print(store.barrier('all'))"
        )
        output = self.launch("openmpi", "/usr/bin/python3", "-c", program)
        self.assertEqual(output.count("[0, 1, 2, 3, 4, 5]"), 6, output)

    def test_cpp_resumes_checkpoints(self):
        (self.scratch / "resumes.cpp").write_text(RESUMES_IN_CPP)
        output = self.build_and_launch("mpicxx", "mpich", "-std=c++20", "resumes.cpp")
        self.assertEqual(output.count("resumed from 2"), 6, output)
        self.assertEqual(output.count("back at 2"), 6, output)

    def test_c_and_fortran_go_back_to_the_lowest_step_that_any_process_gives(self):
        (self.scratch / "back.c").write_text(GOES_BACK_IN_C)
        (self.scratch / "back.f90").write_text(GOES_BACK_IN_FORTRAN)
        fortran = [SOURCE / "bindings/fortran/holdfast_mpi.f90", "back.f90", "-lholdfast_fortran"]
        for compiler, sources in ("mpicc", ["back.c"]), ("mpif90", fortran):
            output = self.build_and_launch(compiler, "mpich", *sources)
            self.assertEqual(output.count("step 1 of 1"), 6, output)

    def test_python_resumes_checkpoints_in_all_processes_or_in_none(self):
        output = self.launch("openmpi", "/usr/bin/python3", "-c", RESUMES_IN_PYTHON)
        texts = ("keep 0", "process 4 of the group", "different names", "resumed from 7")
        self.assertEqual([output.count(text) for text in texts], [1, 5, 6, 12], output)
        self.assertEqual(output.count("back at None"), 6, output)

    def test_one_bad_setting_fails_every_rank(self):
        (self.scratch / "bad.cpp").write_text(BAD_SETTING)
        output = self.build_and_launch("mpicxx", "mpich", "-std=c++20", "bad.cpp")
        self.assertEqual(output.count("rank 4 has an invalid setting"), 5, output)
        self.assertIn("the option copies is", output)

    def test_python_takes_its_rank_from_mpirun_inside_an_allocation(self):
        for mpi in LAUNCH:
            slurm = {"SLURM_PROCID": 0, "SLURM_NTASKS": 2, "HOLDFAST_DIR": self.scratch / mpi}
            ring = SOURCE / "examples/python/ring.py"
            self.assert_ring(self.launch(mpi, sys.executable, ring, **slurm))
