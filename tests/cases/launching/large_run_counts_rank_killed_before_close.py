"""`run --respawn` of over 64 ranks exits with 137 if a rank is killed while the others wait in `close`.

They go on to close the store without it. `run` kills the restart, which is too late, and counts that.

Promise: docs/command.md (killed ranks count unless others went on to close the store).
Control: the job has 60 ranks.
"""

from saving import CONTROL, main

RANK = """
import holdfast, os, signal, time
store = holdfast.open(retry_for=60)
if store.rank == 4 and os.environ.get("HOLDFAST_RESTARTS", "0") == "0":
    time.sleep(3)
    os.kill(os.getpid(), signal.SIGKILL)
store.close()
open(os.environ["ROOT"] + "/closed", "w").close()
"""


def scenario(place):
    job = place.run(60 if CONTROL else 66, RANK, "--respawn")
    code = job.wait(200)
    assert place.has("closed"), job.output()
    print(*job.output().splitlines()[-2:], sep="\n")
    return code != 0 and f"`run` exits with {code}, though the others closed the store"


main(scenario)
