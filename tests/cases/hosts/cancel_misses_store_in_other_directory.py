"""A wrapper gives the ranks another HOLDFAST_DIR, and `--cancel` does not save their store.

In the control they meet in the launch's own.
"""

# Needs: root.

from place import CONTROL
from resumed_count import lack_of_writes
from site_without_slurm import COUNT, Site

WRAPPER = "" if CONTROL else "env HOLDFAST_DIR=$PWD/elsewhere"
LAUNCH = f"mkdir -p elsewhere; holdfast launch $VIA --job lab {WRAPPER} {COUNT}"


def scenario(site):
    site.boot("ssh", 3)
    site.submit(f"{LAUNCH} 1000")
    site.await_text("rank 2 has put 2.")
    assert site.run("n0", "holdfast launch --job lab --cancel") == 0
    site.finish()
    code, output = site.play_script(f"{LAUNCH} 1")
    return lack_of_writes(site, code, output)


Site.play(scenario)
