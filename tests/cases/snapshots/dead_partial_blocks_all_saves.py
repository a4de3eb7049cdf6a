"""After a kill in mid-save, the partial snapshot takes the room of every later save."""

# Needs: root.

import os
import time

import holdfast
from saving import CONTROL, HOLDFAST, main, until

MIB = 240


def scenario(place):
    place.mount(
        place.saved, f"{int(MIB * 3.2)}m"
    )  # Room for three times the data, and some to spare.
    settings = place.saving(snapshot_every=1, memory="2G")
    servers = place.ranks(6, [HOLDFAST, "serve"], **settings)
    guest = holdfast.attach(place.dir, timeout=60, retry_for=30)
    for block in range(MIB):
        guest.put(f"state/{block}", bytes(1 << 20))

    def events():
        return place.tool("events", "--last", "1000")[1]

    until(lambda: events().count(f"saved {MIB} keys") >= 3, "three saves of all the data")

    def written():
        try:
            return sum(os.path.getsize(name) for name in place.partial())
        except OSError:
            return 0

    until(lambda: not place.partial(), "a rest")
    if not CONTROL:
        until(lambda: written() > (MIB << 20) // 3, "a save that is a third done")
    servers[0].kill()
    guest.put("result", b"done")
    time.sleep(15)
    for server in servers[1:]:
        server.terminate()
    print("exit codes", [server.wait(100) for server in servers], "|", place.listing())
    failures = [line for line in events().splitlines() if "could not save" in line]
    print(len(failures), "saves failed", *failures[-1:], sep="\n")
    if holdfast.open_snapshot(place.saved).get("result") is None:
        job = place.run(2, "import holdfast; holdfast.open().close()", **place.saving(memory="2G"))
        print("the next run exits with", job.wait(100), job.output()[-300:])
        return "after one rank died in a save, no save succeeded again, nor the one at close"


main(scenario)
