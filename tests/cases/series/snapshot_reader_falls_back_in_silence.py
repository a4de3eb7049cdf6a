"""`get`, `scan` and `du --snapshot SERIES` answer from an older snapshot, and do not say so.

If a file of the newest snapshot is short or missing, as after a copy that was cut off, they exit
with 0 (or 2, "no such key") and print nothing about it. So old values pass for the newest, and
`du --snapshot` as a check of a backup passes.

The control leaves the newest snapshot whole. An error that names the broken one is no fault.
"""

import glob
import os
import subprocess

from job import CONTROL, run
from place import HOLDFAST


def scenario(job):
    series = job.root + "/saved"
    ranks = job.ranks(5, snapshot_dir=series)
    for value in (b"old", b"new"):
        assert isinstance(ranks[0]("put", "result", value), int)
        code, text = job.tool("snapshot")
        assert code == 0, text
    job.kill_all()
    older, newest = sorted(glob.glob(series + "/snapshot-??????"))
    if not CONTROL:
        part = sorted(glob.glob(newest + "/range-*"))[0]
        os.truncate(part, os.path.getsize(part) - 1)
    done = subprocess.run(
        [HOLDFAST, "get", "result", "--snapshot", series],
        env=job.env(),
        capture_output=True,
        text=True,
        timeout=60,
    )
    print(f"exit code {done.returncode}, value {done.stdout!r}, message {done.stderr!r}")
    if not CONTROL and done.returncode == 1 and newest in done.stderr:
        return None
    return done.stdout != "new" and "get neither gave the newest value nor named the fault"


run(scenario)
