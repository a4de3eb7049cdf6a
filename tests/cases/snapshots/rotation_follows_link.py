"""Rotation follows a symbolic link, and destroys an archived snapshot."""

import os
import shutil

import holdfast
from saving import CONTROL, main

PROGRAM = """
import holdfast
with holdfast.open() as store: store.add("count")
"""


def scenario(place):
    archive = place.root + "/archive"
    job = place.run(3, PROGRAM, snapshot_dir=archive)
    assert job.wait(60) == 0, job.output()
    original = archive + "/snapshot-000001"
    os.mkdir(
        place.saved
    )  # A new experiment, with a directory of its own, branches off that snapshot.
    (shutil.copytree if CONTROL else os.symlink)(original, place.saved + "/snapshot-000001")
    for _ in range(2):
        job = place.run(3, PROGRAM, **place.saving())
        assert job.wait(60) == 0 and "resumes from" in job.output(), job.output()
    print(
        "the new job has",
        place.listing(),
        "| the archived snapshot has",
        sorted(os.listdir(original)),
    )
    try:
        holdfast.open_snapshot(original).get("count")
    except holdfast.Error as error:
        return f"the other job's snapshot is destroyed: {error}"


main(scenario)
