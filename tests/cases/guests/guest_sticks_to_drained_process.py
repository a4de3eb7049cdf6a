"""After a rolling drain, a guest of a healthy job gets Unavailable for as long as one drained
process runs on.
"""

import time

from job import CONTROL, run

SIZE = 5
GET = """
try: result = bytes(store.get("key").value)
except holdfast.Error as error: result = type(error).__name__
result
"""


def scenario(job):
    ranks = job.launch(SIZE)
    guest = job.guest(retry_for=None)
    assert guest("_ = store.put('key', b'value')") is None
    for r in range(SIZE):
        assert (got := job.tool("drain", f"n{r}", "--force"))[0] == 0, got
        if r > 0 or CONTROL:
            ranks[r].kill()
        ranks[r] = job.spawn(r, SIZE, node=f"spare{r}")
        assert (got := ranks[r].answer()) == "open", got
        time.sleep(0.5)
    assert job.status()["verdict"] == "safe"
    began = time.monotonic()
    while (got := guest(GET)) != b"value":
        if time.monotonic() - began > 32:
            return f"for 32 s the guest's get ends {got}, and a new guest's {job.guest(retry_for=None)(GET)}"
        time.sleep(0.1)


run(scenario)
