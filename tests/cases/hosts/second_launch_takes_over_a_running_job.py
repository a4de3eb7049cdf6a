"""A launch with a job's name starts beside the job, or starts empty once the list of its runs is gone."""

# Needs: root.

import shutil

from site_without_slurm import COUNT, Site, starts_of


def scenario(site):
    site.boot("ssh", 3)
    launch = (
        "HOLDFAST_SNAPSHOT_DIR=$PWD/saved holdfast launch $VIA --job count --per-host 2 --requeue"
    )
    if site.play_script(f"{launch} --spares 3 true")[0] != 1:  # It must not spoil the name.
        return "too many spares were not refused"
    site.submit(f"{launch} --time-limit 12 {COUNT} 1000")
    if site.finish() != 75:
        return "the job did not end in order to run again"
    site.submit(f"{launch} {COUNT} 1000")
    site.await_text("rank 5 has put")
    if min(starts_of(5, site.read(site.log))) < 1:
        return "it did not resume"
    if site.run(
        "n1", f"VIA='{site.via}'; {launch} true 2>refusal"
    ) != 1 or "still runs" not in site.read("refusal"):
        return "a second launch was not refused"
    if site.run("n1", "holdfast launch --job count --cancel") != 0 or site.finish() != 143:
        return "it could not be cancelled"
    if any(site.run(host, "pgrep -a 'holdfast'") == 0 for host in site.names):
        return "processes have outlasted it"
    shutil.rmtree(site.folder / "holdfast-count")
    code, output = site.play_script(f"{launch} {COUNT} 1")
    return (code != 1 or "lists no run of it" not in output) and "it started empty"


Site.play(scenario)
