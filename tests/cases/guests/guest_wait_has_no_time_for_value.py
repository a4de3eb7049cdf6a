"""A guest's wait ends Unavailable in a calm job, if a large value comes just before its timeout.

The value needs 0.6 s on the guest's link. With --control the link is not slowed down.
"""

# Needs: root.

import os
import subprocess
import sys

from job import CONTROL, run

WAIT = """
try: result = store.wait("field", 0, 2.5) is not None
except holdfast.Error as error: result = type(error).__name__
result
"""


def scenario(job):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if not CONTROL:
        shaper = "tc qdisc add dev lo root tbf rate 100mbit burst 256kb latency 50ms"
        subprocess.run(shaper.split(), check=True)
    (rank,) = job.launch(1)
    guest = job.guest(retry_for=None)
    guest.start(WAIT)
    rank("time.sleep(2.35); store.put('field', bytes(7_500_000))")
    print("the wait gave", got := guest.answer())
    return got == "Unavailable" and "the wait ended Unavailable while its value was on the way"


if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv, "--inside"])
run(scenario)
