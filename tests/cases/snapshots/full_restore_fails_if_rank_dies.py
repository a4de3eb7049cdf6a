"""One death fails the restore of a full store."""

import os
import shutil
import time

import holdfast
from saving import CONTROL, HOLDFAST, main, until

SIZE, SETTINGS = 8, {"memory": "64M", "timeout": 30}
PROGRAM = "import holdfast, time; store = holdfast.open(); print('OPEN'); time.sleep(100)"


def scenario(place):
    servers = place.ranks(SIZE, [HOLDFAST, "serve"], **SETTINGS)
    guest = holdfast.attach(place.dir, timeout=60, retry_for=10)
    for first in range(0, 10**6, 500):
        if not any(
            isinstance(result, int)
            for result in guest.put_many([(f"k{first + i}", bytes(3000)) for i in range(500)])
        ):
            break
    keys = guest.snapshot(place.root + "/full").wait()
    for server in servers:
        server.kill()
        server.wait()
    shutil.rmtree(place.dir)
    ranks = place.ranks(SIZE, place.python(PROGRAM), restore=place.root + "/full", **SETTINGS)
    until(lambda: os.path.exists(place.dir + "/holdfast.job"), "the start")
    time.sleep(0.05)
    assert "OPEN" not in ranks[0].output(), "the restore was too quick"
    if not CONTROL:
        ranks[3].kill()
    until(lambda: "OPEN" in ranks[0].output() or ranks[0].poll() is not None, "open")
    print(keys, "keys;", ranks[0].output().splitlines()[-1])
    if "does not fit" in ranks[0].output():
        return "one death while loading failed every rank's open"


main(scenario)
