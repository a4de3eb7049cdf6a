"""A job that is launched after a paused job's directory was removed takes that directory for good.

Commands then get "not found" for acknowledged keys. In the control the first job is not paused.
"""

import shutil
import signal

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    first = place.rank(0, 1, [HOLDFAST, "serve"])
    assert place.tool("put", "key", "acknowledged", timeout=60)[0] == 0
    if not CONTROL:
        first.send_signal(signal.SIGSTOP)
    shutil.rmtree(place.dir)
    second = place.rank(0, 1, [HOLDFAST, "serve"])
    until(lambda: second.poll() or place.has("job/holdfast.job"), "a record")
    first.send_signal(signal.SIGCONT)
    return place.tool("get", "key")[0] == 2 and "the job's directory leads to an empty store"


main(scenario)
