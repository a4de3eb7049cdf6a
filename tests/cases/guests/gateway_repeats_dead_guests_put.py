"""A gateway goes on repeating a dead guest's put, which then overwrites what its restart has saved.

The guest has `retry_for`, and is killed in a put while its node is cut off. Its gateway sees it
die. It is restarted on another node, and saves newer steps with OK. Then the cut heals.
With --control the guest has no `retry_for`.
"""

# Needs: root.

import time

from job import opened
from lab import CONTROL, run, say


def scenario(lab):
    lab.launch(8, wired=True)
    (guest,) = opened([lab.spawn(None, 3, retry_for=0 if CONTROL else 600)])
    assert isinstance(guest("put", "state", b"step 1"), int)
    lab.lose(3, 100)
    heals_at = time.monotonic() + 20
    guest.start("put", "state", b"step 2")
    time.sleep(1.5)
    guest.kill()

    (restart,) = opened([lab.spawn(None, 4, retry_for=30)])
    assert restart("get", "state")[0] == b"step 1"
    for step in range(2, 10):
        assert isinstance(restart("put", "state", b"step %d" % step), int)
    time.sleep(max(0, heals_at - time.monotonic()))
    lab.lose(3, 0)
    lab.until_safe(8)
    time.sleep(3)
    say(value := restart("get", "state")[0])
    return value != b"step 9" and f"step 9 was acknowledged last, but the key now has {value}"


if __name__ == "__main__":
    run(scenario)
