"""`run` exits with 0 if a rank is killed after the store has closed, as it writes the job's results.

No other rank can take that work over, yet `run ... && next` goes on. `launch` counts such a rank.

Promise: docs/command.md (killed ranks count unless others went on to close the store).
Control: the rank dies of SIGABRT. With --respawn, `run` has that option.
"""

import sys

from saving import CONTROL, main

RANK = f"""
import holdfast, os, signal, time
with holdfast.open() as store:
    rank = store.rank
if rank == 0:
    time.sleep(3)
    open(os.environ["ROOT"] + "/closed", "w").close()
    os.chdir(os.environ["ROOT"])
    os.kill(os.getpid(), signal.{"SIGABRT" if CONTROL else "SIGKILL"})  # As a memory limit does.
"""


def scenario(place):
    job = place.run(6, RANK, *["--respawn"] * ("--respawn" in sys.argv))
    code = job.wait(200)
    assert place.has("closed"), job.output()
    return code == 0 and f"`run` exits with 0 after: {job.output().splitlines()[-1]}"


main(scenario)
