"""A `HOLDFAST_` setting that the --mpi command gives its processes is silently dropped.

In the control the script exports it.
"""

# Needs: root.

from place import CONTROL
from site_without_slurm import Site

MPI = "mpiexec -launcher fork -genv HOLDFAST_RETRY_FOR 77 -hosts {hosts} -n {tasks}"


def scenario(site):
    site.boot("ssh", 3)
    site.write(
        "member", '#!/bin/sh\necho "has [$HOLDFAST_RETRY_FOR]"; grep SigIgn /proc/self/status\n'
    )
    export = "export HOLDFAST_RETRY_FOR=77;" * CONTROL
    code, output = site.play_script(
        f"{export} holdfast launch $VIA --job lab --members 1 --mpi '{MPI}' ./member"
    )
    assert code == 0 and output.count("has [") == 3
    return "has []" in output and "the member lacks the setting"


Site.play(scenario)
