"""Flux or PBS ends a job that has lost its first node, and its next run lacks writes.

The control is under PBS.
"""

# Needs: root.

from place import CONTROL
from resumed_count import lack_of_writes
from site_without_slurm import COUNT, Site


def scenario(site):
    site.boot("pbs" if CONTROL else "flux", 5)
    launch = "holdfast launch $VIA --job count --spares 1 --lost-after 5"
    site.submit(f"{launch} {COUNT} 1000")
    site.await_text("rank 0 has put 4.")
    site.power_off("n0")
    site.finish()
    launch = "holdfast launch $VIA --job count --hosts n[1-4]"
    code, output = site.play_script(f"{launch} {COUNT} 6")
    return lack_of_writes(site, code, output, "count")


Site.play(scenario)
