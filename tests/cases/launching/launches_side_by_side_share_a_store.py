"""Two launches that a script starts side by side make one store out of ranks of both programs."""

# Needs: slurm.
# Both have the default directory. In the control they run in turn.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, sys, time, holdfast
name = sys.argv[1]
time.sleep(1.5 * ((int(os.environ["HOLDFAST_RANK"]) + (name == "a")) % 2))
with holdfast.open(timeout=10) as store:
    store.put(f"who/{store.rank}", name.encode()); store.barrier("all")
    names = {store.get(f"who/{rank}").value for rank in range(store.size)}
    print("MIXED" if len(names) > 1 else "PURE", name, store.rank, flush=True)
    time.sleep(3)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --nodes=6
for name in a b; do
  holdfast launch --stage $name "$PYTHON" rank.py $name {"" if CONTROL else "&"}
done
wait
"""
output = play("sbatch both.sbatch", {"rank.py": RANK, "both.sbatch": SCRIPT}, timeout=60)
print(output)
if "MIXED" not in output and "PURE" not in output:
    give_up("no store opened")
verdict("MIXED" in output and "ranks read what the other program had put")
