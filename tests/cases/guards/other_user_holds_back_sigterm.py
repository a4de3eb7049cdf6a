"""Another local user keeps SIGTERM from ending a rank of `launch` that runs as `nobody`.

With --control the rank has the ID 1000 in its user namespace.
"""

# Needs: root.

import subprocess

from job import CONTROL, opened, run
from network import Host

HOLD = """
import socket
os.setgroups([]); os.setgid(54321); os.setuid(54321)
hold = socket.socket(socket.AF_UNIX)
hold.bind(f"\\0holdfast-hold/{task}".ljust(108, "\\0"))
hold.listen()
"""


def scenario(job):
    Host().enter()
    task = job.process().process.pid  # It stands for the task of `launch`, and holds nothing.
    inside = 1000 if CONTROL else 65534
    container = ["unshare", f"--map-user={inside}", f"--map-group={inside}"]
    settings = {"launch_task": task, "snapshot_dir": job.root + "/saved"}
    (rank,) = opened([job.spawn(0, 1, prefix=container, **settings)])
    job.process().must(HOLD, task=task)
    rank.process.terminate()
    try:
        rank.process.wait(25)
    except subprocess.TimeoutExpired:
        return "the rank still ran 25 s after SIGTERM"
    return None


run(scenario)
