"""Under PBS, all processes of a member get the CUDA_VISIBLE_DEVICES of the member's first host, so those on its other hosts name GPUs that are not there.

OpenPBS's cgroup hook sets that variable on each host, to the UUIDs of that host's GPUs. MPICH's `mpiexec` copies its whole environment to every process.

The control gives `mpiexec` the option `-genvnone`.
"""

# Needs: root.

import re

from place import CONTROL
from site_without_slurm import STAND_IN, Site


def scenario(site):
    site.boot("pbs", 3)
    site.write(
        "bin/pbs_tmrsh",
        f'#!/bin/sh\nh=$1; shift; exec {STAND_IN} pbs_tmrsh $h env CUDA_VISIBLE_DEVICES=GPU-of-$h "$@"\n',
    )
    site.write("bin/mpiexec", f'#!/bin/sh\nexec mpiexec.mpich {"-genvnone" * CONTROL} "$@"\n')
    site.write("member", "#!/bin/sh\necho $(hostname) sees $CUDA_VISIBLE_DEVICES.\n")
    code, output = site.play_script("holdfast launch $VIA --job lab --members 1 ./member")
    seen = re.findall(r"(n\d) sees (.*)\.", output)
    assert code == 0 and len(seen) == 3
    wrong = [pair for pair in seen if pair[1] != f"GPU-of-{pair[0]}"]
    return wrong and f"processes have another host's GPUs: {wrong}"


Site.play(scenario)
