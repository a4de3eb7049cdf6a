"""While servers still load a large snapshot, `serve --stop` takes them for working ranks, and exits with 0 before the last snapshot."""

# Needs: cores.
# All ranks are servers, on one core so that the restore takes long. The control waits for its end.

import os
import time

from saving import CONTROL, HOLDFAST, main, until

FILL = """
import holdfast
with holdfast.open(retry_for=60) as store:
    for batch in range(12):
        store.put_many({f"{store.rank}.{batch}.{i}": b"x" for i in range(100000)})
"""


def scenario(place):
    fill = place.run(3, FILL, **place.saving(memory="2G"))
    assert fill.wait(200) == 0, fill.output()
    directory = place.root + "/served"
    serve = ["taskset", "-c", str(min(os.sched_getaffinity(0))), HOLDFAST, "serve"]
    servers = place.ranks(3, serve, **place.saving(memory="2G", dir=directory))
    time.sleep(0.5)
    if CONTROL:
        until(lambda: "resumes from" in servers[0].output(), "the restore")
    began = time.time()
    code, said = place.tool("serve", "--stop", dir=directory)
    listing = place.listing()
    print(f"--stop: {code} {said!r} after {time.time() - began:.1f} s", listing)
    print([server.wait(60) for server in servers], f"{time.time() - began:.1f} s", place.listing())
    return (
        code == 0 and "snapshot-000002" not in listing and "--stop succeeded with no last snapshot"
    )


main(scenario)
