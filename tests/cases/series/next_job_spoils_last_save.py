"""A job that starts just before another's last snapshot is done makes that fail, and starts empty.

HOLDFAST_DIR is local to the jobs' nodes, which a mount namespace stands for. Nothing is paused.
In the control the second job sees the first one's directory. A refusal of the second is no fault.
"""

# Needs: root.

import contextlib
import glob
import time

import slow_disk
from saving import CONTROL, main, until

FIRST = "import holdfast\nwith holdfast.open(retry_for=60) as store: store.put('day', b'1')"
NEXT = "import holdfast\nwith holdfast.open(retry_for=60) as store: print('HAS', 'day' in store)"


def scenario(place):
    def claims():
        return set(glob.glob(place.saved + "/.tenant.*"))

    slow = slow_disk.on_sync(place, f'while (access("{place.root}/synced", F_OK)) usleep(10000)')
    first = place.ranks(3, slow + place.python(FIRST), **place.saving())
    until(place.partial, "the last save")
    before = claims()
    hidden = ["unshare", "-m", "sh", "-c", f'mount -t tmpfs local {place.dir} && exec "$@"', "-"]
    program = ([] if CONTROL else hidden) + place.python(NEXT)
    second = place.ranks(3, program, **place.saving(dir=place.root + "/second"))
    with contextlib.suppress(AssertionError):
        until(lambda: claims() - before, "the second job's claim", 2 if CONTROL else 10)
    time.sleep(0.3)
    place.touch("synced")
    codes = [rank.wait(60) for rank in first + second]
    print(codes, first[0].output().splitlines()[-1], second[0].output(), sep="\n")
    if any(codes[:3]):
        return "the first job has lost its last snapshot"
    return "HAS False" in second[0].output() and "the second job started empty"


main(scenario)
