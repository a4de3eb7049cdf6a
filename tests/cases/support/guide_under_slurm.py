"""The guide's ensemble as one `holdfast launch`, with the example's own programs and script."""

import hashlib
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import compiled
from place import BUILD, environment
from slurm import give_up, play

EXAMPLE = Path("examples/assimilation").resolve()
# The analysts rest in each cycle, so that a fault comes in the middle of the run.
SLOW_LOG = """
import sys
if "analyst.py" in sys.orig_argv:
    import time, holdfast
    append = holdfast.Log.append
    holdfast.Log.append = lambda *given: (time.sleep(1), append(*given))[1]
"""
COMMANDS = """
cp {example}/* .; {member}
mkdir bin slow; mv python3 bin; mv sitecustomize.py slow; chmod +x bin/python3; PATH=$PWD/bin:$PATH
has_analysed() {{ grep -qs "cycle $1 is analysed" holdfast-1*/member-6.out; }}
HUNG_AFTER={hung_after} sbatch {options} ensemble.sbatch --lost-after 5
{fault}
await job_has_ended; cat holdfast-1*/launch.out; sha256sum depth.nc || true
{afterwards}
"""


def prepare(folder, wrapper):
    """Builds the member and makes a calm run. Returns that program, the files that the script needs, and the result's hash."""
    member = compiled.build(folder, "member.f90", (EXAMPLE / "member.f90").read_text())
    path = f"{BUILD}/python:{os.environ['CASES_ZARR_PATH']}"
    Path(folder, "python3").symlink_to(sys.executable)
    env = environment(log="off")
    env.update(PATH=f"{folder}:{BUILD}/bin:{env['PATH']}", PYTHONPATH=path)
    calm = Path(folder, "calm.nc")
    if subprocess.run([EXAMPLE / "run", member, calm], env=env, timeout=120).returncode:
        give_up("the calm run failed; it needs SciPy or netCDF4 beside Zarr")
    files = {
        "python3": f'#!/bin/sh\nPYTHONPATH=$PWD/slow:{path} exec "$PYTHON" "$@"\n',
        "sitecustomize.py": SLOW_LOG,
        "member": f'#!/bin/bash\n{wrapper}\nexec $REAL "$@"\n',
    }
    return member, files, hashlib.sha256(calm.read_bytes()).hexdigest()


def run(fault="true", wrapper="", hung_after=20, options="", afterwards="true"):
    """Returns all that was printed, and whether the file has the bytes of a calm run on one host.
    `fault` runs meanwhile. `wrapper` is a script that stands in for ./member, and finds that in $REAL."""
    with tempfile.TemporaryDirectory() as folder:
        member, files, calm = prepare(folder, wrapper)
        output = play(
            COMMANDS.format(
                example=EXAMPLE,
                member=f"export REAL={member}; chmod +x member",
                hung_after=hung_after,
                options=options,
                fault=fault,
                afterwards=afterwards,
            ),
            files,
        )
        print(output)
        if "Submitted" not in output:
            give_up("the job did not start")
        return output, calm in output


def stall_unless(test):
    """A wrapper with which member 0 goes no further than cycle 3."""
    return f'if [[ $1 == 0 && ! ({test}) ]]; then "$REAL" 0 2 3; exec sleep 1000; fi'


def members_in(output, words):
    """Those of which `launch` has said that."""
    return sorted({int(member) for member in re.findall(rf"member (\d+) {words}", output)})
