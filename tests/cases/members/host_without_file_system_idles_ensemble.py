"""One host loses the shared file system, as when its client is evicted, and keeps its network. Its member fails for that. It is never restarted, the spare stays idle, and the whole ensemble waits until the time limit.

`launch` prints nothing about that host, and `status --members` calls the member "running".

In the control the host keeps the file system, and the member fails all the same.
"""

# Needs: root.

import time

from place import CONTROL
from site_without_slurm import Site

MEMBER = """
import os, sys, holdfast
member = os.environ["HOLDFAST_MEMBER"]
with holdfast.attach(retry_for=60) as store:
    print("member", member, "runs", flush=True)
    store.wait("go", timeout=None)
    if (member, os.environ["HOLDFAST_RESTARTS"]) == ("4", "0"): sys.exit("cannot read the boundary file")
    store.put(f"forecast/{member}", b"x")
    store.wait("forecast/4", timeout=None)
"""


def scenario(site):
    site.boot("ssh", 6)
    site.write("member.py", MEMBER)
    site.submit(
        "holdfast launch $VIA --job lab --spares 1 --lost-after 5 --hung-after 10 --members 5 $PYTHON member.py"
    )
    for member in range(5):
        site.await_text(f"member {member} runs")
    job = f"{site.root}/holdfast-lab"
    if not CONTROL:
        assert site.run("n4", f"mount -t tmpfs -o ro none {site.root}") == 0
    assert site.tool("put", "go", "x", dir=job)[0] == 0
    end = time.time() + 45
    while time.time() < end and not site.has_script_ended():
        time.sleep(0.1)
    print(site.read(site.log), site.tool("status", "--members", dir=job)[1])
    if not site.has_script_ended():
        return "45 s later the ensemble still waits, beside an idle spare"
    return site.script.poll() != 0 and "the job failed, beside a spare"


Site.play(scenario)
