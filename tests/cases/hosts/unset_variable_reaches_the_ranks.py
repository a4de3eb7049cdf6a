"""A PBS job is submitted with `HOLDFAST_RESTORE` among its variables, as by `qsub -V`. Its script unsets that, to start empty. The ranks have it all the same, start from that snapshot, and exit with 0.

Under ssh, a variable from the login shell's start-up file does the same. Any variable that the script removes comes back, as after `module unload`.

In the control the job is submitted without that variable.
"""

# Needs: root.

import json

from place import CONTROL
from site_without_slurm import COUNT, Site, starts_of


class Exporting(Site):
    """PBS gives a job's variables to its script, and to each task that `pbs_tmrsh` starts."""

    exported = {}

    def write(self, name, text):
        if name == "job.json":
            job = json.loads(text)
            text = json.dumps({**job, "variables": {**job["variables"], **self.exported}})
        super().write(name, text)


def scenario(site):
    site.boot("pbs", 3)
    assert (
        site.play_script(
            f"HOLDFAST_SNAPSHOT_DIR=$PWD/old holdfast launch $VIA --job old {COUNT} 3"
        )[0]
        == 0
    )
    site.exported = {} if CONTROL else {"HOLDFAST_RESTORE": f"{site.root}/old"}
    code, output = site.play_script(
        f"unset HOLDFAST_RESTORE; holdfast launch $VIA --job new {COUNT} 3"
    )
    return (
        code == 0
        and starts_of(0, output) != [0]
        and "the new job started from the old one's snapshot"
    )


Exporting.play(scenario)
