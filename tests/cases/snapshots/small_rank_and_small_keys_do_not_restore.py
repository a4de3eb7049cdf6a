"""A store of blocks and a few small keys does not fit its own settings again if one rank has less memory.

That rank is paused while the blocks are put, and so keeps none. The restore fills it with fragments,
and then has no room for the small keys. In the control there are no small keys.
"""

from job import CONTROL, opened, run

SIZE, SMALL_RANK, BLOCKS = 9, 5, 700
KEYS = 0 if CONTROL else 200


def start(job, **settings):
    return [
        job.spawn(
            rank,
            SIZE,
            domain=f"d{rank}",
            memory="128M" if rank == SMALL_RANK else "256M",
            retry_for=60,
            **settings,
        )
        for rank in range(SIZE)
    ]


def scenario(job):
    ranks = opened(start(job))
    ranks[0].must(f"for n in range({KEYS}): store.put(f'small/{{n}}', bytes(64 << 10))")
    ranks[SMALL_RANK].pause()
    ranks[0].must(f"for n in range({BLOCKS}): store.put(f'block/{{n}}', os.urandom(8) * (1 << 17))")
    ranks[SMALL_RANK].resume()
    job.until_safe(SIZE)
    code, text = job.tool("snapshot", job.root + "/snapshot")
    assert code == 0, text
    job.kill_all()
    job.dir += "-restored"
    answers = {rank.answer() for rank in start(job, restore=job.root + "/snapshot")}
    if answers != {"open"}:
        return f"the store was safe and saved, and then: {min(answers)}"
    assert job.report("du")["keys"] == BLOCKS + KEYS
    return None


run(scenario)
