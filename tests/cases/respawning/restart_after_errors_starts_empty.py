"""Restarts of ranks that all ended with an error open an empty store."""

import shutil
import socket
import sys

from saving import CONTROL, main

NO_RECORD = "--no-record" in sys.argv
MODEL = """
import holdfast, os, time
life, root = int(os.environ["HOLDFAST_RESTARTS"]), os.environ["ROOT"]
with holdfast.open(retry_for=30) as store:
    print(f"life {life} finds {(found := store.get('state')) and found.value}")
    if life == 0:
        store.barrier("read")
        store.put("state", b"a day of work")
        open(f"{root}/stored.{store.rank}", "w").close()
        while not os.path.exists(root + "/fail"): time.sleep(0.01)
        raise OSError("the input file is away for a moment")
"""


def scenario(place):
    import time

    import holdfast
    from saving import until

    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]

    def start(life):
        def own(rank):  # With a rendezvous, each host has a directory of its own.
            meet = {"rendezvous": f"127.0.0.1:{port}", "secret": "0123456789abcdefghij"}
            return {**meet, "dir": f"{place.root}/host{rank}"} if NO_RECORD else {}

        settings = {"snapshot_dir": place.saved, "snapshot_every": 1, "restarts": life}
        return [place.rank(r, 3, place.python(MODEL), **settings, **own(r)) for r in range(3)]

    ranks = start(0)
    until(lambda: all(place.has(f"stored.{rank}") for rank in range(3)), "the put")
    time.sleep(2.5)
    if CONTROL or NO_RECORD:
        for rank in ranks:
            rank.kill()
    else:
        place.touch("fail")
    assert all(rank.wait(30) != 0 for rank in ranks)
    assert holdfast.open_snapshot(place.saved).get("state")
    if NO_RECORD and not CONTROL:
        shutil.rmtree(place.root + "/host0")  # Rank 0's host has rebooted, and cleared its /tmp.
    ranks = start(1)
    codes = [rank.wait(40) for rank in ranks]
    print(codes, ranks[0].output(), place.listing())
    if "life 1 finds None" in ranks[0].output():
        newest = holdfast.open_snapshot(place.saved).get("state")
        return f"the restarts opened an empty store and ended with {codes}; the newest snapshot now has {newest}"


main(scenario)
