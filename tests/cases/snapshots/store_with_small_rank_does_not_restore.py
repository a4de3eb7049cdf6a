"""With no fault, a store of blocks does not fit its own settings again if one rank has less memory.

In the control all ranks have the same.
"""

from job import CONTROL, opened, run

SIZE, SMALL_RANK = 9, 5
FILL = """
stored = refused = 0
while refused < 10:
    try:
        store.put(f"block/{stored}", bytes(1 << 20))
        stored, refused = stored + 1, 0
    except holdfast.Full:
        refused += 1
stored
"""


def start(job, **settings):
    return [
        job.spawn(
            rank,
            SIZE,
            domain=f"d{rank // 3}",
            memory="32M" if rank == SMALL_RANK and not CONTROL else "64M",
            retry_for=60,
            **settings,
        )
        for rank in range(SIZE)
    ]


def scenario(job):
    stored = opened(start(job))[0](FILL)
    assert stored > 100, stored
    code, text = job.tool("snapshot", job.root + "/snapshot")
    assert code == 0, text
    job.kill_all()
    job.dir += "-restored"
    answers = {rank.answer() for rank in start(job, restore=job.root + "/snapshot")}
    if answers != {"open"}:
        return f"{stored} blocks were stored, and then: {answers}"
    assert job.report("du")["keys"] == stored
    return None


run(scenario)
