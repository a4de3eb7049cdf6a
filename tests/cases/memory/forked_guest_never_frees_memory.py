"""A guest that is opened in a rank's forked child never gives back the memory of its values.

The child is a worker, as `multiprocessing` makes one. It attaches, reads 1 GiB in one batch, and
drops the results. All of that stays with the process, however long it lives. Later calls use it
again, so the process stays at its highest mark, and each worker of a pool does so for itself.

Promise: docs/settings.md and the list at the end of holdfast.h (freed memory is kept for a second:
40 MiB or the largest value; a guest's process holds up to 128 MiB of calls).
With --control the parent that forks is a guest, and not a rank.
Needs: 3 GiB of memory.
"""

from job import CONTROL, run

ALLOWED_MIB = 200

WORKER = """
import multiprocessing

def own_mib():
    with open("/proc/self/status") as lines:
        return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon"))

def work(pipe):
    guest = holdfast.attach(retry_for=60)
    before = own_mib()
    blocks = guest.get_many([f"block/{n % 8}" for n in range(128)])
    assert all(len(block.value) == 8 << 20 for block in blocks)
    del blocks
    for _ in range(100):  # It goes on working for 10 s.
        guest.get("block/0")
        time.sleep(0.1)
    kept = own_mib() - before
    guest.close()
    pipe.send((kept, own_mib() - before))

ours, theirs = multiprocessing.Pipe()
worker = multiprocessing.get_context("fork").Process(target=work, args=(theirs,))
worker.start()
worker.join()
ours.recv() if ours.poll() else "the worker failed"
"""


def scenario(job):
    ranks = job.ranks(3, memory="1GiB")
    ranks[0].must("for n in range(8): store.put(f'block/{n}', os.urandom(8 << 20))")
    parent = job.guest() if CONTROL else ranks[0]
    kept, closed = parent(WORKER)
    print(f"10 s after it dropped the values the worker kept {kept} MiB, and after close {closed}")
    return kept > ALLOWED_MIB and f"a forked guest kept {kept} MiB that it had freed"


run(scenario)
