"""A backup is copied over a snapshot directory, and a job that had lost it saves over its successor.

The backup has the first job's claim. In the control it is not copied back.
"""

import shutil
import signal

import detached
from saving import CONTROL, HOLDFAST, main, until

SECOND = "import holdfast\nwith holdfast.open() as store: store.put('state', b'second')"


def scenario(place):
    first = place.rank(0, 1, [HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "state", "first")[0] == 0, "a put")
    assert place.tool("snapshot")[0] == 0
    shutil.copytree(place.saved, place.root + "/backup")
    first.send_signal(signal.SIGSTOP)
    second = place.rank(0, 1, place.python(SECOND), dir=place.root + "/second", **place.saving())
    assert second.wait(60) == 0, second.output()
    if not CONTROL:
        shutil.copytree(place.root + "/backup", place.saved, dirs_exist_ok=True)
    first.send_signal(signal.SIGCONT)
    if (stop := place.tool("serve", "--stop"))[0] != 0:
        return f"the first job could not save: {stop[1]}"
    return detached.judge(place, place.saved, "state", {"first", "second"})


main(scenario)
