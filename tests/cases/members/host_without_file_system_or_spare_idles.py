"""One host loses the shared file system, and there is no spare. The job waits until its time limit, and is not saved.

Its four hosts are too few for a drain, as are three (`--few`). With five (`--many`), that host is drained.
In the control the host keeps the file system, and the job succeeds.
"""

# Needs: root.

import sys
import time

from place import CONTROL
from site_without_slurm import Site

HOSTS = 3 if "--few" in sys.argv else 5 if "--many" in sys.argv else 4
MEMBER = """
import os, holdfast
with holdfast.attach(retry_for=60) as store:
    print("member", os.environ["HOLDFAST_MEMBER"], "runs", flush=True)
    store.wait("go", timeout=None)
"""


def scenario(site):
    site.boot("ssh", HOSTS)
    site.write("member.py", MEMBER)
    site.submit(
        f"holdfast launch $VIA --job lab --lost-after 3 --members {HOSTS} $PYTHON member.py"
    )
    for member in range(HOSTS):
        site.await_text(f"member {member} runs")
    job = f"{site.root}/holdfast-lab"
    if not CONTROL:
        assert site.run("n2", f"mount -t tmpfs -o ro none {site.root}") == 0
    assert site.tool("put", "go", "precious", dir=job)[0] == 0
    end = time.time() + 60
    while time.time() < end and not site.has_script_ended():
        time.sleep(0.1)
    print(site.read(site.log))
    if not site.has_script_ended():
        return "60 s later the ensemble still waits"
    if CONTROL or site.script.poll() == 0:
        return (site.script.poll() == 0) != CONTROL and "the job has the wrong exit code"
    saved = site.tool("get", "go", "--snapshot", f"{job}/snapshots")[1]
    return saved != "precious" and f"the job was not saved: {saved}"


Site.play(scenario)
