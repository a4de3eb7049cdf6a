"""PBS kills a job of two hosts whose script is slow to notice. The first host's rank ends meanwhile, so nothing is saved."""

# Needs: root.

from late_notice import kill_and_resume
from site_without_slurm import Site


def scenario(site):
    site.boot("pbs", 2)
    return kill_and_resume(site, ["n0"], "launch --via")


Site.play(scenario)
