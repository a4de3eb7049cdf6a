"""Flux or PBS ends a job that has lost its first node, and it is unsaved, or its next run goes back unasked.

The control is under PBS.
"""

# Needs: root.

from place import CONTROL
from site_without_slurm import COUNT, Site, starts_of


def scenario(site):
    site.boot("pbs" if CONTROL else "flux", 5)
    launch = "holdfast launch $VIA --job count --spares 1 --lost-after 5"
    site.submit(f"{launch} {COUNT} 1000")
    site.await_text("rank 0 has put 4.")
    site.power_off("n0")
    site.finish()
    launch = "holdfast launch $VIA --job count --hosts n[1-4]"
    code, output = site.play_script(f"{launch} {COUNT} 6")
    if code != 1 or "may lack writes that were acknowledged" not in output:
        return "the next run was not refused for the writes since the snapshot"
    code, output = site.play_script(f"{launch} --requeue {COUNT} 6")
    return (code != 0 or min(starts_of(0, output), default=0) < 4) and "it did not resume"


Site.play(scenario)
