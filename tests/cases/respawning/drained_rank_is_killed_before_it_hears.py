"""If all others die just after `drain` has ended, a restarted rank that has yet to hear of its release
is killed at its work.

In the control they die once it has heard.
"""

# Expected to fail in some runs: bug 909.

from drained_worker import outlive_the_others
from saving import CONTROL, main


def scenario(place):
    outlive_the_others(place, is_restart=True, work="time.sleep(8)", waits_until_told=CONTROL)
    return not place.has("worked") and "the drained rank was killed at its work"


main(scenario)
