"""Two resets have between them taken every range, and the job then passes for another. A rank that
waits in a barrier never meets those that arrive later, and a guest claims one task again and again.

In the control both resets take the same ranges.
"""

from job import CONTROL, run, together
from losing import lose_and_reset

SIZE, BARRIERS = 8, 8
# There are several barriers, as the loss ends a wait now and then.
WAIT = """
waiting = set(range(barriers))
def wait(number):
    try:
        store.barrier(f"step-{number}")
    except holdfast.Error:
        waiting.remove(number)
for number in range(barriers): threading.Thread(target=wait, args=(number,)).start()
"""


def lose_and_restart(job, ranks, dead):
    lose_and_reset(job, ranks, dead)
    for number, restart in zip(dead, job.ranks(SIZE, dead)):
        ranks[number] = restart
    job.until_safe(SIZE)


def scenario(job):
    ranks = job.ranks(SIZE)
    half = job.holders("key")
    rest = [number for number in range(SIZE) if number not in half]
    lose_and_restart(job, ranks, rest if CONTROL else half)
    early, guest = ranks[half[0]], job.guest()
    guest.must("ledger = store.ledger('tasks', 40, lease=None)")
    assert early(WAIT + "time.sleep(0.5)", barriers=BARRIERS) is None
    lose_and_restart(job, ranks, rest)

    late = [rank for rank in ranks if rank is not early]
    lists = together(late, f"store.barrier('step-{early('min(waiting)')}', timeout=5)")
    claims = guest("[next(ledger).index for _ in range(5)]")
    if "Timeout" in lists or len(set(claims)) < len(claims):
        return f"all ranks have arrived, and got {lists}; the guest claimed {claims}"
    return None


run(scenario)
