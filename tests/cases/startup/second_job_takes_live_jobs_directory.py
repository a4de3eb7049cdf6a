"""A job that is launched just after `holdfast.job` was deleted takes the directory of a job that
still runs, for good. Guests and commands there then get "not found" for acknowledged keys, and a
restarted rank of the live job can no longer rejoin it.

Promise: docs/startup.md (`open` refuses a running rank), the manual (a lost record is restored in 3
s) and so docs/guarantees.md. docs/startup.md does tell users not to delete the directory's files. A
script that clears the record before it starts, and is started twice, does just this.

Cause (read; the effect is shown): `Startup::directory_is_free` in src/bootstrap/startup.cpp takes a
missing record for a free directory at once. The live job's keeper restores a record only at its
second look, a second apart, and never replaces another job's. Bug 42 left this.

It passes if the directory still leads to the first job's data 6 s after the second launch has
opened or failed. In the control that launch comes 4 s after the deletion. It needs nothing special.
"""

# Expected to fail: bug 2034.

import os
import time

from job import CONTROL, run, together

SIZE = 5


def scenario(job):
    first = job.launch(SIZE, lambda rank: {"log": "off"})
    assert isinstance(first[0]("put", "key", b"acknowledged"), int)
    second = [job.spawn(rank, SIZE, waits=True, log="off", timeout=15) for rank in range(SIZE)]
    assert together(second, "'ready'") == ["ready"] * SIZE
    os.remove(job.dir + "/holdfast.job")
    time.sleep(4 if CONTROL else 0)
    print("the second launch:", {answer[:100] for answer in together(second, "open")})
    time.sleep(6)
    assert first[1]("get", "key")[0] == b"acknowledged", "the first job has stopped"
    code, said = job.tool("get", "key")
    print(f"the first job still has the key; `holdfast get` exits with {code}: {said}")
    return code == 2 and "the live job's directory now leads to an empty store"


run(scenario)
