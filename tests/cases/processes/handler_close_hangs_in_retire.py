"""A Python signal handler that closes the store hangs for good if it has interrupted `retire`.

The handler is the usual one for a batch system's warning. With --control the signal comes
during a barrier instead.
"""

from job import CONTROL, run


def scenario(job):
    ranks = job.ranks(3, retry_for=0)
    ranks[0].must("""
import signal
for first in range(0, 300000, 10000):  # Other data, which retire's scan has to pass.
    store.put_many((f"cell/{i}", b"x") for i in range(first, first + 10000))
ledger = store.ledger("cycle", 2000)
for task in ledger: task.finish(b"r" * 100)
def on_warning(*_):
    store.close(timeout=15)
    raise SystemExit
signal.signal(signal.SIGALRM, on_warning)
None
""")
    for rank in ranks[1:]:
        rank.start("store.close()")
    work = "store.barrier(f'b{i}')" if CONTROL else "ledger.retire()"
    got = ranks[0](
        f"""
signal.setitimer(signal.ITIMER_REAL, 0.002)
try:
    for i in range(10**6): {work}
except SystemExit: end = "closed"
end
""",
        timeout=30,
    )
    print("rank 0:", got)
    return (
        got != "closed"
        and f"close in the handler ended {got!r} after 15 s, though all others had closed"
    )


run(scenario)
