"""After a holder's pause of about a second, puts end Full for 8 s in a store that holds two
bytes.
"""

import time

from lab import CONTROL, MiB, put, run, say


def grow_for(store, key, seconds):
    """Overwrites one byte with 36 MiB and back. Gives the times of those that ended Full."""
    began, full = time.monotonic(), []
    while time.monotonic() < began + seconds:
        if put(store, key, 36 * MiB)[0] == "Full":
            full.append(round(time.monotonic() - began, 2))
        assert put(store, key, 1)[0] == "ok"
        time.sleep(0.2)
    return full


def write(writer, key, size):
    assert writer(put, key, size)[0] == "ok"


def scenario(job):
    # Which range's copy starts first is a race, so each try has a new job.
    for attempt, pair in enumerate([(0, 1), (0, 2), (2, 1), (1, 0), (2, 0), (1, 2)]):
        job.dir = f"{job.root}/job{attempt}"
        ranks = job.launch(4, memory="64MiB", retry_for=10)
        by_primary = {job.holders(f"k{n}")[0]: f"k{n}" for n in range(40)}
        writer, paused, (a, b) = ranks[0], ranks[3], (by_primary[n] for n in pair)
        write(writer, a, 20 * MiB)
        write(writer, b, 28 * MiB)
        time.sleep(0.4)
        if not CONTROL:
            paused.pause()
        write(writer, b, 1)
        time.sleep(0.5)
        write(writer, a, 45 * MiB)
        paused.resume()
        time.sleep(1)
        write(writer, a, 1)
        time.sleep(0.5)
        verdict = job.status()["verdict"]
        full = writer(grow_for, b, 2 if verdict == "safe" else 11)
        say(f"{verdict}; {len(full)} puts ended Full, from and to {full[:1] + full[-1:]} s")
        if len(full) > 1:
            return f"for {full[-1] - full[0]:.1f} s, puts of 36 MiB ended Full with 2 bytes in a store of 51 MiB"
        for rank in ranks:
            rank.kill()


if __name__ == "__main__":
    run(scenario)
