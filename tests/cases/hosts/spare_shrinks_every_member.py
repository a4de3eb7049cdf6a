"""A host file lists each working host twice and the spare once. Every member silently gets one process instead of two.

So does a PBS job with `select=30:mpiprocs=128+1:mpiprocs=1`, whose last host is for a filter.

In the control the spare is listed twice too. A refusal of such a list would be right too.
"""

# Needs: root.

import re

from place import CONTROL
from site_without_slurm import Site


def scenario(site):
    site.boot("ssh", 4)
    site.write("listed", "n0\nn0\nn1\nn1\nn2\nn2\n" + "n3\n" * (2 if CONTROL else 1))
    code, output = site.play_script(
        "holdfast launch --via ssh --hostfile listed --job lab --spares 1 --members 3 "
        "sh -c 'echo a process of member $HOLDFAST_MEMBER'"
    )
    processes = len(re.findall("a process of member", output))
    return code == 0 and processes != 6 and f"three members had {processes} processes, not 6"


Site.play(scenario)
