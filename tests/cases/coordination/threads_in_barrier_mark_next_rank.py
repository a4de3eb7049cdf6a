"""If more than 8 threads of a rank call one barrier together, it opens without the next rank,
and lists that as arrived.
"""

from job import CONTROL, run

THREADS = 4 if CONTROL else 12


def scenario(job):
    ranks = job.ranks(3)
    ranks[1].must(f"""
import threading
from concurrent.futures import ThreadPoolExecutor
pool, start = ThreadPoolExecutor({THREADS}), threading.Barrier({THREADS})
def arrive(name):
    start.wait()
    try: return tuple(store.barrier(name, timeout=0.6))
    except holdfast.Timeout: return "Timeout"
""")
    wrong = 0
    for turn in range(20):  # Rank 2 is up, and never calls barrier.
        ranks[0].start(f"store.barrier('step-{turn}', timeout=0.6)")
        got = ranks[1](f"set(pool.map(arrive, ['step-{turn}'] * {THREADS}))"), ranks[0].answer()
        if got != ({"Timeout"}, "Timeout"):
            if not wrong:
                print("rank 1 got", got[0], "and rank 0 got", got[1])
            wrong += 1
    assert ranks[0]("store.down_ranks()") == []
    return wrong and f"{wrong} of 20 barriers opened and listed rank 2, which never arrived"


run(scenario)
