"""A requeued job with a new HOLDFAST_DIR starts empty, and deletes its own snapshots."""

# Needs: slurm.

import os
import subprocess
import sys
from pathlib import Path

from saving import BUILD, CONTROL, main

PROGRAM = """
import holdfast, os, pathlib, time
with holdfast.open(retry_for=30) as store:
    run = int(os.environ.get("SLURM_RESTART_COUNT", 0))
    if store.rank == 0:
        found = store.get("state")
        print(f"after {run} requeues the state is {found and found.value}", flush=True)
        if run == 0: store.put("state", b"a day of work")
        pathlib.Path(f"run-{run}").touch()
    while not os.path.exists("go"): time.sleep(0.01)
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_SNAPSHOT_EVERY=2
export HOLDFAST_DIR=%s
exec holdfast launch "$@"
"""
COMMANDS = """sbatch --nodes=5 own.sbatch "$PYTHON" program.py
await test -e run-0; await test -e saved/snapshot-000002
scontrol requeue 1; release_requeued; await test -e run-1; sleep 5; touch go"""


def scenario(place):
    import holdfast

    Path(place.root, "own.sbatch").write_text(
        SCRIPT % ("$PWD/meeting" if CONTROL else '$(mktemp -d "$PWD/meeting.XXXX")')
    )
    Path(place.root, "program.py").write_text(PROGRAM)
    env = {**place.env(), "PYTHON": sys.executable, "PATH": f"{BUILD}/bin:{os.environ['PATH']}"}
    done = subprocess.run(
        [
            "unshare",
            "--net",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            os.path.abspath("tests/users/slurm_cluster"),
            COMMANDS,
            "KillWait=1",
        ],
        cwd=place.root,
        env=env,
        timeout=170,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    print(done.stdout)
    assert "after 1 requeues" in done.stdout
    kept = {
        name: holdfast.open_snapshot(f"{place.saved}/{name}").get("state")
        for name in place.listing()
        if "partial" not in name
    }
    print(kept)
    if "after 1 requeues the state is None" in done.stdout:
        return f"the requeued job started empty, and {sum(map(bool, kept.values()))} snapshots still have the data"


main(scenario)
