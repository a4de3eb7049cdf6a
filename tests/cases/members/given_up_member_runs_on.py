"""A member is given up, for the loss of a host or as one of its processes keeps failing. Its other process runs on.

Under Flux, the end of `flux run` ends no process. In the control no process stays behind.
"""

# Needs: root.

import time

from place import CONTROL
from site_without_slurm import Site

MEMBER = f"""#!/bin/sh
case $(hostname) in
  n0 | n1) until [ -e finish ]; do sleep 0.1; done ;;
  n2) sleep 1; exit 7 ;;
  n4) touch works; sleep 1000 ;;
  *) {"exit" if CONTROL else "exec sleep 1001"} ;;
esac
"""


def scenario(site):
    site.boot("flux", 6)
    site.write("member", MEMBER)
    site.submit("holdfast launch $VIA --job lab --lost-after 3 --members 3 ./member")
    site.run("n0", "until [ -e works ]; do sleep 0.1; done")
    site.power_off("n4")
    site.await_text("member 2 cannot go on")
    end = time.time() + 60
    while time.time() < end and "giving it up" not in site.read(site.log):
        time.sleep(0.1)
    time.sleep(3)
    left = [host for host in ("n3", "n5") if site.run(host, "pgrep -f 'sleep 100[1]'") == 0]
    if left:
        return f"processes still run on {left}"
    site.write("finish", "")
    code = site.finish(60)
    return code != 7 and f"the exit code is {code}"


Site.play(scenario)
