"""After SIGTERM, a `serve` that the floor needs hangs, or the others acknowledge writes without it.

In the control the job has a fourth node, so writes must go on.
"""

import subprocess

from job import CONTROL, run
from place import HOLDFAST

SIZE = 4 if CONTROL else 3


def scenario(job):
    env = job.quiet_env(rank=SIZE - 1, size=SIZE, node="server")
    job.all.append(server := subprocess.Popen([HOLDFAST, "serve"], env=env))
    first, *_ = job.ranks(SIZE, which=range(SIZE - 1), retry_for=0)
    assert first("put", "key", b"old") > 0
    server.terminate()
    try:
        assert server.wait(20) == 0
    except subprocess.TimeoutExpired:
        return "`serve` still runs after 20 s"
    assert first("store.get('key').value") == b"old"
    if isinstance(put := first("put", "key", b"new"), int) != CONTROL:
        return f"{SIZE - 1} nodes answered a put with {put}"
    print(job.tool("recover", "--dead", "server"))
    return not isinstance(first("put", "key", b"new"), int) and "`recover` allows no write"


run(scenario)
