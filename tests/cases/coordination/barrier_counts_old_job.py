"""After a restore, a barrier opens without ranks of the new job, and lists ranks that the job
does not have.
"""

import time

from job import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(8)
    assert together(ranks, "store.barrier('resumed')") == [list(range(8))] * 8
    for rank in ranks[:7]:
        rank.start("store.barrier('step-5')")
    time.sleep(1)
    saved = job.root + "/saved"
    assert isinstance(ranks[7](f"store.snapshot({saved!r}).wait()"), int)
    job.kill_all()
    faults, new = [], "-new" if CONTROL else ""

    job.dir = job.root + "/second"
    ranks = job.ranks(8, restore=saved)
    got = ranks[7](f"store.barrier('step-5{new}', timeout=5)")
    print("restored on 8 ranks; rank 7 alone comes to the barrier that had not opened:", got)
    if got != "Timeout":
        faults.append(f"the barrier opened with {got}, though only rank 7 arrived")
    job.kill_all()

    job.dir = job.root + "/third"
    ranks = job.ranks(4, restore=saved)
    got = together(ranks, f"store.barrier('resumed{new}', timeout=5)")
    print("restored on 4 ranks; all come to the barrier 'resumed':", got[0])
    if got != [[0, 1, 2, 3]] * 4:
        faults.append(f"a job of 4 ranks got the list {got[0]}")
    return "; ".join(faults)


run(scenario)
