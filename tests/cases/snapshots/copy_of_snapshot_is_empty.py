"""A snapshot that is taken of an opened snapshot is valid, and empty."""

import os
import shutil

import holdfast
from saving import CONTROL, main

PROGRAM = """
import holdfast, os
with holdfast.open() as store:
    store.put(f"result/{store.rank}", b"done")
    store.barrier("stored")
    if store.rank == 0: store.snapshot(os.environ["ROOT"] + "/first").wait()
"""


def scenario(place):
    job = place.run(3, PROGRAM)
    assert job.wait(60) == 0, job.output()
    os.mkdir(place.saved)
    copy = place.saved + "/snapshot-000001"
    if CONTROL:
        shutil.copytree(place.root + "/first", copy)
    else:
        try:
            print(
                "snapshot() of an opened snapshot gives",
                holdfast.open_snapshot(place.root + "/first").snapshot(copy).wait(),
            )
        except holdfast.InvalidArgument:
            return None
    values = place.next_run_reads("result/0", "result/1", "result/2")
    print("the copy has", os.listdir(copy), "| a job that restores it reads", values)
    if None in values:
        return "snapshot() succeeded and wrote an empty snapshot, which restores with no error"


main(scenario)
