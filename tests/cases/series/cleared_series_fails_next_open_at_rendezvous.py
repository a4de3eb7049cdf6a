"""At a rendezvous, `open` fails if rank 0 has cleared the series since it closed the last store.

The message blames a missing mount. In the control the ranks meet in a shared directory.
"""

import socket

from saving import CONTROL, main

SIZE = 5
MODEL = """
import holdfast, os, shutil, time
for _ in range(60):
    with holdfast.open(retry_for=60) as store: store.put("state", b"saved")
    if os.environ["HOLDFAST_RANK"] == "0": shutil.rmtree(os.environ["HOLDFAST_SNAPSHOT_DIR"])
"""


def scenario(place):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        rendezvous = f"127.0.0.1:{probe.getsockname()[1]}"

    def start(rank):
        meeting = {"dir": f"{place.dir}-{rank}", "rendezvous": rendezvous, "secret": "s" * 16}
        settings = place.saving(**({} if CONTROL else meeting))
        return place.rank(rank, SIZE, place.python(MODEL), **settings)

    ranks = [start(rank) for rank in range(SIZE)]
    if not any(rank.wait(200) for rank in ranks):
        return None
    assert "have mounted" in ranks[0].output(), ranks[0].output()
    return ranks[0].output().splitlines()[-1]


main(scenario)
