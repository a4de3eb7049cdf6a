"""Rotation counts a link and its target as two snapshots, and removes the target, the only one the job can resume from."""

# To roll back, the operator links an older snapshot under the next number (--control copies it). The job keeps 1.
# Its save then fails, here for a limit on file size, and "earlier snapshots are untouched".

import os
import shutil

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
    (shutil.copytree if CONTROL else os.symlink)(
        place.saved + "/snapshot-000001", place.saved + "/snapshot-000003"
    )
    assert place.next_run_reads("state") == [b"good"]
    assert place.run(3, FAIL, **place.saving(snapshot_keep=1)).wait(50) == 1
    print(place.listing())
    return (
        place.next_run_reads("state") != [b"good"]
        and "the snapshot that the job resumed from is gone"
    )


main(scenario)
