"""`run` exits with 0 though its store ended unsaved, as another job's record has taken its place.

In the control the directory stays, and no other job runs.
"""

# Needs: root.

import os
import signal
import sys
from pathlib import Path

import rivals
from place import BUILD, CONTROL, HOLDFAST, until
from two_hosts import run


def scenario(hosts):
    hosts.dir += "/job"
    note, saved = Path(hosts.root, "rank"), hosts.root + "/saved"
    program = [sys.executable, "-Bc", rivals.QUITTER, note, BUILD + "/python"]
    command = [HOLDFAST, "run", "--nodes", "1", "--dir", hosts.dir, "--", *program]
    launcher = hosts.start(0, command, snapshot_dir=saved)
    until(note.exists, "a put")
    rank = int(note.read_text())
    os.kill(rank, signal.SIGSTOP)
    try:
        if not CONTROL:
            (second,) = rivals.replace(hosts, [])
            assert hosts.tool(1, "serve", "--stop")[0] == 0
            assert second.wait(30) == 0
    finally:
        os.kill(rank, signal.SIGUSR1)
        os.kill(rank, signal.SIGCONT)
    code, read = launcher.wait(60), hosts.tool(0, "get", "key", "--snapshot", saved)
    return code == 0 and read != (0, "first") and f"`run` exits with 0, and a reader gets {read}"


run(scenario)
