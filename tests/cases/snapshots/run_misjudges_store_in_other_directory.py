"""If the program chooses its own HOLDFAST_DIR, `run` exits with 0 though no snapshot was saved. It also
exits with 137 if one rank was killed and the others closed and saved, where release 0.6.0 gave 0.

Promise: docs/command.md, "Killed ranks count unless others went on to close the store. A job that lacks
its last snapshot exits with 1."
With --control the program keeps the directory.
"""

from saving import CONTROL, main

PROGRAM = f"""
import holdfast, os, time
if {not CONTROL}: os.environ["HOLDFAST_DIR"] += "-own"
store = holdfast.open()
store.put(f"key{{store.rank}}", b"new")
open(f"{{os.environ['ROOT']}}/put-{{os.getppid()}}-{{store.rank}}", "w")
while not all(os.path.exists(f"{{os.environ['ROOT']}}/put-{{os.getppid()}}-{{r}}") for r in range(6)):
    time.sleep(0.01)
"""
SAVED = "if store.rank == 5: os.kill(os.getpid(), 9)\nstore.close()"


def scenario(place):
    unsaved = place.run(6, PROGRAM + "os._exit(0)", retry_for=60, snapshot_dir=place.root + "/none")
    unsaved.wait(100)
    saved = place.run(6, PROGRAM + SAVED, retry_for=60, snapshot_dir=place.saved)
    codes = [unsaved.returncode, saved.wait(100)]
    assert place.listing(), saved.output()
    return codes != [1, 0] and f"an unsaved and a saved job exit with {codes}"


main(scenario)
