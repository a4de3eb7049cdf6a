"""A rank that dies just before it replaces a large array leaves its chunks until the key's next
write as an array. With --control it dies a moment earlier.
"""

# Needs: cores.
import time

from job import CONTROL, run
from late_commit import CHUNKS

BYTES = 9 << 20
# The key's version, its newest upload, and whether that has all its chunks.
STATE = "store.get(key).version, chunk_of(key, 0), all(chunk_of(key, n) in store for n in range(3))"


def is_caught(writer, watcher, more_stops):
    """Stops the writer again and again during one put, and leaves it so, some way into that stage."""
    version, old, _ = watcher(STATE)
    writer.start("store.put_array(key, field); None")
    for _ in range(200):
        writer.pause()
        time.sleep(0.005)
        state = watcher(STATE)
        if state[0] == version and state[1] != old and state[2] != CONTROL:
            more_stops -= 1
            if more_stops < 0:
                return True
        writer.resume()
        if state[0] != version:
            break
        time.sleep(0.0001)
    writer.answer()
    return False


def scenario(job):
    writer, watcher, *_ = job.ranks(8, copies=3)
    writer.must(f"field = numpy.ones({BYTES}, 'u1')")
    watcher.must(CHUNKS)
    for attempt in range(30):
        for rank in writer, watcher:
            rank.must(f"key = 'field{attempt}'")
        writer.must("store.put_array(key, field); None")
        # As close to the commit as it can be caught.
        if is_caught(writer, watcher, more_stops=max(0, 2 - attempt // 5)):
            break
        writer.must("del store[key]")
    else:
        raise AssertionError("the writer was never caught")
    writer.kill()
    for _ in range(12):
        time.sleep(1)
        if (stored := watcher("store.status()['data']['bytes']")) < BYTES + 100_000:
            return None
    return f"one array of {BYTES} bytes is left, and the store holds {stored}"


run(scenario)
