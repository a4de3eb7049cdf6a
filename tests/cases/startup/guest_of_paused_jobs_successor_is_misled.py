"""Of two jobs in one directory, one loses writes or cannot be reached, or a guest is given either.

While the first is paused, a guest must get true answers from the second. Once it has woken, guests,
commands and new jobs must be refused, and told the way to each. When it ends, the second has the
directory. In the control only the record is removed, and not the whole directory.
"""

# Needs: root.

import os
import shutil
import signal
import time

import rivals
from place import CONTROL, until
from two_hosts import run


def scenario(hosts):
    hosts.dir += "/job"
    first = hosts.serve(0, 0, 1)
    until(lambda: hosts.tool(0, "put", "key", "first")[0] == 0, "a put")
    remove = (lambda path: os.remove(path + "/holdfast.job")) if CONTROL else shutil.rmtree
    rivals.replace(hosts, [first], remove=remove)
    if (got := hosts.tool(0, "get", "key")) != (0, "second"):
        return f"during the pause, a guest that wrote to the second job reads {got}"
    first.send_signal(signal.SIGCONT)
    time.sleep(rivals.TIME_TO_NOTICE)
    for command in ("get key", "put key x", "status", "du", "snapshot", "serve --stop"):
        code, said = hosts.tool(0, *command.split())
        if code == 0 or len(folders := rivals.folders_in(said)) != 2:
            return f"`{command}` was not refused: {said}"
    for folder, value in zip(folders, ("first", "second"), strict=True):
        until(lambda path=folder: os.path.exists(path + "/holdfast.job"), "its record", 5)
        if (got := hosts.tool(0, "get", "key", "--dir", folder)) != (0, value):
            return f"the {value} job's folder gives {got}"
    if hosts.tool(0, "serve", "--stop", "--dir", folders[0])[0] != 0 or first.wait(30) != 0:
        return "the first job cannot be stopped"
    got = hosts.tool(0, "get", "key")
    return got != (0, "second") and f"once the first job has ended, a guest gets {got}"


run(scenario)
