"""Under PBS or Flux, the first host pauses for 8 s and comes back. For the rest of the job no member is restarted: one failure gives a member up, and the job fails.

The control leaves out the pause.
"""

# Needs: root.

import os
import signal
import subprocess
import time

from place import CONTROL
from site_without_slurm import Site

MEMBER = """
import os, sys, time, holdfast
member = os.environ["HOLDFAST_MEMBER"]
with holdfast.attach(retry_for=60) as store:
    print("member", member, "runs", flush=True)
    while not os.path.exists("go"): time.sleep(0.1)
    if (member, os.environ["HOLDFAST_RESTARTS"]) == ("3", "0"): sys.exit(1)
    print("member", member, "is through", flush=True)
"""


def processes_under(parent):
    children = subprocess.run(["pgrep", "-P", str(parent)], capture_output=True).stdout.split()
    return [each for child in map(int, children) for each in (child, *processes_under(child))]


def scenario(site):
    site.boot("pbs", 6)
    site.write("member.py", MEMBER)
    site.submit("holdfast launch $VIA --job lab --spares 1 --members 5 $PYTHON member.py")
    for member in range(5):
        site.await_text(f"member {member} runs")
    paused = [] if CONTROL else processes_under(site.daemons["n0"].pid)
    for number, seconds in (signal.SIGSTOP, 8), (signal.SIGCONT, 10):
        for process in paused:
            os.kill(process, number)
        time.sleep(seconds)
    site.write("go", "")
    code = site.finish(60)
    is_through = "member 3 is through" in site.read(site.log)
    return (
        code != 0 or not is_through
    ) and f"member 3 failed once and was not restarted; exit code {code}"


Site.play(scenario)
