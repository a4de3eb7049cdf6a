"""A dead store does not resume while a drained rank waits for the others' results.

In the control that rank ends instead.
"""

from drained_worker import outlive_the_others
from saving import CONTROL, main

WAIT = "while not (root / 'resumed').exists(): time.sleep(0.02)"


def scenario(place):
    outlive_the_others(place, is_restart=False, work="pass" if CONTROL else WAIT)
    return not place.has("resumed") and "all that held data died, and the job did not resume"


main(scenario)
