"""The subjobs of a PBS array all give the same `--job`. The second resumes from the first's snapshot, and succeeds.

It must be refused, and the first must still resume. In the control each subjob has its own name.
"""

# Needs: root.

from place import CONTROL
from site_without_slurm import COUNT, Site, starts_of

NAME = "lab-$PBS_ARRAY_INDEX" if CONTROL else "lab"


def scenario(site):
    site.boot("pbs", 2)

    def run(index, steps):
        return site.play_script(
            f"export PBS_ARRAY_INDEX={index}; HOLDFAST_SNAPSHOT_DIR=$PWD/saved-{NAME} "
            f"holdfast launch $VIA --job {NAME} {COUNT} {steps}"
        )

    assert run(1, 2)[0] == 0
    code, output = run(2, 2)
    if starts_of(0, output) not in ([], [0]):
        return "subjob 2 resumed from the snapshot of subjob 1"
    if code != 0 and "$PBS_ARRAY_INDEX" not in output:
        return "the refusal does not say what to do"
    code, output = run(1, 3)
    return (code != 0 or starts_of(0, output) != [2]) and "subjob 1 did not resume"


Site.play(scenario)
