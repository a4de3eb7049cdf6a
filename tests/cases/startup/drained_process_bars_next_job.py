"""After a job has closed and its directory was removed, the next is refused as "a job still runs".

The process of a rank that was drained lives on, busy with work of its own. Promise: docs/startup.md:
`open` starts anew over a finished job. In the control the directory stays.
"""

import shutil

from saving import CONTROL, HOLDFAST, main, until

BUSY = "import holdfast, time; store = holdfast.open(); print('OPEN'); time.sleep(300)"


def scenario(place):
    site = {"node": "host", "domain": ""}
    busy = place.rank(0, 7, place.python(BUSY), **site)
    servers = [place.rank(rank, 7, [HOLDFAST, "serve"], **site) for rank in range(1, 7)]
    until(lambda: "OPEN" in busy.output(), "the start")
    place.until_safe(7)
    assert (drained := place.tool("drain", "host/0"))[0] == 0, drained
    assert place.tool("serve", "--stop")[0] == 0
    assert not any(server.wait(100) for server in servers)
    if not CONTROL:
        shutil.rmtree(place.dir)
    second = place.rank(0, 1, place.python("import holdfast; holdfast.open().close()"))
    return second.wait(100) != 0 and second.output().splitlines()[-1]


main(scenario)
