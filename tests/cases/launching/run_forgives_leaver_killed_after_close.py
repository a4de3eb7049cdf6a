"""`run` exits with 0 though a rank that had left was killed after the store had closed.

With --no-store the program opens none. In the control that rank calls `close` instead.
"""

import sys

from saving import CONTROL, main, until

PROGRAM = f"""if 1:
    import holdfast, os, time
    rank, root = os.environ["HOLDFAST_RANK"], os.environ["ROOT"]
    if {"--no-store" not in sys.argv}:
        store = holdfast.open()
        if rank == "0" and not {CONTROL}:
            store.leave()
        else:
            time.sleep(2)
            store.close()
    open(f"{{root}}/ended-{{rank}}", "w").close()
    if rank == "0":
        while not os.path.exists(root + "/kill"): time.sleep(0.05)
        time.sleep(2)
        os.kill(os.getpid(), 9)
"""


def scenario(place):
    job = place.run(6, PROGRAM)
    until(lambda: all(place.has(f"ended-{rank}") for rank in range(6)), "the store's end")
    place.touch("kill")
    code = job.wait(60)
    assert "rank 0 died of signal 9" in job.output(), job.output()
    return code == 0 and "`run` exited with 0"


main(scenario)
