"""Without Slurm, a member's `mpiexec` gets SIGTERM, as from an operator who wants that member restarted. The member dies in mid-work, is called "done", and the job exits with 0.

With `--warning`, PBS sends the job SIGUSR1 instead, as `qsig` does. That reaches the first host's `mpiexec`, with the same result.

In the control `mpiexec` gets SIGKILL.
"""

# Needs: root.

import signal
import sys

import site_commands
from place import CONTROL
from site_without_slurm import Site

WARNING = "--warning" in sys.argv
MEMBER = """
import os, time, holdfast
member = os.environ["HOLDFAST_MEMBER"]
with holdfast.attach(retry_for=60) as store:
    if (member, os.environ["HOLDFAST_RESTARTS"]) == ("0", "0"):
        print("member 0 works", flush=True)
        time.sleep(1000)
    print("member", member, "is through", flush=True)
"""


def scenario(site):
    site.boot("pbs" if WARNING else "ssh", 3)
    site.write("member.py", MEMBER)
    site.submit("exec holdfast launch $VIA --job lab --members 3 $PYTHON member.py")
    site.await_text("member 0 works")
    if WARNING and not CONTROL:
        site_commands.ask(site.machines.ip("n0"), number=signal.SIGUSR1)
    else:
        site.run("n0", f"kill -{'KILL' if CONTROL else 'TERM'} $(pgrep mpiexec)")
    code = site.finish(60)
    print(site.tool("status", "--members", dir=f"{site.root}/holdfast-lab")[1])
    is_through = "member 0 is through" in site.read(site.log)
    return (
        code == 0 and not is_through and "the job succeeded, though member 0 was killed in mid-work"
    )


Site.play(scenario)
