"""A dead guest's put takes effect long after its death, over what its restart has saved since.

The guest crashes in a put while its gateway is paused. It is restarted, reads the key, and saves
newer steps with OK. Then the gateway wakes, and makes the dead process's put.
With --control the guest crashes just before that put.
"""

import time

from job import opened
from lab import CONTROL, run, say


def scenario(lab):
    ranks = lab.launch(8, retry_for=10)
    (guest,) = opened([lab.spawn(None, 3)])  # Rank 3 is its gateway.
    assert isinstance(guest("put", "state", b"step 1"), int)
    ranks[3].pause()
    wakes_at = time.monotonic() + 20
    if not CONTROL:
        guest.start("put", "state", b"step 2")
    time.sleep(0.3)
    guest.kill()

    (restart,) = opened([lab.spawn(None, 4)])
    assert restart("get", "state")[0] == b"step 1"
    for step in range(2, 10):
        assert isinstance(restart("put", "state", b"step %d" % step), int)
    time.sleep(max(0, wakes_at - time.monotonic()))
    ranks[3].resume()
    lab.until_safe(8)
    time.sleep(2)
    say(value := restart("get", "state")[0])
    return value != b"step 9" and f"step 9 was acknowledged last, but the key now has {value}"


if __name__ == "__main__":
    run(scenario)
