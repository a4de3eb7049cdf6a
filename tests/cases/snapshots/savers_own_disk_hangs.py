"""If the saver's own disk hangs, no other rank takes over, and the last snapshot is lost."""

# Needs: root.
# Its renames hang. With --syncs those do, which stalls its range's file for another minute.

import sys
import time
from pathlib import Path

import holdfast
from saving import CONTROL, HOLDFAST, main, until

CALLS = "fsync" if "--syncs" in sys.argv else "/^rename"


def scenario(place):
    servers = place.ranks(6, [HOLDFAST, "serve"], **place.saving())
    with holdfast.attach(place.dir, timeout=60, retry_for=30) as guest:
        guest.put("state", b"a day of work")
    saver = servers[0].pid
    if not CONTROL:
        delay = f"inject={CALLS}:delay_enter=1000000000"
        place.start(["strace", "-f", "-o", "/dev/null", "-p", str(saver), "-e", delay])
        until(lambda: "TracerPid:\t0" not in Path(f"/proc/{saver}/status").read_text(), "strace")
        time.sleep(1)
    assert place.tool("serve", "--stop")[0] == 0
    end = time.time() + 200
    while time.time() < end and any(server.poll() is None for server in servers[1:]):
        time.sleep(0.1)
    codes = [server.poll() for server in servers[1:]]
    print(place.tool("events")[1], codes, place.listing(), sep="\n")
    if codes != [0] * 5 or holdfast.open_snapshot(place.saved).get("state") is None:
        return "five ranks with sound disks have not saved the job in 200 s"


main(scenario)
