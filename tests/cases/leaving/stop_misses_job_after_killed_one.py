"""If the directory's last job was killed, `serve --stop` does not stop the job that is gathering."""

# command.md: `--stop` waits for a job that is gathering. As in `srun holdfast serve & ./model;
# holdfast serve --stop; wait`, if the model fails at once. In the control the earlier job finished.

import time
from pathlib import Path

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    serve = [HOLDFAST, "serve"]
    earlier = place.ranks(3, serve)
    until(lambda: place.tool("put", "k", "v")[0] == 0, "the earlier job")
    if CONTROL:
        assert place.tool("serve", "--stop")[0] == 0
    else:
        for each in earlier:
            each.kill()
    for each in earlier:
        each.wait(30)
    servers = [place.rank(rank, 3, serve) for rank in (0, 1)]
    until(Path(place.dir, "holdfast.meeting").exists, "the meeting")
    stop = place.start([*serve, "--stop"])
    time.sleep(1)
    servers.append(place.rank(2, 3, serve))
    code = stop.wait(30)
    print("serve --stop:", code, stop.output())
    end = time.time() + 10
    while time.time() < end and any(each.poll() is None for each in servers):
        time.sleep(0.1)
    running = sum(each.poll() is None for each in servers)
    return running and f"--stop exited with {code}, and {running} servers run on"


main(scenario)
