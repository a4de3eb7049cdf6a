"""Every host's processes get SIGTERM and SIGHUP, and each ends as if the others went on.

logind does so with `KillUserProcesses=yes` once the script's death has closed its ssh sessions.
In the control the job is cancelled.
"""

# Needs: root.

import signal
import time

import site_commands
from place import CONTROL
from resumed_count import lack_of_writes
from site_without_slurm import COUNT, Site

LAUNCH = f"exec holdfast launch $VIA --job lab {COUNT}"


def scenario(site):
    site.boot("ssh", 4)
    site.submit(f"echo $$ >script.pid; {LAUNCH} 1000")
    site.await_text("rank 3 has put 2.")
    if CONTROL:
        site.run("n0", "holdfast launch --job lab --cancel")
    else:
        site.run("n0", "kill -KILL $(cat script.pid)")
        for host in site.names:
            for number in signal.SIGTERM, signal.SIGHUP:
                site_commands.ask(site.machines.ip(host), number=number)
        time.sleep(3)
    code, output = site.play_script(f"{LAUNCH} 1")
    return lack_of_writes(site, code, output)


Site.play(scenario)
