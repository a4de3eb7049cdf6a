"""A rank of three is restarted on another's node, and two nodes then acknowledge a write.

That must take `recover`. In the control it is restarted on a spare.
"""

from job import CONTROL, run
from place import until


def scenario(job):
    first, _, last = job.launch(3)
    assert first("put", "key", b"old") > 0
    last.kill()
    assert job.spawn(2, 3, "spare" if CONTROL else "n1").answer() == "open"
    until(lambda: first("get", "key")[0] == b"old", "a read")
    if CONTROL:
        job.until_safe(3)
        return not isinstance(first("put", "key", b"new"), int) and "three nodes take no write"
    until(lambda: job.status()["ranges"]["unavailable"] == 0, "every range")
    if isinstance(first("put", "key", b"new"), int):
        return "two nodes acknowledged a put"
    print(job.tool("recover", "--dead", "n2"))
    return not isinstance(first("put", "key", b"new"), int) and "`recover` allows no write"


run(scenario)
