"""Ctrl-C does not reach a rank that a script starts under `timeout`, and it outlives `run`.

In the control `timeout` has --foreground.
"""

# Expected to fail: bug 5118.

import signal
import time

import holdfast
from saving import CONTROL, HOLDFAST, main


def scenario(place):
    script = f'timeout {"--foreground" if CONTROL else ""} 40 "{HOLDFAST}" serve; echo done'
    job = place.start([HOLDFAST, "run", "--nodes", "3", "--", "sh", "-c", script])
    holdfast.attach(dir=place.dir, retry_for=20).put("key", b"value")
    job.send_signal(signal.SIGINT)
    job.wait(20)
    time.sleep(2)
    if place.tool("get", "key")[0] != 0:
        return None
    place.tool("serve", "--stop")
    return "the store still answers after `run` has exited"


main(scenario)
