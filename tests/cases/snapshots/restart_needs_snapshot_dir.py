"""A rank cannot rejoin once the files of the restored snapshot are gone."""

import glob
import os

from saving import CONTROL, main, until

PROGRAM = "import holdfast, time; store = holdfast.open(); print('OPEN'); time.sleep(100)"


def scenario(place):
    first = place.run(5, "import holdfast; holdfast.open().close()", **place.saving())
    assert first.wait(60) == 0, first.output()
    ranks = place.ranks(5, place.python(PROGRAM), **place.saving())
    until(lambda: all("OPEN" in rank.output() for rank in ranks), "open")
    if not CONTROL:  # As a purge of old scratch files does: the files go, and the directories stay.
        for name in glob.glob(place.saved + "/*/*"):
            os.remove(name)
    ranks[2].kill()
    ranks[2].wait()
    again = place.rank(2, 5, place.python(PROGRAM), **place.saving())
    until(lambda: "OPEN" in again.output() or again.poll() is not None, "the restart")
    if again.poll() is not None:
        return "the rank cannot rejoin its live job: " + again.output().splitlines()[-1]


main(scenario)
