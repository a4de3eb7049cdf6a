"""Under `run --respawn`, thin ranks in C, C++ or Fortran miss a barrier, or a restart does."""

import tempfile

from compiled import build, job
from place import verdict

# Rank 6 is thin, and rank 4 is the store's rank 2. Each dies once.
PROGRAMS = {
    "ranks.c": r"""
        #include <holdfast/ensemble.h>
        #include <signal.h>
        #include <stdlib.h>
        int main(void) {
          holdfast_store* store;
          if (holdfast_open(NULL, &store).status != HOLDFAST_OK) return 1;
          int rank = holdfast_rank(store), met[16];
          if (rank != atoi(getenv("HOLDFAST_RANK")) || holdfast_size(store) != 16) return 2;
          if (atoi(getenv("HOLDFAST_RESTARTS")) == 0 && (rank == 4 || rank == 6)) raise(SIGKILL);
          for (int round = 0;; ++round) {
            char name[] = {'a' + round % 26, 'a' + round / 26 % 26, 'a' + round / 676 % 26};
            holdfast_result got = holdfast_barrier(store, name, 3, 20, met, 16);
            if (got.status != HOLDFAST_OK) return 3;
            if (got.size == 16) break;
          }
          return holdfast_close(store, 20).status != HOLDFAST_OK || met[rank] != rank;
        }""",
    "ranks.cpp": r"""
        #include <holdfast/store.h>
        int main() {
          holdfast::Store store = holdfast::Store::open().value();
          const auto met = store.barrier("all").value();
          return met.size() != 16 || met[store.rank()] != store.rank();
        }""",
    "ranks.f90": """
        program ranks
          use holdfast
          type(holdfast_store) :: store
          integer, allocatable :: met(:)
          call holdfast_check(store%open())
          call holdfast_check(store%barrier("all", met))
          if (size(met) /= 16 .or. met(16) /= 15) error stop "wrong ranks"
          call holdfast_check(store%close())
        end program""",
}

for name, text in PROGRAMS.items():
    with tempfile.TemporaryDirectory() as folder:
        options = ["--ranks-per-node=4", "--respawn"]
        code, _, said = job(4, build(folder, name, text), options=options, storers=2)
    if code != 0 or said.count("restarting it") != (2 if name == "ranks.c" else 0):
        verdict(f"{name} ended with {code}: {said}")
verdict(None)
