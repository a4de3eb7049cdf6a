"""One of a member's two hosts shuts down. Its handler of SIGTERM ends the member with 0, and so the job, with the work undone.

In the control the handler gives 1.
"""

# Needs: root.

from place import CONTROL
from site_without_slurm import Site

MEMBER = f"""
import os, signal, sys, time, holdfast
signal.signal(signal.SIGTERM, lambda *_: open("stop", "w").close())
with holdfast.attach(retry_for=60):
    if (os.environ["HOLDFAST_MEMBER"], os.environ["HOLDFAST_RESTARTS"]) == ("1", "0"):
        print("works on", os.uname().nodename, flush=True)
        while not os.path.exists("stop"): time.sleep(0.1)
        sys.exit({int(CONTROL)})
    print("member", os.environ["HOLDFAST_MEMBER"], "is through", flush=True)
"""


def scenario(site):
    site.boot("ssh", 5)
    site.write("member.py", MEMBER)
    site.submit(
        "holdfast launch $VIA --job halt --spares 1 --lost-after 5 --members 2 $PYTHON member.py"
    )
    for host in "n2", "n3":
        site.await_text(f"works on {host}")
    site.run("n3", "kill $(pgrep -of 'launch --ticke[t]')")
    site.finish(90)
    return "member 1 is through" not in site.read(site.log) and "the member was not restarted"


Site.play(scenario)
