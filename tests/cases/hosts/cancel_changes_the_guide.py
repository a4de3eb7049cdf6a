"""The guide's ensemble is cancelled and launched again, and does not end as a calm run does."""

# Needs: root.
# Needs: zarr.

from guide_under_slurm import stall_unless
from guide_without_slurm import GuideSite


def scenario(site):
    site.start("ssh", stall_unless("-e cancelled"))
    site.await_cycle(2)
    assert site.run("n0", "holdfast launch --job guide --cancel && touch cancelled") == 0
    site.finish()
    code, output = site.play_script(site.line)
    return (
        (code != 0 and "the second job failed")
        or (("resuming from" not in output or "missing" in output) and "it lacks writes")
        or site.wrong_result()
    )


GuideSite.play(scenario)
