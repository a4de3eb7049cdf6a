"""Under Flux, one process of a member ends with 0, and the other has 40 s of work left. Flux kills it after 30 s, and the sound member counts as failed.

A member whose first process writes the results after the others have ended does that at each start, so it is given up and the job fails.

The control gives it by `--mpi`.
"""

# Needs: root.

import flux_shell
from place import CONTROL
from site_without_slurm import Site

MEMBER = """
import os, time, holdfast
holdfast.attach(retry_for=60).close()
try:
    os.close(os.open("first", os.O_CREAT | os.O_EXCL))
    time.sleep(40)
    print("the results are written", flush=True)
except FileExistsError:
    pass
"""
MPI = (
    "--mpi 'flux run --nodes={nodes} --ntasks={tasks} --requires=host:{hosts} -o exit-timeout=none'"
)


def scenario(site):
    site.boot("flux", 3)
    flux_shell.install(site)
    site.write("member.py", MEMBER)
    _, output = site.play_script(
        f"holdfast launch $VIA --job lab --members 1 {MPI * CONTROL} $PYTHON member.py"
    )
    return "the results are written" not in output and "a sound member was killed in mid-work"


Site.play(scenario)
