"""One rank's hung disk stops all saves, with no line in the log."""

# Needs: root.

import time

import holdfast
from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    servers = place.ranks(6, [HOLDFAST, "serve"], **place.saving(snapshot_every=1))
    guest = holdfast.attach(place.dir, timeout=60)
    until(lambda: "snapshot-000001" in place.listing(), "a save")
    if not CONTROL:  # One node's mount hangs: its syncs do not return.
        place.start(
            [
                "strace",
                "-f",
                "-o",
                "/dev/null",
                "-p",
                str(servers[3].pid),
                "-e",
                "trace=fsync",
                "-e",
                "inject=fsync:delay_enter=1000000000",
            ]
        )
    time.sleep(3)

    def lines():
        return len(place.tool("events", "--last", "1000")[1].splitlines())

    before = lines()
    time.sleep(100 if not CONTROL else 10)
    print(
        place.listing(),
        "| new log lines:",
        lines() - before,
        "| status:",
        guest.status()["verdict"],
    )
    if lines() == before:
        return "for 100 s no save ended, failed or was logged, and status says safe"


main(scenario)
