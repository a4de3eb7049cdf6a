"""A series that began as a copy of a snapshot always resumes from that copy."""

import os
import shutil
import subprocess
import sys

from job import BUILD, run


def scenario(job):
    first, saved = job.root + "/step-1200", job.root + "/saved"

    def one_run(program, **settings):
        return subprocess.run(
            [
                BUILD + "/bin/holdfast",
                "run",
                "--quiet",
                "--",
                sys.executable,
                "-B",
                "-c",
                f"import holdfast\nwith holdfast.open() as s:\n if s.rank == 0: {program}",
            ],
            check=True,
            timeout=30,
            env={**os.environ, "PYTHONPATH": BUILD + "/python", **settings},
            stdout=subprocess.PIPE,
            text=True,
        ).stdout.strip()

    one_run(f"s.add('runs'); s.snapshot({first!r}).wait()")
    shutil.copytree(first, saved + "/snapshot-000001" if "--control" in sys.argv else saved)
    counts = [
        one_run("print(s.add('runs'))", HOLDFAST_SNAPSHOT_DIR=saved, HOLDFAST_RESTORE=saved)
        for _ in range(3)
    ]
    return (
        counts != ["2", "3", "4"]
        and f"each run saved itself and ended well, but the runs counted {counts}"
    )


run(scenario)
