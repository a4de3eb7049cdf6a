"""A site's `--mpi` command exits with 0 though it has started only one of a member's processes, and the job succeeds.

In the control it starts them all.
"""

# Needs: root.

from place import CONTROL
from site_without_slurm import Site

STARTER = f"""#!/bin/sh
hosts=$1; shift 2
for host in $(echo $hosts | cut -d, -f1{"-" * CONTROL} | tr , ' '); do ssh $host "$@"; done
"""


def scenario(site):
    site.boot("ssh", 2)
    site.write("bin/starter", STARTER)
    code, output = site.play_script(
        "holdfast launch $VIA --job lab --mpi 'starter {hosts} {tasks}' --members 1 "
        "sh -c 'echo works on $(hostname)'"
    )
    assert "works on n0" in output
    if "works on n1" in output:
        return code != 0 and "a sound member failed"
    return (code == 0 and "the job succeeded") or (
        "only 1 of the member's 2 processes" not in output and "the cause is not named"
    )


Site.play(scenario)
