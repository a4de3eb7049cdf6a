"""A healthy job loses its series to a newcomer, if another opened there and was killed while it was paused.

The first job has yet to save. In the control no job starts during its pause.
"""

import signal

from saving import CONTROL, main, until

HOLD = "import holdfast, time; store = holdfast.open(); print('OPENED'); time.sleep(200)"


def start(place, directory):
    """Gives the ranks of a new job, or nothing if it is refused."""
    ranks = place.ranks(3, place.python(HOLD), dir=directory, **place.saving())
    until(lambda: "OPENED" in ranks[0].output() or ranks[0].poll() is not None, "an open")
    return ranks if ranks[0].poll() is None else []


def scenario(place):
    first = start(place, place.dir)
    assert place.tool("put", "state", "acknowledged")[0] == 0
    for rank in first:
        rank.send_signal(signal.SIGSTOP)
    for rank in [] if CONTROL else start(place, place.root + "/second"):
        rank.kill()
        rank.wait()
    for rank in first:
        rank.send_signal(signal.SIGCONT)
    place.until_safe(3)
    third = start(place, place.root + "/third")
    code, text = place.tool("snapshot")
    return third and code != 0 and "a job opened beside the healthy one, which is told: " + text


main(scenario)
