"""On SIGTERM, `run` kills ranks that a shell script started at once, and the last snapshot is lost.

In the control the script's last line begins with `exec`.
"""

import signal
import time

import holdfast
from saving import CONTROL, HOLDFAST, main


def scenario(place):
    script = place.root + "/rank.sh"
    with open(script, "w") as file:
        file.write(f'cd "$ROOT"\n{"exec " if CONTROL else ""}"{HOLDFAST}" serve\n')
    job = place.start(
        [HOLDFAST, "run", "--nodes", "6", "--nodes-per-domain", "2", "--", "sh", script],
        **place.saving(),
    )
    with holdfast.attach(dir=place.dir, retry_for=30) as store:
        for number in range(100):
            store.put(f"key/{number}", b"acknowledged")
    time.sleep(1)
    began = time.time()
    job.send_signal(signal.SIGTERM)
    code = job.wait(60)
    took = time.time() - began
    print(f"`run` exited with {code} after {took:.2f} s; snapshots: {place.listing()}")
    if place.next_run_reads("key/99") == [b"acknowledged"]:
        return None
    assert took < 4.5, "the save was too slow for this machine"
    return f"the ranks were killed after {took:.2f} s, not 5 s, and the next run lacks all 100 keys"


main(scenario)
