"""The first host loses the shared file system. Another takes over and the ensemble finishes, but the script never ends.

In the control another host loses it.
"""

# Expected to fail: bug 5225.
# Needs: root.

import time

from place import CONTROL, until
from site_without_slurm import Site

MEMBER = """
import os, holdfast
with holdfast.attach(retry_for=60) as store:
    print("member", os.environ["HOLDFAST_MEMBER"], "runs", flush=True)
    store.wait("go", timeout=None)
"""


def scenario(site):
    site.boot("ssh", 6)
    site.write("member.py", MEMBER)
    site.submit(
        "holdfast launch $VIA --job lab --spares 1 --lost-after 3 --members 5 $PYTHON member.py"
    )
    for member in range(5):
        site.await_text(f"member {member} runs")
    job = f"{site.root}/holdfast-lab"
    assert site.run("n1" if CONTROL else "n0", f"mount -t tmpfs -o ro none {site.root}") == 0
    assert site.tool("put", "go", "x", dir=job)[0] == 0
    status = ["status", "--members"]
    until(lambda: time.sleep(1) or "5 done" in site.tool(*status, dir=job)[1], "the members", 120)
    end = time.time() + 20
    while time.time() < end and not site.has_script_ended():
        time.sleep(0.1)
    return not site.has_script_ended() and "20 s after the last member, the script still runs"


Site.play(scenario)
