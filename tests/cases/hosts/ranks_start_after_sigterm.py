"""PBS gives notice while a job waits for a slow host. The first host still starts its rank, which never gets the signal."""

# Needs: root.

from place import until
from site_without_slurm import COUNT, Site, starts_of


def scenario(site):
    site.boot("pbs", 3)
    site.write("slow", '#!/bin/sh\ntrap "" TERM\n[ $1 != n2 ] || sleep 2\nexec pbs_tmrsh "$@"\n')
    launch = "holdfast launch $VIA --job count"
    site.submit(f"exec {launch} --remote './slow {{host}}' {COUNT} 1000")
    until(lambda: list(site.folder.glob("holdfast-count/launch-*/nodes/n0")), "the first report")
    site.kill_job(delay=25)
    if starts_of(0, site.read("holdfast-count/rank-0.out")):
        return "rank 0 ran after the signal"
    return site.play_script(f"{launch} {COUNT} 1")[0] != 0 and "the next run failed"


Site.play(scenario)
