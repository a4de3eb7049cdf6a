"""When all ranks crash under launch --respawn, an empty store replaces the snapshots."""

# Needs: slurm.

import os
import shutil
import subprocess
import sys
from pathlib import Path

from saving import BUILD, CONTROL, main

# Every rank meets the same fault in the same step, once: a crash in the model's own code.
PROGRAM = """
import holdfast, os, pathlib, time
with holdfast.open(retry_for=30) as store:
    life = int(os.environ["HOLDFAST_RESTARTS"])
    found = store.get("state")
    print(f"rank {store.rank}, HOLDFAST_RESTARTS={life}: state is {found and found.value}", flush=True)
    if life == 0:
        store.barrier("looked")
        store.put("state", b"a day of work")
        pathlib.Path(f"stored-{store.rank}").touch()
    while not os.path.exists("go"):
        if life == 0 and os.path.exists("crash") and store.rank in %r: os.abort()
        time.sleep(0.01)
"""
COMMANDS = """ulimit -c 0; export HOLDFAST_SNAPSHOT_DIR=saved HOLDFAST_SNAPSHOT_EVERY=2  # As the runbook says.
sbatch --nodes=6 job.sbatch --respawn "$PYTHON" program.py
await test -e stored-0; await test -e saved/snapshot-000002; touch crash
await grep -q RESTARTS=1 slurm-1.out; sleep 7; touch go"""


def scenario(place):
    import holdfast

    source = os.getcwd()
    shutil.copy(source + "/examples/slurm/job.sbatch", place.root)
    Path(place.root, "program.py").write_text(PROGRAM % ([3] if CONTROL else list(range(6))))
    env = {**place.env(), "PYTHON": sys.executable, "PATH": f"{BUILD}/bin:{os.environ['PATH']}"}
    del env["HOLDFAST_DIR"]
    done = subprocess.run(
        [
            "unshare",
            "--net",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            source + "/tests/users/slurm_cluster",
            COMMANDS,
        ],
        cwd=place.root,
        env=env,
        timeout=150,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    print(done.stdout)
    assert "RESTARTS=1" in done.stdout
    kept = {
        name: holdfast.open_snapshot(f"{place.saved}/{name}").get("state")
        for name in place.listing()
    }
    print(kept)
    if "RESTARTS=1: state is None" in done.stdout:
        return f"the restarted ranks opened an empty store, and {sum(map(bool, kept.values()))} snapshots still have the data"


main(scenario)
