"""With the manual's command for Open MPI, a member does not start, or a failure of one of its processes goes unseen."""

# Needs: root.

import re
from pathlib import Path

from site_without_slurm import Site

MEMBER = """#!/bin/sh
[ $OMPI_COMM_WORLD_RANK$HOLDFAST_RESTARTS = 30 ] && exit 7
echo start $HOLDFAST_RESTARTS has rank $OMPI_COMM_WORLD_RANK on $(hostname).
"""


def scenario(site):
    option = re.search(r"\| Open MPI \| `(.*)` \|", Path("docs/hosts.md").read_text())[1]
    site.boot("ssh", 2)
    site.write("bin/mpiexec", '#!/bin/sh\nexec mpiexec.openmpi --allow-run-as-root "$@"\n')
    site.write("member", MEMBER)
    code, output = site.play_script(
        f"holdfast launch $VIA --job lab --per-host 2 {option} --members 1 ./member"
    )
    have_run = all(f"start 1 has rank {rank} on n{rank // 2}." in output for rank in range(4))
    return ((code != 0 or not have_run) and "the member did not run") or (
        "failed with code 7" not in output and "its failure was not seen"
    )


Site.play(scenario)
