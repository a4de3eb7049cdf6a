"""A copy of an earlier run's snapshot is passed over, though it is made the newest."""

import shutil

from saving import CONTROL, main

MODEL = """
import holdfast, sys
with holdfast.open(retry_for=30) as store: store.put("state", sys.argv[1].encode())
"""


def scenario(place):
    def run(requeues, state):
        slurm = ["env", "SLURM_JOB_ID=7", f"SLURM_RESTART_COUNT={requeues}"]
        ranks = place.ranks(3, [*slurm, *place.python(MODEL), state], **place.saving())
        assert [rank.wait(30) for rank in ranks] == [0, 0, 0]

    run(0, "good")
    shutil.copytree(place.saved + "/snapshot-000001", place.root + "/archived")
    run(0 if CONTROL else 1, "blown up")
    # The operator goes back: the archived snapshot becomes the newest of the series.
    shutil.copytree(place.root + "/archived", place.saved + "/snapshot-000100")
    found = place.next_run_reads("state")
    print(place.listing(), place.processes[-1].output())
    if found != [b"good"]:
        return f"a new job passed over the whole snapshot-000100 without a word, and found {found}"


main(scenario)
