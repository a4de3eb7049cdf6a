"""Once another local user has connected often enough to a launch's local socket, the launch passes for
gone: a second launch of the job runs beside it, though either may requeue or cancel the job.

The visitor sends nothing, and has ended before the second launch begins. The signs between a node's
tasks and the hold on SIGTERM use the same class; this script does not try those.

Promise: docs/startup.md (only the job's user takes part), and the refusal that
launching/launch_runs_beside_another tests.
Cause (read; the control shows that the number decides): a Presence (src/runtime/presence.cpp) never
accepts, so each connection stays in its backlog for good, even once closed. When that is full,
connect fails with EAGAIN, which PresenceWatch::exists takes for a name that nobody holds.
With --control the visitor connects only 100 times.
Needs: root and Slurm. The cluster has a network namespace of its own, so the only local sockets that
the visitor can see or reach are that cluster's.
"""

# Needs: slurm.
# Expected to fail: bug 2083.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import holdfast, os, sys, time
with holdfast.open() as store:
    print("RAN", sys.argv[1], flush=True)
    open("up", "w").close()
    while not os.path.exists("end"): time.sleep(0.05)
"""
VISITOR = """
import os, socket, sys
os.setgroups([]); os.setgid(54321); os.setuid(54321)
with open("/proc/self/net/unix") as lines:
    names = {line.split()[-1] for line in lines if " @holdfast-script/" in line}
for name in names:
    for _ in range(int(sys.argv[1])):
        with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as link:
            link.connect_ex(name.replace("@", "\\0"))
print("VISITED", len(names), flush=True)
"""
SCRIPT = f"""#!/bin/bash
HOLDFAST_DIR=$PWD/first holdfast launch $PYTHON rank.py first &
until [ -e up ]; do sleep 0.1; done
$PYTHON visitor.py {100 if CONTROL else 5000}
HOLDFAST_DIR=$PWD/second timeout -s INT 15 holdfast launch $PYTHON rank.py second
echo SECOND EXITS $?; touch end; wait
"""
files = {"job.sh": SCRIPT, "rank.py": RANK, "visitor.py": VISITOR}
output = play("sbatch --nodes=3 job.sh", files, timeout=90)
print(output)
if output.count("RAN first") != 3 or "VISITED" not in output:
    give_up("the first launch or the visitor did not run")
is_refused = "another launch of this job" in output and "SECOND EXITS 1\n" in output
verdict(("RAN second" in output or not is_refused) and "the second launch was not refused")
