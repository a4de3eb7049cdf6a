"""Under Flux, a host loses power and a member's process is stopped, and the guide's ensemble does not end as a calm run does."""

# Needs: root.
# Needs: zarr.

from guide_under_slurm import members_in
from guide_without_slurm import GuideSite


def scenario(site):
    # Its first start stops while it waits for the first analysis.
    stop = "[[ $1$HOLDFAST_RESTARTS != 10 ]] || (sleep 1; kill -STOP $$) &"
    site.start("flux", stop)
    site.await_text("is hung")
    site.power_off("n2")
    return (
        (site.finish() != 0 and "the job failed")
        or (members_in(site.read(site.log), "is hung") != [1] and "the wrong members were hung")
        or site.wrong_result()
    )


GuideSite.play(scenario)
