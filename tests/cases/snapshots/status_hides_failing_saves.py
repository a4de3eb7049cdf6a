"""`status` says that all is well while the job's snapshots fail or hang."""

import os

from saving import CONTROL, HOLDFAST, main, until
from slow_disk import on_sync


def comes_to(place, code, words=""):
    def is_so():
        got, text = place.tool("status", "--interval", "0.2")
        return got == code and words in text

    try:
        return until(is_so, f"status {code}", 30)
    except AssertionError:
        print(*place.tool("status"))


def scenario(place):
    hang = f'while (access("{place.root}/hang", F_OK) == 0) usleep(10000)'
    settings = place.saving(snapshot_every=1)
    servers = place.ranks(5, [*on_sync(place, hang), HOLDFAST, "serve"], **settings)
    until(lambda: any("partial" not in name for name in place.listing()), "a save")
    assert comes_to(place, 0)
    if CONTROL:
        return None
    place.touch("hang")
    if not comes_to(place, 3, "SNAPSHOT OVERDUE"):
        return "a save has hung for 30 periods, and status does not say so"
    servers[0].kill()
    if not comes_to(place, 3, "1 down"):
        return "the news died with the saver"
    os.remove(place.root + "/hang")
    if not comes_to(place, 0, "snapshot  saved"):
        return "status still complains after a save"
    for server in servers[1:]:
        assert place.start(["prlimit", "--fsize=0:", "--pid", str(server.pid)]).wait() == 0
    if not comes_to(place, 3, "File too large"):
        return "every save fails, and status does not say why"
    snapshots = place.status()["snapshots"]
    return not (snapshots["failing"] and snapshots["saved"]) and f"--json has {snapshots}"


main(scenario)
