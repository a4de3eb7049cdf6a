"""An append ends Unknown, and a reset takes the log. Once the new log has been trimmed, that process
can never append those bytes to it, though it is sound and cannot have the first append.

In the control the new log is not trimmed.
"""

from job import CONTROL, run
from losing import lose_and_reset

LOGS = 24  # So that the reset takes some.
APPEND_TO_ALL = """
unknown = []
def append(log):
    try:
        log.append(b"ready")
    except holdfast.Unknown:
        unknown.append(log)
    except holdfast.Unavailable:
        pass
threads = [threading.Thread(target=append, args=(log,)) for log in logs]
for thread in threads: thread.start()
for thread in threads: thread.join()
"""


def scenario(job):
    ranks, dead = job.ranks(8, retry_for=0), job.holders("key")
    writer = next(rank for number, rank in enumerate(ranks) if number not in dead)
    writer.must(f"logs = [store.log(f'log/{{n}}') for n in range({LOGS})]" + APPEND_TO_ALL)
    for number in dead:
        ranks[number].pause()
    writer.must(APPEND_TO_ALL)
    lose_and_reset(job, ranks, dead)
    job.until_safe(len(ranks) - len(dead))

    assert writer("log = unknown[0]; log.append(b'other')") == 0
    if not CONTROL:
        writer.must("store.log(f'log/{logs.index(log)}').trim(1)")
    ends = [writer("log.append(b'ready')") for _ in range(5)]
    return ends[-1] == "Lost" and f"five appends to a sound log ended {ends}"


run(scenario)
