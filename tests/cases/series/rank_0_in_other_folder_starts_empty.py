"""With a relative snapshot directory, a job starts empty if rank 0's node lacks the mount.

That rank cannot enter the working directory, and so runs in another, as under Slurm. To fail would
do. In the control it is another rank's node.
"""

# Needs: root.

import os

from saving import CONTROL, main, until

READ = """
import holdfast, time
store = holdfast.open(retry_for=60)
print("EMPTY" if store.get("state") is None else "RESUMED")
time.sleep(300)
"""


def scenario(place):
    scratch = place.root + "/scratch"
    place.saved = scratch + "/run/saved"
    fill = "import holdfast\nwith holdfast.open(retry_for=60) as store: store.put('state', b'1')"
    assert place.run(3, fill, **place.saving()).wait(100) == 0
    os.mkdir(place.root + "/tmp")
    enter = f'cd {scratch}/run || cd {place.root}/tmp; exec "$@"'
    commands = [["sh", "-c", enter, "-"]] * 3
    unmounted = ["unshare", "-m", "sh", "-ec", f"mount -t tmpfs none {scratch}; {enter}", "-"]
    commands[2 if CONTROL else 0] = unmounted
    _, reader, _ = (
        place.rank(rank, 3, command + place.python(READ), snapshot_dir="saved", restore="saved")
        for rank, command in enumerate(commands)
    )
    until(
        lambda: reader.poll() or "EMPTY" in reader.output() or "RESUMED" in reader.output(), "a get"
    )
    print(reader.output())
    return "EMPTY" in reader.output() and "a rank that sees the snapshot opened an empty store"


main(scenario)
