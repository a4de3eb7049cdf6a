"""The host that is to save an ending job loses power, and no other saves.

In the control it stays up.
"""

# Needs: root.

import re

from place import CONTROL
from resumed_count import lack_of_writes
from site_without_slurm import COUNT, Site

LAUNCH = f"holdfast launch $VIA --job lab {COUNT}"


def scenario(site):
    site.boot("ssh", 6)
    site.submit(f"{LAUNCH} 1000")
    site.await_text("rank 5 has put 2.")
    site.write("cancel.sh", "holdfast launch --job lab --cancel >cancel.out 2>&1 &")
    site.run("n5", "sh cancel.sh")
    site.await_text("saving the job as it ends", "holdfast-lab/launch.out", 20)
    saver = re.search(r"on (n\d).*saving the job as it ends", site.read("holdfast-lab/launch.out"))
    if not CONTROL:
        site.power_off(saver[1])
    site.await_text("load it with", "holdfast-lab/launch.out", 30)
    code, output = site.play_script(f"{LAUNCH} 1")
    return lack_of_writes(site, code, output)


Site.play(scenario)
