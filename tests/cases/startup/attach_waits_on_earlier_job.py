"""attach fails at its timeout on the record of a silent earlier run, though the requeued job
came up while it waited.
"""

import time

from job import CONTROL, Rank, run, together


def scenario(job):
    def ranks(run):
        started = [
            Rank(
                dict(
                    job.quiet_env(rank=r, size=3, node=f"n{r}"),
                    SLURM_JOB_ID="7",
                    SLURM_RESTART_COUNT=str(run),
                )
            )
            for r in range(3)
        ]
        job.all += started
        assert together(started, "store = holdfast.open()") == [None] * 3
        return started

    for each in ranks(0):
        each.kill() if CONTROL else each.pause()  # The first run's nodes fall silent.
    guest = job.process()
    guest.start("store = holdfast.attach(timeout=20)")
    began = time.time()
    time.sleep(1)
    ranks(1)  # The requeued run starts a new store at once.
    print(f"the new job is up after {time.time() - began:.1f} s")
    got = guest.answer(40)
    took = time.time() - began
    print(f"attach ends after {took:.1f} s with {got or 'success'}")
    return (
        got is not None or took > 15
    ) and "attach never looks at the job that started while it waited"


run(scenario)
