"""Under `run`, a rank that fails between two stores leaves the others in `open` until they time out.

In the control the rank fails before the first store.
"""

# Expected to fail: bug 5117.

import time

from saving import CONTROL, main

PROGRAM = f"""if 1:
    import holdfast, os, sys, time
    if not {CONTROL}: holdfast.open().close()
    time.sleep(1)
    if os.environ["HOLDFAST_RANK"] == "1": sys.exit(7)
    holdfast.open().close()
"""


def scenario(place):
    began = time.time()
    job = place.run(3, PROGRAM, timeout=30)
    assert job.wait(90) == 7, job.output()
    took = time.time() - began
    return took > 25 and f"the others waited {took:.0f} s"


main(scenario)
