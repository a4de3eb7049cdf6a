"""A rank's store is in a generator's `with` block, and the loop over that raises. If the others have no
room for its copies, it neither prints its traceback nor exits. Release 0.6.0 exits after 5 s.

Promise: holdfast.h (a program that has failed hands over for 5 s, and then only keeps last copies; "So
does a process that exits with a status other than 0").
With --control the exception is raised inside the generator.
"""

import time

from saving import CONTROL, main, until

SIZE, FAILING, PATIENCE = 10, 5, 30
RANK = f"""
import contextlib, holdfast, os, time
os.chdir(os.environ["ROOT"])
def fail_if(fails):
    if fails: raise KeyError("the model has failed")
def steps():
    with holdfast.open() as store:
        for index in range(100):
            with contextlib.suppress(holdfast.Full): store.put(f"{{store.rank}}/{{index}}", bytes(100_000))
        open(f"full{{store.rank}}", "w")
        while not os.path.exists("go"): time.sleep(0.01)
        fails = store.rank >= {SIZE - FAILING}
        fail_if(fails and {CONTROL})
        yield fails
for fails in steps():
    fail_if(fails)
    time.sleep(300)
"""


def scenario(place):
    ranks = place.ranks(SIZE, place.python(RANK), memory="16MiB", copies=3, retry_for=60)
    until(lambda: all(place.has(f"full{rank}") for rank in range(SIZE)), "a full store")
    place.touch("go")
    end = time.time() + PATIENCE
    while None in (codes := [rank.poll() for rank in ranks[-FAILING:]]) and time.time() < end:
        time.sleep(0.1)
    silent = sum("the model has failed" not in rank.output() for rank in ranks[-FAILING:])
    print(f"exit codes {codes}; {silent} have printed no traceback")
    return silent and f"{silent} failed ranks still run in silence after {PATIENCE} s"


main(scenario)
