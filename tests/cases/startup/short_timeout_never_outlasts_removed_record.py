"""Once an ended job's record is removed, a start with a timeout of 3 s fails, and gives no reason.

The control leaves the record. A failure that says why is no fault.
"""

import os

from saving import CONTROL, main


def scenario(place):
    def play(timeout):
        rank = place.rank(
            0, 1, place.python("import holdfast; holdfast.open().close()"), timeout=timeout
        )
        return rank.wait(60), rank.output().strip()

    assert play(60)[0] == 0
    if not CONTROL:
        os.remove(place.dir + "/holdfast.job")
    code, said = play(3)
    return code != 0 and said.endswith(":") and said.splitlines()[-1]


main(scenario)
