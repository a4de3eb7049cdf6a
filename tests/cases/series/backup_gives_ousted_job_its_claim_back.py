"""A backup is copied over a snapshot directory, and a job that had lost it saves over its successor.

The backup has the first job's claim. In a second trial the series is rolled back, so that the
successor draws an old number. In a third it has the sticky bit too.
In the control it is not copied back.
"""

import glob
import os
import shutil
import signal

import detached
from saving import CONTROL, HOLDFAST, main, until

OTHER = "import holdfast\nwith holdfast.open() as store: store.put('state', b'%s')"


def trial(place, rolls_back, is_sticky=False):
    label = f"{rolls_back}-{is_sticky}"
    place.dir, place.saved = f"{place.root}/job-{label}", f"{place.root}/saved-{label}"
    backup = place.saved + "-backup"

    def other(name):
        program = place.python(OTHER % name)
        job = place.rank(
            0, 1, program, dir=f"{place.dir}-{name}", **place.saving(snapshot_every=3600)
        )
        assert job.wait(60) == 0, job.output()

    other("earlier")
    if is_sticky:
        os.chmod(place.saved, 0o1777)
    first = place.rank(0, 1, [HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "state", "first")[0] == 0, "a put")
    if rolls_back:
        shutil.rmtree(*glob.glob(place.saved + "/snapshot-*"))
    else:
        assert place.tool("snapshot")[0] == 0
    shutil.copytree(place.saved, backup)
    first.send_signal(signal.SIGSTOP)
    other("second")
    if not CONTROL:
        shutil.copytree(backup, place.saved, dirs_exist_ok=True)
    first.send_signal(signal.SIGCONT)
    if (stop := place.tool("serve", "--stop"))[0] != 0:
        return f"the first job could not save: {stop[1]}"
    return detached.judge(place, place.saved, "state", {"first", "second"})


main(lambda place: trial(place, False) or trial(place, True) or trial(place, True, True))
