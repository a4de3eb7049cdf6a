"""Ranks that run as `nobody` in a user namespace die of Slurm's SIGTERM unsaved, when the batch node
is set down. The next run lacks their acknowledged writes. Release 0.6.0 saves them.

Promise: docs/slurm.md (the job saves before it is requeued).
Cause (read; the control shows that the ID decides): is_own_user in src/node/runtime/local_socket.cpp is
false of everybody there, so PresenceWatch::exists takes the task's hold on SIGTERM for absent.
The save takes 2 s. With --control the ranks have the ID 1000 in their namespaces.
"""

# Needs: slurm.

import slow_disk
from place import CONTROL, Place
from set_down import set_down


def scenario(place):
    slow_disk.on_sync(place, "static int calls; if (!calls++) sleep(2)")
    user = 1000 if CONTROL else 65534
    set_down(
        "n0",
        ["KillWait=20", "ProctrackType=proctrack/linuxproc"],
        wrapper=f"unshare --map-user={user} env LD_PRELOAD={place.root}/slow_disk.so",
    )


Place.play(scenario)
