"""A guest dies or falls silent in a put that is held up, and restarts elsewhere."""

import time

from job import opened
from lab import CONTROL, say


def restart_beside_put(lab, is_silent):
    lab.launch(8, wired=True)
    (guest,) = opened([lab.spawn(None, 3, retry_for=0 if CONTROL else 600)])
    assert isinstance(guest("put", "state", b"step 1"), int)
    lab.lose(3, 100)
    heals_at = time.monotonic() + 20
    guest.start("put", "state", b"step 2")
    time.sleep(1.5)
    guest.pause() if is_silent else guest.kill()

    (restart,) = opened([lab.spawn(None, 4, retry_for=30)])
    assert restart("get", "state")[0] == b"step 1"
    for step in range(2, 10):
        assert isinstance(restart("put", "state", b"step %d" % step), int)
    time.sleep(max(0, heals_at - time.monotonic()))
    lab.lose(3, 0)
    lab.until_safe(8)
    time.sleep(3)
    say(value := restart("get", "state")[0])
    if is_silent and not CONTROL:
        guest.resume()
        if not isinstance(end := guest.answer(), int):
            return f"the guest was only paused, but its put ended with {end}"
    return value != b"step 9" and f"step 9 was acknowledged last, but the key now has {value}"


def restart_beside_block(restart, key):
    time.sleep(4)
    assert restart("get", key)[0] == b"step 1"
    assert isinstance(restart("put", key, b"step 9"), int)
    say("step 9 is acknowledged")
    end = time.monotonic() + 20
    while (value := restart("store.get_range(key, 0, 6).value", key=key)) == b"step 9":
        if time.monotonic() > end:
            return None
        time.sleep(0.2)
    assert value == b"step 2", value
    say(value)
    return f"step 9 was acknowledged last, but the key now has {value}"
