"""A script raises its limit on the stack. Ranks and members on other hosts keep their daemon's, and crash.

They must have its umask and its other limits too. In the control the daemons have the same.
"""

# Needs: root.

import os
import resource
import subprocess

from place import CONTROL
from site_without_slurm import Site

LIMITS = {resource.RLIMIT_STACK: 64 << 20, resource.RLIMIT_NOFILE: 777, resource.RLIMIT_MEMLOCK: 0}
# It fills 32 MiB of its stack.
DEEP = "int main(void) { volatile char a[32 << 20]; for (long i = sizeof a; i--;) a[i] = 0; return a[0]; }"


def scenario(site):
    os.umask(0o027 if CONTROL else 0o022)
    for name, soft in (LIMITS if CONTROL else {resource.RLIMIT_STACK: 8 << 20}).items():
        resource.setrlimit(name, (soft, resource.getrlimit(name)[1]))
    site.boot("ssh", 2)
    site.write("deep.c", DEEP)
    subprocess.run(["cc", "-o", "deep", "deep.c"], cwd=site.root, check=True)
    site.write("work", "#!/bin/bash\n./deep && echo has $(umask) $(ulimit -Sn) $(ulimit -Sl).\n")
    for name, options in ("ranks", ""), ("members", "--members 1"):
        code, output = site.play_script(
            f"umask 027; ulimit -S -s 65536 -n 777 -l 0; holdfast launch $VIA --job {name} {options} ./work"
        )
        if code != 0 or output.count("has 0027 777 0.") != 2:
            return f"the {name} lack the script's limits; exit code {code}"


Site.play(scenario)
