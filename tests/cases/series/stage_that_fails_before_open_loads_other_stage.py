"""With --respawn, a stage whose ranks fail once before `open` starts from another stage's data."""

# Needs: slurm.
# The stages have names and directories of their own, and share a series. Nothing is to be restored.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, sys, holdfast
if sys.argv[2] == "fails" and os.environ["HOLDFAST_RESTARTS"] == "0": sys.exit("no licence yet")
with holdfast.open() as store:
    if store.rank == 0:
        print(sys.argv[1], "FOUND", (item := store.get("result")) and item.value, flush=True)
        store.put("result", sys.argv[1].encode())
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --nodes=4 --no-kill
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved
HOLDFAST_DIR=$PWD/a holdfast launch --respawn --stage a "$PYTHON" rank.py a works
HOLDFAST_DIR=$PWD/b holdfast launch --respawn --stage b "$PYTHON" rank.py b {"works" if CONTROL else "fails"}
"""
output = play("sbatch stages.sbatch", {"rank.py": RANK, "stages.sbatch": SCRIPT}, timeout=90)
print(output)
if "a FOUND None" not in output or "b FOUND" not in output:
    give_up("a stage did not run")
verdict("b FOUND None" not in output and "stage b started with the keys of stage a")
