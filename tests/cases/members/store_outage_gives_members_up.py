"""All servers pause for 30 s. A member whose calls fail for that uses up its four failures, and the job fails.

The control leaves out the pause.
"""

# Needs: root.

import time

from place import CONTROL
from site_without_slurm import Site

MEMBER = """
import os, time, holdfast
member = os.environ["HOLDFAST_MEMBER"]
with holdfast.attach(timeout=1) as store:
    print("member", member, "works", flush=True)
    while not os.path.exists("finish"):
        store.put(member, b"x"), time.sleep(0.2)
    print("is through after", os.environ["HOLDFAST_FAILURES"], "failures", flush=True)
"""


def scenario(site):
    site.boot("ssh", 3)
    site.write("member.py", MEMBER)
    site.submit("holdfast launch $VIA --job lab --members 3 $PYTHON member.py")
    for member in range(3):
        site.await_text(f"member {member} works")
    for name, seconds in [] if CONTROL else [("STOP", 30), ("CONT", 3)]:
        for host in site.names:
            site.run(host, f"kill -{name} $(pgrep -f 'holdfast serv[e]$')")
        time.sleep(seconds)
    site.write("finish", "")
    code = site.finish(60)
    through = site.read(site.log).count("is through after 0 failures")
    return (code != 0 or through != 3) and f"{through} members ended unblamed; exit code {code}"


Site.play(scenario)
