"""Under PBS, a member handles a warning signal once, and crashes later. It is called "done", and the job exits with 0.

The second member runs under `timeout`, which leaves its process group, and must get the warning too.
The control sends no warning.
"""

# Needs: root.

import signal

import site_commands
from place import CONTROL
from site_without_slurm import Site

MEMBER = """
import os, signal, sys, time, holdfast
name = sys.argv[1]
signal.signal(signal.SIGUSR1, lambda *_: os.write(1, f"{name} is warned\\n".encode()))
with holdfast.attach(retry_for=60) as store:
    if os.environ["HOLDFAST_RESTARTS"] == "0":
        print(name, "works", flush=True)
        while not os.path.exists("crash"): time.sleep(0.1)
        os.abort()
    print(name, "is through", flush=True)
"""


def scenario(site):
    site.boot("pbs", 2)
    site.write("member.py", MEMBER)
    site.submit(
        "exec holdfast launch $VIA --job lab --members 1 $PYTHON member.py plain "
        ": --members 1 timeout -s USR1 100 $PYTHON member.py timed"
    )
    for name in "plain", "timed":
        site.await_text(f"{name} works")
    if not CONTROL:
        site_commands.ask(site.machines.ip("n0"), number=signal.SIGUSR1)
        site.run("n1", "kill -USR1 $(pgrep mpiexec)")
    site.run("n0", "sleep 2; touch crash")
    code = site.finish(60)
    output = site.read(site.log)
    return (
        ((code != 0 or output.count("is through") != 2) and "a member was not restarted")
        or (output.count("plain is warned") != 1 - CONTROL and "it was not warned exactly once")
        or (("timed is warned" in output) == CONTROL and "the warning did not pass `timeout`")
    )


Site.play(scenario)
