"""`recover` lets the waiting ranks close the job. It exits with 0, and does not say so.

In the control those ranks go on working.
"""

import re
import signal
import time

from saving import CONTROL, main, until

RANK = f"""
import holdfast, os, time
store = holdfast.open()
print("OPEN")
while {CONTROL} or not os.path.exists(os.environ["ROOT"] + "/close"): time.sleep(0.05)
store.close()
"""


def scenario(place):
    ranks = place.ranks(6, place.python(RANK))
    until(lambda: all("OPEN" in rank.output() for rank in ranks), "the start")
    for rank in ranks[3:]:
        rank.send_signal(signal.SIGSTOP)
    place.touch("close")
    time.sleep(2)
    code, said = place.tool(
        "recover", "--dead-ranks", "3,4,5", "--accept-old-values", "--reset-lost"
    )
    print(code, said)
    serving, ranges = map(int, re.search(r"serving +(\d+) of (\d+)", said).groups())
    return code == 0 and serving < ranges and "has closed" not in said and "it reports success"


main(scenario)
