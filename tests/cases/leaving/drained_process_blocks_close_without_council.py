"""A drained process that runs on keeps a job without a council from ever closing."""

import time

from job import CONTROL, run


def scenario(job):
    ranks = job.launch(7)
    assert job.tool("drain", "n6")[0] == 0
    if CONTROL:
        ranks[6].kill()
    time.sleep(2)
    for rank in ranks[:4]:
        rank.pause()
    for rank in ranks[:4]:
        rank.kill()
    for rank in ranks[4:6]:
        rank.start("store.close()")
    if (got := ranks[4].answer(40)) is not None:
        return f"40 s after the last ranks called close: {got}"


run(scenario)
