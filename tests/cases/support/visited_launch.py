"""A second launch of a job, after another user has filled the backlog of the first one's socket."""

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
SCRIPT = f"""
HOLDFAST_DIR=$PWD/first holdfast launch $PYTHON rank.py first &
until [ -e up ]; do sleep 0.1; done
$PYTHON visitor.py {100 if CONTROL else 5000}
HOLDFAST_DIR=$PWD/second timeout -s INT 15 holdfast launch $PYTHON rank.py second
echo SECOND EXITS $?; touch end; wait
"""


def launch_twice(preamble="", **more_files):
    files = {
        **more_files,
        "job.sh": f"#!/bin/bash\n{preamble}{SCRIPT}",
        "rank.py": RANK,
        "visitor.py": VISITOR,
    }
    output = play("sbatch --nodes=3 job.sh", files, timeout=90)
    print(output)
    if output.count("RAN first") != 3 or "VISITED" not in output:
        give_up("the first launch or the visitor did not run")
    is_refused = "another launch of this job" in output and "SECOND EXITS 1\n" in output
    verdict(("RAN second" in output or not is_refused) and "the second launch was not refused")
