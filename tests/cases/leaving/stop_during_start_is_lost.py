"""In a directory that has had a job, `serve --stop` exits with 0 while the servers start, and stops none."""

# As in `srun holdfast serve & ./model; holdfast serve --stop; wait`, if the model fails at once.
# The control has a new directory, where the command says that no job has started.

import time
from pathlib import Path

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    serve = [HOLDFAST, "serve"]
    if not CONTROL:
        earlier = place.ranks(3, serve)
        until(lambda: place.tool("put", "k", "v")[0] == 0, "the earlier job")
        assert place.tool("serve", "--stop")[0] == 0
        assert [each.wait(30) for each in earlier] == [0] * 3
    servers = [place.rank(rank, 3, serve) for rank in (0, 1)]
    until(Path(place.dir, "holdfast.meeting").exists, "the meeting")
    stop = place.start([*serve, "--stop"])
    time.sleep(1)
    servers.append(place.rank(2, 3, serve))
    code = stop.wait(30)
    print("serve --stop:", code, stop.output())
    end = time.time() + 30
    while time.time() < end and any(each.poll() is None for each in servers):
        time.sleep(0.1)
    running = sum(each.poll() is None for each in servers)
    return code == 0 and running and f"--stop exited with 0, and {running} servers run on"


main(scenario)
