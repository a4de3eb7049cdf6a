"""A job that saves itself cannot resume if rank 0 may not enter its snapshots.

The job that does resume must hold the series, and save there. In the control it is another rank.
"""

# Needs: root.

import os

from saving import CONTROL, main, until

SIZE, COLLEAGUE = 3, 1234
FILL = """
import holdfast
with holdfast.open(retry_for=60) as store: store.put("state", b"saved")
"""
CARRY_ON = """
import holdfast, os, time
with holdfast.open(retry_for=60) as store:
    store.put("copy", store.get("state").value)
    print("RESUMED")
    while not os.path.exists(os.environ["ROOT"] + "/end"): time.sleep(0.05)
"""


def scenario(place):
    assert place.run(SIZE, FILL, **place.saving()).wait(100) == 0
    os.chown(snapshot := place.saved + "/snapshot-000001", COLLEAGUE, COLLEAGUE)
    os.chmod(snapshot, 0o750)
    commands = [place.python(CARRY_ON)] * SIZE
    as_stranger = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    commands[2 if CONTROL else 0] = as_stranger + place.python(CARRY_ON)
    ranks = [place.rank(rank, SIZE, commands[rank], **place.saving()) for rank in range(SIZE)]
    until(lambda: ranks[1].poll() or "RESUMED" in ranks[1].output(), "an open")
    if ranks[1].poll():
        return "a healthy rank ended: " + ranks[1].output().splitlines()[-1]
    rival = place.rank(0, 1, place.python(FILL), dir=place.root + "/rival", **place.saving())
    if rival.wait(100) == 0:
        return "a second job opened in the series"
    place.touch("end")
    if any(rank.wait(100) for rank in ranks):
        return "the job could not save: " + ranks[0].output()
    return place.tool("get", "--snapshot", place.saved, "copy") != (0, "saved") and "a put is lost"


main(scenario)
