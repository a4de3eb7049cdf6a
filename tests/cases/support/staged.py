"""A program for the lines of a batch script, which says whose data its store began with."""

# Its arguments are its name and, if its first run is to last until the requeue, `lasts`.
MODEL = """
import holdfast, os, sys, time
name, run = sys.argv[1], int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        found = (item := store.get("state")) and item.value
        os.write(1, f"RUN {run} {name} finds {found}\\n".encode())
        store.put("state", name.encode())
        open(f"{name}-{run}", "w").close()
    while "lasts" in sys.argv and run == 0: time.sleep(0.05)
"""

# A beginning for it, in which all ranks use another store.
SCRATCH = """
import holdfast, os
with holdfast.open(dir="scratch", retry_for=30) as scratch:
    if scratch.get("state"): os.write(1, b"SCRATCH has the job's data\\n")
"""
