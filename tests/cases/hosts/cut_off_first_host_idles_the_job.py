"""The first host loses its network but keeps the files, and no other supervises. Another host is dead from the start."""

# Needs: root.

from site_without_slurm import COUNT, Site, starts_of


def scenario(site):
    site.boot("ssh", 7)
    site.power_off("n3")
    site.submit(
        f"holdfast launch --via ssh --hosts n[0-6] --job count --spares 2 --lost-after 5 {COUNT} 20"
    )
    site.await_text("rank 0 has put 4.")
    site.machines.cut("n0")
    site.await_text("all ranks have ended, with exit code 0", "holdfast-count/launch.out")
    output = site.read("holdfast-count/rank-0.out")
    return (
        "on n6" not in output or starts_of(0, output)[-1] < 4
    ) and "rank 0 did not go on from its step"


Site.play(scenario)
