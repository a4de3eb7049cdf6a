"""Under ssh and MPICH, the guide's ensemble does not end as it should after a fault that loses no host.

A member always fails, unless the argument is `stop`, for a stopped process, or `limit`, for the time limit.
"""

# Needs: root.
# Needs: zarr.

import sys

from guide_under_slurm import members_in
from guide_without_slurm import GuideSite


def fail(site):
    site.start("ssh", 'if (($1 == 1)); then "$REAL" 1 2 3; exit 9; fi')
    if (code := site.finish()) != 9:
        return f"the exit code is {code}"
    if "the job fails, as member 1 kept failing" not in site.read(site.log):
        return "the member is not named"
    read = 'import holdfast; print("SAVED", holdfast.open_snapshot("saved-").checkpoints("member/2").latest())'
    return "SAVED 3" not in site.play_script(f"$PYTHON -c '{read}'")[1] and "it was not saved"


def stop(site):
    site.start("ssh")
    site.await_cycle(2)
    site.run("n0", "pkill -STOP -x program")
    return (
        (site.finish() != 0 and "the job failed")
        or (members_in(site.read(site.log), "is hung") != [0] and "the wrong members were hung")
        or site.wrong_result()
    )


def limit(site):
    return site.resume_at_limit("ssh", "--time-limit 32")


GuideSite.play(stop if "stop" in sys.argv else limit if "limit" in sys.argv else fail)
