"""PBS kills a job whose other hosts hear of it late. The seal fails their ranks' writes, and they abort with the data."""

# Needs: root.

from late_notice import kill_and_resume
from site_without_slurm import Site


def scenario(site):
    site.boot("pbs", 8)
    return kill_and_resume(site, site.names[1:], "launch --ticket")


Site.play(scenario)
