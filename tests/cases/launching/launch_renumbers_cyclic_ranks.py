"""`launch` numbers ranks node by node, whatever the job's distribution, and miscounts beside spares."""

# Needs: slurm.
# The control has the default distribution, and no spare.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, sys, holdfast
told = os.environ
with holdfast.open() as store:
    ranks = {store.rank, int(told["SLURM_PROCID"]), int(told.get("PMI_RANK", store.rank))}
    ranks.add(int(told["SLURM_GTIDS"].split(",")[int(told["SLURM_LOCALID"])]))
    sizes = {store.size, *(int(told["SLURM_" + n]) for n in ("NTASKS", "NPROCS", "STEP_NUM_TASKS"))}
    print("RANK", sys.argv[1], told["SLURMD_NODENAME"], ranks, "of", sizes, flush=True)
"""
SPARES = 0 if CONTROL else 1
SCRIPT = f"""#!/bin/bash
SLURM_MPI_TYPE=pmi2 holdfast launch $PYTHON rank.py mpi
holdfast launch --spares {SPARES} $PYTHON rank.py spare
"""
layout = "" if CONTROL else "--distribution=cyclic"
files = {"job.sh": SCRIPT, "rank.py": RANK}
output = play(f"sbatch --nodes=4 --ntasks=8 {layout} job.sh", files, timeout=60)
print(output)
if output.count("RANK") != 16 - 2 * SPARES:
    give_up("the program did not run")
expected = [
    f"RANK {name} n{rank // 2 if CONTROL else rank % nodes} {{{rank}}} of {{{2 * nodes}}}"
    for name, nodes in (("mpi", 4), ("spare", 4 - SPARES))
    for rank in range(2 * nodes)
]
missing = [line for line in expected if line not in output]
verdict(missing and f"no rank said {missing}")
