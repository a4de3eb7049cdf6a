"""Rotation keeps a damaged snapshot, and deletes a whole one."""

import glob
import os
import subprocess
import sys

import holdfast
from job import BUILD, run


def scenario(job):
    saved = job.root + "/saved"
    env = {
        **os.environ,
        "PYTHONPATH": BUILD + "/python",
        "HOLDFAST_SNAPSHOT_DIR": saved,
        "HOLDFAST_RESTORE": saved,
        "HOLDFAST_LOG": "off",
    }

    def one_run(then="pass"):
        subprocess.run(
            [
                BUILD + "/bin/holdfast",
                "run",
                "--quiet",
                "--",
                sys.executable,
                "-B",
                "-c",
                f"import holdfast, os\nwith holdfast.open() as s: s.add('runs'); {then}",
            ],
            env=env,
            check=True,
            timeout=30,
        )

    def is_whole(path):
        try:
            with holdfast.open_snapshot(path) as snapshot:
                return len(list(snapshot.scan(""))) == 1
        except holdfast.Error:
            return False

    one_run()
    one_run()
    # Once it has been loaded, as no job starts from a broken snapshot.
    file = glob.glob(saved + "/snapshot-000002/range-0-*")[0]
    one_run("pass" if "--control" in sys.argv else f"os.truncate({file!r}, 0)")
    left = {os.path.basename(path): is_whole(path) for path in sorted(glob.glob(saved + "/*"))}
    print(left)
    return (
        sum(left.values()) < 2
        and "the job deleted a whole snapshot, and kept the one that is damaged"
    )


run(scenario)
