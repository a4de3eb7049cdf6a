"""Rotation removes the snapshot whose files a kept one links to, as after `cp -rs`."""

# To roll back, the operator does `cp -rs` to the next number (--control: `cp -r`). The job keeps 1, and its save fails.

import subprocess

from saving import CONTROL, main

PUT = "import holdfast\nwith holdfast.open(retry_for=20) as store: store.put('state', {!r})"
FAIL = """
import holdfast, resource
resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
with holdfast.open(retry_for=20) as store: store.put("large", bytes(2 << 20))
"""


def scenario(place):
    for state in (b"good", b"bad"):
        assert place.run(3, PUT.format(state), **place.saving()).wait(30) == 0
    copy = ["cp", "-r" if CONTROL else "-rs"]
    subprocess.run([*copy, place.saved + "/snapshot-000001", place.saved + "/snapshot-000003"])
    assert place.next_run_reads("state") == [b"good"]
    assert place.run(3, FAIL, **place.saving(snapshot_keep=1)).wait(50) == 1
    print(place.listing())
    return (
        place.next_run_reads("state") != [b"good"]
        and "the snapshot that the job resumed from is gone"
    )


main(scenario)
