"""`run` exits with 0 though its store ended unsaved, as the job's directory had been removed.

In the control the directory stays.
"""

# Needs: root.

import os
import shutil
import signal
import sys
from pathlib import Path

from place import BUILD, CONTROL, HOLDFAST, until
from rivals import QUITTER
from two_hosts import run


def scenario(hosts):
    hosts.dir += "/job"
    note, saved = Path(hosts.root, "rank"), hosts.root + "/saved"
    program = [sys.executable, "-Bc", QUITTER, note, BUILD + "/python"]
    command = [HOLDFAST, "run", "--nodes", "1", "--dir", hosts.dir, "--", *program]
    launcher = hosts.start(0, command, snapshot_dir=saved)
    until(note.exists, "a put")
    rank = int(note.read_text())
    os.kill(rank, signal.SIGSTOP)
    if not CONTROL:
        shutil.rmtree(hosts.dir)
    os.kill(rank, signal.SIGUSR1)
    os.kill(rank, signal.SIGCONT)
    code, read = launcher.wait(60), hosts.tool(0, "get", "key", "--snapshot", saved)
    return code == 0 and read != (0, "first") and f"`run` exits with 0, and a reader gets {read}"


run(scenario)
