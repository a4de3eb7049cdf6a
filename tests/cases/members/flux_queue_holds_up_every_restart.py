"""Under Flux, a member's start waits in the queue. It stays there when the member is restarted, and holds up all later starts.

In the control no start has to wait.
"""

# Needs: root.

import flux_shell
from place import CONTROL
from site_without_slurm import Site

MEMBER = f"""#!/bin/sh
if [ $HOLDFAST_MEMBER$HOLDFAST_RESTARTS = 10 ]; then sleep 2; {"" if CONTROL else "touch busy-n1;"} exit 1; fi
echo member $HOLDFAST_MEMBER is through
"""


def scenario(site):
    site.boot("flux", 3)
    flux_shell.install(site)
    site.write("member", MEMBER)
    code, output = site.play_script(
        "holdfast launch $VIA --job lab --hung-after 6 --members 3 ./member"
    )
    assert CONTROL or "has not attached" in output, "no start had to wait"
    return (code != 0 or "member 1 is through" not in output) and "member 1 never started again"


Site.play(scenario)
