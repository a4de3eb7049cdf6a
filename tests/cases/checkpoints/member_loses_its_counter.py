"""The shipped member.f90 cannot start again once all but its checkpoints is gone, as after a reset.
With --control nothing is erased.
"""

import subprocess

from compiled import build
from job import CONTROL, run


def scenario(job):
    with open("examples/slurm/member.f90") as source:
        program = build(job.root, "member.f90", source.read(), compiler="mpifort.mpich")
    rank = job.ranks(3)[0]
    for cycles in 1, 2, 3:
        command = ["mpiexec.mpich", "-launcher", "fork", "-n", "2", program, str(cycles), "0"]
        if subprocess.run(command, env=job.quiet_env(member=1), timeout=60).returncode != 0:
            assert cycles > 1
            return f"start {cycles} failed"
        if not CONTROL:
            rank.must("for key in list(store.scan('')): store.erase(key)")
    assert rank("store.checkpoints('member/1', 2, keep=0).latest()") == 3
    return None


run(scenario)
