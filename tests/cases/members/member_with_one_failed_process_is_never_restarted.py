"""Without Slurm, one of the two processes of a Python member ends with an exception, while the other waits in the store. The member is never restarted, even with `--hung-after`, and the job hangs.

The member has the shape of the filter in members.md: `--nodes 2 --tasks-per-node 1 python filter.py`, with no MPI in it.

In the control that process dies of SIGKILL instead.
"""

# Needs: root.

import time

from place import CONTROL
from site_without_slurm import Site

FILTER = f"""
import os, holdfast
region = int(os.environ["PMI_RANK"])
with holdfast.attach(retry_for=60) as store:
    if region == 1 and os.environ["HOLDFAST_RESTARTS"] == "0":
        print("region 1 fails", flush=True)
        if {CONTROL}: os.kill(os.getpid(), 9)
        raise OSError("cannot read the observations")
    store.put(f"analysis/{{region}}", b"x")
    store.wait(f"analysis/{{1 - region}}", timeout=None)
"""
MODEL = """
import holdfast
with holdfast.attach(retry_for=60) as store: store.wait("analysis/1", timeout=None)
"""


def scenario(site):
    site.boot("ssh", 3)
    site.write("filter.py", FILTER), site.write("model.py", MODEL)
    site.submit(
        "holdfast launch $VIA --job lab --hung-after 5 "
        "--members 1 $PYTHON model.py : --members 1 --nodes 2 --tasks-per-node 1 $PYTHON filter.py"
    )
    site.await_text("region 1 fails")
    end = time.time() + 35
    while time.time() < end and not site.has_script_ended():
        time.sleep(0.1)
    print(site.read(site.log), site.tool("status", "--members", dir=f"{site.root}/holdfast-lab")[1])
    return site.script.poll() != 0 and "35 s after the failure, the member has not been restarted"


Site.play(scenario)
