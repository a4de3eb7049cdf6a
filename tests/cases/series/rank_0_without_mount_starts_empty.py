"""If rank 0's node has not mounted the series' file system, the job starts empty beside its snapshots.

All other ranks see them. Promise: docs/snapshots.md: "each run carries on from the last". To fail
would do too. In the control it is another rank's node.
"""

# Needs: root.

from saving import CONTROL, main, until

FILL = """
import holdfast
with holdfast.open(retry_for=60) as store: store.put("state", b"saved")
"""
READ = """
import holdfast, time
store = holdfast.open(retry_for=60)
print("EMPTY" if store.get("state") is None else "RESUMED")
time.sleep(300)
"""


def scenario(place):
    scratch = place.root + "/scratch"
    place.saved = scratch + "/saved"
    assert place.run(3, FILL, **place.saving()).wait(100) == 0
    unmounted = ["unshare", "-m", "sh", "-ec", f'mount -t tmpfs none {scratch}; exec "$@"', "-"]
    commands = [place.python(READ)] * 3
    commands[2 if CONTROL else 0] = unmounted + place.python(READ)
    _, reader, _ = (place.rank(rank, 3, commands[rank], **place.saving()) for rank in range(3))
    until(
        lambda: reader.poll() or "EMPTY" in reader.output() or "RESUMED" in reader.output(), "a get"
    )
    print(reader.output())
    return "EMPTY" in reader.output() and "a rank that sees the snapshot opened an empty store"


main(scenario)
