"""`--cancel` kills the ranks after 30 s, though their save is still under way.

The first write to each file of the save takes 36 s, and in the control 1 s.
"""

# Needs: root.

import shlex

import slow_disk
from place import CONTROL
from resumed_count import lack_of_writes
from site_without_slurm import COUNT, Site

DELAY = f"static int done; if (!done++) for (int s = {1 if CONTROL else 36}; s;) s = sleep(s)"


def scenario(site):
    site.boot("ssh", 3)
    slow = shlex.join(slow_disk.on_write(site, DELAY))
    site.submit(f"holdfast launch $VIA --job lab -- {slow} {COUNT} 1000")
    site.await_text("rank 2 has put 2.")
    if site.run("n0", "holdfast launch --job lab --cancel") != 0:
        return "--cancel has failed"
    site.finish()
    code, output = site.play_script(f"exec holdfast launch $VIA --job lab {COUNT} 1")
    return lack_of_writes(site, code, output)


Site.play(scenario)
