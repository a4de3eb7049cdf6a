"""If all others die, a restarted rank that has been drained and still works is killed.

In the control it has never been restarted.
"""

from drained_worker import outlive_the_others
from saving import CONTROL, main


def scenario(place):
    outlive_the_others(place, is_restart=not CONTROL, work="time.sleep(8)")
    return not place.has("worked") and "the drained rank was killed at its work"


main(scenario)
