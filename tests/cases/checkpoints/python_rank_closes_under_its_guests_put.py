"""Python: at a normal exit, a rank closes the job under a background put of its own process's guest.

A component of the rank's program has attached for itself, and starts a put. The program ends with no
`close`. The part is not saved, and the exit code is 1.

Promise: checkpoints.h (an exit with 0 waits for background puts).

With --control the put goes through the rank's own store.
"""

import sys

from compiled import job
from place import BUILD, CONTROL, give_up, verdict

PROGRAM = f"""
import sys
sys.path.insert(0, {BUILD + "/python"!r})
import holdfast, numpy
store = holdfast.open(retry_for=60)
if store.rank == 0:
    store.barrier("the others are closing")
    own = store if {CONTROL} else holdfast.attach(timeout=60, retry_for=60)
    saved = own.checkpoints("model")
    saved.start_put(1, 0, numpy.ones(20_000_000))
    print("started")
"""
code, out, errors = job(3, sys.executable, "-B", "-c", PROGRAM)
print(errors)
is_cut_off = "the store is closed" in errors and "background put" in errors
if "started" not in out or (code != 0 and not is_cut_off):
    give_up("the job failed")
verdict(is_cut_off and "the exit did not wait for the put")
