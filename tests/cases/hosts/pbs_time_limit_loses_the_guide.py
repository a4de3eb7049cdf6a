"""Under PBS, the guide's ensemble is not saved and submitted again before its time limit, or does not resume."""

# Needs: root.
# Needs: zarr.

from guide_without_slurm import GuideSite


def scenario(site):
    # One member cannot finish in the first job.
    stall = 'if [[ $1 == 0 && ! -e resubmitted ]]; then "$REAL" 0 2 3; exec sleep 1000; fi'
    site.start("pbs", stall, "--resubmit 'touch resubmitted'", limit=32)
    site.finish()
    if not (site.folder / "resubmitted").exists():
        return "it was not submitted again"
    code, output = site.play_script(site.line)
    return (
        (code != 0 and "the second job failed")
        or ("resuming from" not in output and "it did not resume")
        or site.wrong_result()
    )


GuideSite.play(scenario)
