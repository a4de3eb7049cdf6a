"""When all ranks crash together, --respawn starts a new, EMPTY store, which then prunes the
snapshots.
"""

# Needs: slurm.

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from slurm import BUILD, CONTROL, give_up, play, verdict

# The control aborts two ranks of six.
PROGRAM = f"""
import glob, os, resource, time, holdfast
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with holdfast.open(retry_for=20) as store:
    if os.environ["HOLDFAST_RESTARTS"] == "0":
        store.put(f"result/{{store.rank}}", b"a day's work")
        while not glob.glob("saved/snapshot-000002"): time.sleep(0.01)
        if store.rank < {2 if CONTROL else 6}: os.abort()
    time.sleep(7)
    print("FOUND", len(list(store.scan("result/"))), "of 6 results", flush=True)
"""
CHECK = """
import glob, holdfast
for path in sorted(glob.glob("saved/snapshot-??????")):
    with holdfast.open_snapshot(path) as saved: print("SNAPSHOT", path, "has", len(list(saved.scan("result/"))))
"""
SAVES = "export HOLDFAST_SNAPSHOT_DIR=saved HOLDFAST_SNAPSHOT_EVERY=2"
if "--run" in sys.argv:
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "program.py").write_text(PROGRAM), Path(scratch, "check.py").write_text(CHECK)
        output = subprocess.run(
            [
                "bash",
                "-c",
                f"""{SAVES}; {BUILD}/bin/holdfast run --nodes 6 --respawn -- {sys.executable} program.py
            echo ExitCode=$?; {sys.executable} check.py""",
            ],
            cwd=scratch,
            text=True,
            timeout=120,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env={**os.environ, "PYTHONPATH": f"{BUILD}/python"},
        ).stdout
else:
    output = play(
        f"""{SAVES}; sbatch --nodes=6 job.sbatch --respawn "$PYTHON" program.py
        await job_has_ended; "$PYTHON" check.py""",
        {"program.py": PROGRAM, "check.py": CHECK},
    )
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("FOUND", "SNAP", "Exit")) or "restarting" in line
    )
)
if "restarting it" not in output and "SNAPSHOT" not in output:
    give_up(output)
verdict(
    "FOUND 0 of" in output
    and "the restarted ranks opened an empty store"
    + ("" if "has 6" in output else ", and no snapshot has the data any more")
)
