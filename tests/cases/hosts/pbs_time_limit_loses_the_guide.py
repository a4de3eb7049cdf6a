"""Under PBS, the guide's ensemble is not saved and submitted again before its time limit, or does not resume."""

# Needs: root.
# Needs: zarr.

from guide_without_slurm import GuideSite

GuideSite.play(lambda site: site.resume_at_limit("pbs", limit=32))
