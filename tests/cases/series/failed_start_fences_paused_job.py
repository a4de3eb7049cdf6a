"""A job whose `open` fails takes a paused job's series for good, so that one can never save.

The second job has too little memory for the snapshot. It ends, having stored and saved nothing. In
the control it starts and is refused before the pause.
"""

import signal
import time

from saving import CONTROL, main, until

FILL = """
import holdfast
with holdfast.open(retry_for=60) as store:
    for n in range(32): store.put(f"{store.rank}/{n}", bytes(1 << 20))
"""
JOB = """
import holdfast, os, time
with holdfast.open(retry_for=60) as store:
    store.put("result", b"acknowledged")
    print("OPEN")
    while not os.path.exists(os.environ["ROOT"] + "/end"): time.sleep(0.05)
"""


def scenario(place):
    def fail_to_start():
        settings = place.saving(dir=place.root + "/second", memory="32M")
        ranks = place.ranks(3, place.python(JOB), **settings)
        assert all([rank.wait(60) and "OPEN" not in rank.output() for rank in ranks])
        print("the second job:", ranks[0].output().splitlines()[-1])

    assert not any([r.wait(60) for r in place.ranks(3, place.python(FILL), **place.saving())])
    ranks = place.ranks(3, place.python(JOB), **place.saving())
    until(lambda: all("OPEN" in rank.output() for rank in ranks), "the first job")
    if CONTROL:
        fail_to_start()
    for rank in ranks:
        rank.send_signal(signal.SIGSTOP)
    if CONTROL:
        time.sleep(6)
    else:
        fail_to_start()
    for rank in ranks:
        rank.send_signal(signal.SIGCONT)
    place.touch("end")
    codes = [rank.wait(60) for rank in ranks]
    return any(codes) and f"both failed; the first: {ranks[0].output().splitlines()[-1]}"


main(scenario)
