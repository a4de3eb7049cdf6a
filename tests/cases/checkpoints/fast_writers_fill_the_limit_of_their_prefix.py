"""Under a prefix's limit, writers that run ahead take the slow one's room, and no more steps get whole.

Six ranks each write eight parts of 32 KiB of the checkpoints "model/state", in a prefix whose limit
holds over ten steps. Step 1 is saved by all. Five writers then put steps until they get Full. The
sixth gets Full for its parts of the next step, however often it repeats the put. So no step becomes
whole, nothing is erased, and every writer gets Full until the model resumes and loses those steps.
Without the limit the fast writers are held back in time, and the sixth saves every step.

With --control there is no limit. Needs NumPy.
"""

from job import CONTROL, run, together

OPEN = """
saved = store.checkpoints('model/state', 48)
saved.resume(1)
state, puts = numpy.ones(1 << 12), 0

def put_up_to(step):
    global puts
    while puts < 8 * step:
        saved.put(puts // 8 + 1, 8 * store.rank + puts % 8, state)
        puts += 1

def catch_up(step):
    for _ in range(10):
        try:
            return put_up_to(step)
        except holdfast.Full:
            time.sleep(0.2)
    return "Full"

put_up_to(1)
store.barrier('saved') and None
"""


def scenario(job):
    limits = {} if CONTROL else {"limits": "model/=25%"}
    *fast, slow = ranks = job.ranks(6, retry_for=0, memory="96MiB", **limits)
    assert (got := together(ranks, OPEN)) == [None] * 6, got
    for step in 2, 3, 4:
        assert (got := set(together(fast, "put_up_to(1000)"))) == {"Full"}, got
        print("the fast writers are at the steps", together(fast, "puts // 8"))
        got = slow(f"catch_up({step}), saved.latest()")
        if got != (None, step):
            return (
                f"the slow writer's puts of step {step} give {got[0]}, and the latest is {got[1]}"
            )
    return None


run(scenario)
