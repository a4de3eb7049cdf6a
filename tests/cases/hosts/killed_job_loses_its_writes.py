"""PBS kills a job whose ranks are writing, and its next run is refused, or lacks a write that was acknowledged."""

# Needs: root.

import re

from site_without_slurm import COUNT, Site, starts_of


def scenario(site):
    site.boot("pbs", 4)
    launch = f"holdfast launch $VIA --job count {COUNT}"
    site.submit(f"exec {launch} 1000")
    site.await_text("rank 0 has put 4.")
    site.cancel()
    site.finish()
    before = site.read("holdfast-count/rank-*.out")
    code, output = site.play_script(f"{launch} 1")
    if code != 0:
        return "the next run failed"
    for rank in range(4):
        last = int(re.findall(rf"rank {rank} has put (\d+)", before)[-1])
        if starts_of(rank, output)[0] < last:
            return f"rank {rank} has lost its write of {last}"


Site.play(scenario)
