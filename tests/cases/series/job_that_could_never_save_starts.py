"""A job starts and then cannot save, as rank 0 may not enter its snapshot directory.

To fail in `open` loses nothing. In the control it is another rank, and the job must save.
"""

# Needs: root.

import os

from saving import CONTROL, main

SIZE, COLLEAGUE = 3, 1234
PROGRAM = """
import holdfast
with holdfast.open(retry_for=60) as store:
    store.put("state", b"saved")
    print("OPENED")
"""


def scenario(place):
    assert place.run(SIZE, PROGRAM, **place.saving()).wait(100) == 0
    os.chown(place.saved, COLLEAGUE, COLLEAGUE)
    os.chmod(place.saved, 0o750)
    commands = [place.python(PROGRAM)] * SIZE
    as_stranger = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    commands[2 if CONTROL else 0] = as_stranger + place.python(PROGRAM)
    ranks = [place.rank(rank, SIZE, commands[rank], **place.saving()) for rank in range(SIZE)]
    has_failed = ranks[1].wait(100) != 0
    return has_failed and (CONTROL or "OPENED" in ranks[1].output()) and ranks[1].output()


main(scenario)
