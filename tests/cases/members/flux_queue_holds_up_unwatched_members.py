"""Under Flux and without `--hung-after`, one member's start waits in the queue for good. Another member then cannot restart.

In the control no start has to wait.
"""

# Expected to fail: bug 5220.
# Needs: root.

import time

import flux_shell
from place import CONTROL
from site_without_slurm import Site

MEMBER = f"""#!/bin/sh
case $HOLDFAST_MEMBER$HOLDFAST_RESTARTS in
  00) sleep 8; exit 1 ;;
  10) sleep 2; {"" if CONTROL else "touch busy-n1;"} exit 1 ;;
esac
echo member $HOLDFAST_MEMBER is through
"""


def scenario(site):
    site.boot("flux", 3)
    flux_shell.install(site)
    site.write("member", MEMBER)
    site.submit("holdfast launch $VIA --job lab --members 3 ./member")
    site.await_text("member 0 failed")
    end = time.time() + 20
    while time.time() < end and "member 0 is through" not in site.read(site.log):
        time.sleep(0.1)
    return "member 0 is through" not in site.read(site.log) and "member 0 has not restarted"


Site.play(scenario)
