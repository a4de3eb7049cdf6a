"""A start that fails removes the sign of an unsaved store, and the next job goes back unasked.

A chain's second job dies unsaved. With --respawn its restarts are rightly refused, and the job is then
submitted again as it was. With --typo a job in between names a snapshot that does not exist.
In the control nothing starts in between, and the last job must be refused.
"""

import sys

from saving import CONTROL, main

TYPO = "--typo" in sys.argv
PROGRAM = """if 1:
    import holdfast, os, time
    with holdfast.open() as store:
        print("FINDS", (item := store.get("state")) and item.value)
        time.sleep(0.5)
        store.put("state", b"%s")
        time.sleep(0.5)
        if %s: os._exit(9)
"""


def scenario(place):
    assert place.run(3, PROGRAM % ("old", False), **place.saving()).wait(60) == 0
    options = [] if CONTROL or TYPO else ["--respawn"]
    job = place.run(3, PROGRAM % ("new", True), *options, **place.saving())
    assert job.wait(100) != 0, job.output()
    assert not options or "may lack writes" in job.output(), job.output()
    if TYPO and not CONTROL:
        job = place.run(
            3, PROGRAM % ("typo", False), **place.saving(restore=place.saved + "/snapshot-1")
        )
        assert job.wait(60) != 0 and "FINDS" not in job.output(), job.output()
    job = place.run(3, PROGRAM % ("last", False), **place.saving())
    code = job.wait(60)
    print(job.output()[-900:])
    if "FINDS b'old'" in job.output():
        return f"the job went back to the old data with no consent, and exited with {code}"
    assert code != 0 and "may lack writes" in job.output()


main(scenario)
