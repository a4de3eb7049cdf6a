"""A Python signal handler that waits for a task hangs for good if it has interrupted `wait` on it.

The handler flushes the puts that are under way, as one does at a batch system's warning. With
--control it waits for another task.
"""

from job import CONTROL, run


def scenario(job):
    ranks = job.ranks(3)
    ranks[0].must(f"""
import signal
other = store.put_async("other", b"x")
signal.signal(signal.SIGALRM, lambda *_: {"other" if CONTROL else "task"}.wait(timeout=1))
None
""")
    for turn in range(10):
        got = ranks[0](
            """
task = store.put_many_async([(f"cell/{i}", b"x") for i in range(50000)])
while not task.done(): time.sleep(0.01)
signal.setitimer(signal.ITIMER_REAL, 0.001)
count = len(task.wait())
time.sleep(0.01)
count
""",
            timeout=20,
        )
        if got == "no answer":
            return f"wait(timeout=1) on a finished task still hung after 20 s, in turn {turn}"
        assert got == 50000, got


run(scenario)
