"""A second store whose own series is a folder in the job's series saves there, but starts empty in every run.

snapshots.md: with HOLDFAST_SNAPSHOT_DIR and HOLDFAST_RESTORE set to one directory, every run carries on
from the last. In the control the two series lie side by side.
"""

from saving import CONTROL, main

PROGRAM = """
import holdfast, os, tempfile
with holdfast.open(retry_for=20) as store:
    if store.rank == 0:
        own = os.environ["SECOND_SERIES"]
        os.environ.update(HOLDFAST_SNAPSHOT_DIR=own, HOLDFAST_RESTORE=own)
        with holdfast.open(dir=tempfile.mkdtemp(dir=os.environ["ROOT"]), rank=0, size=1) as second:
            print("RUNS", store.add("runs"), second.add("runs"), flush=True)
"""


def scenario(place):
    second = place.saved + ("-ocean" if CONTROL else "/ocean")
    program = f"import os; os.environ['SECOND_SERIES'] = {second!r}" + PROGRAM
    counts = []
    for _ in range(3):
        job = place.run(3, program, **place.saving())
        assert job.wait(40) == 0, job.output()
        print(job.output())
        counts.append(job.output().split("RUNS ")[1].split()[:2])
    assert [first for first, _ in counts] == ["1", "2", "3"], counts
    if [other for _, other in counts] != ["1", "2", "3"]:
        return f"the two stores counted their runs as {counts}"


main(scenario)
