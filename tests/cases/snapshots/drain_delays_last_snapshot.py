"""After a drain, SIGTERM to all servers saves nothing for 30 s, so a SIGKILL loses acknowledged
writes.
"""

import glob
import subprocess
import time

from job import BUILD, CONTROL, run

SIZE, GRACE = 6, 10


def scenario(job):
    settings = {"size": SIZE, "address": "127.0.0.1", "snapshot_dir": job.root + "/saves"}
    servers = [
        subprocess.Popen(
            [BUILD + "/bin/holdfast", "serve"], env=job.env(rank=r, node=f"n{r}", **settings)
        )
        for r in range(SIZE)
    ]
    try:
        assert any(job.tool("put", "key", "value")[0] == 0 for _ in range(10))
        if not CONTROL:
            assert job.tool("drain", "n3")[0] == 0
            assert servers[3].wait(5) == 0
        for server in servers:
            server.terminate()
        deadline = time.monotonic() + GRACE
        while time.monotonic() < deadline and any(s.poll() is None for s in servers):
            time.sleep(0.1)
    finally:
        for server in servers:
            server.kill()
            server.wait()
    if not glob.glob(job.root + "/saves/snapshot-*"):
        return f"{GRACE} s after SIGTERM to all ranks there is no last snapshot"


run(scenario)
