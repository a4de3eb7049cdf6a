"""A host loses the job's network, and keeps the file system. Its member fails four times on it within `--lost-after`, and is given up, though a spare is ready. The job fails.

In the control the host loses power instead.
"""

# Needs: root.

from place import CONTROL
from site_without_slurm import Site

MEMBER = """
import os, time, holdfast
member = os.environ["HOLDFAST_MEMBER"]
with holdfast.attach(retry_for=None if member == "4" else 60) as store:
    while not os.path.exists("finish"):
        store.put(f"state/{member}", b"x")
        print("member", member, "works on", os.uname().nodename, flush=True)
        time.sleep(1)
    print("member", member, "is through", flush=True)
"""


def scenario(site):
    site.boot("ssh", 6)
    site.write("member.py", MEMBER)
    site.submit("holdfast launch $VIA --job lab --spares 1 --members 5 $PYTHON member.py")
    site.await_text("member 4 works on n4")
    site.power_off("n4") if CONTROL else site.machines.cut("n4")
    site.await_text("node n4 is lost")
    site.write("finish", "")
    code = site.finish(60)
    is_through = "member 4 is through" in site.read(site.log)
    return (
        code != 0 or not is_through
    ) and f"member 4 was given up beside a spare; exit code {code}"


Site.play(scenario)
