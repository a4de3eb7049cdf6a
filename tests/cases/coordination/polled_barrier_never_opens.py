"""A barrier at which every rank has arrived never opens for a rank that waits with a short
timeout.
"""

from job import CONTROL, run


def scenario(job):
    ranks = job.ranks(6)
    for rank in ranks[:5]:
        assert rank("store.barrier('step-1', timeout=0.1)") == "Timeout"
    if CONTROL:
        ranks[0].start("store.barrier('step-1')")
    for _ in range(15):
        if (got := ranks[5]("store.barrier('step-1', timeout=1)")) != "Timeout":
            return print(got)
    return "all 6 ranks have arrived, and 15 calls of 1 s each have ended Timeout"


run(scenario)
