"""A requeued job cannot start while its snapshots' disk is full."""

# Needs: root.

import contextlib

from saving import CONTROL, main

MODEL = """
import holdfast, os
store = holdfast.open(retry_for=30)
if store.rank == 0:
    print("FOUND", (found := store.get("state")) and found.value)
    store.put("state", b"a day of work")
    with __import__("contextlib").suppress(OSError): os.remove(os.environ["ROOT"] + "/disk/others")
store.close()
"""


def scenario(place):
    place.mount(place.root + "/disk", "1m")
    place.saved = place.root + "/disk/saved"

    def run(requeues):
        slurm = ["env", "SLURM_JOB_ID=7", f"SLURM_RESTART_COUNT={requeues}"]
        ranks = place.ranks(3, slurm + place.python(MODEL), **place.saving(timeout=20))
        return [rank.wait(50) for rank in ranks], ranks[0].output()

    assert run(0)[0] == [0, 0, 0]
    if not CONTROL:  # For a while, as the program removes it.
        with contextlib.suppress(OSError), open(place.root + "/disk/others", "wb", 0) as file:
            while file.write(bytes(4096)):
                pass
    codes, output = run(1)
    print(codes, output, place.listing())
    if "FOUND b'a day of work'" not in output:
        return "the requeued job could not start from its whole snapshot"


main(scenario)
