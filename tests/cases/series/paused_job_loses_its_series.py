"""A job that is paused for over 5 s counts as ended, so a second store is let into its series of
snapshots. Both then save there and close well, and the next run has the data of only one.

It passes if each job that opened closes well, each one's writes are saved, and neither a reader nor
the next run is given one of the two in silence. The control does not pause the first job.
"""

import contextlib
import signal
import time

import detached
from saving import CONTROL, main, until

JOB = """
import holdfast, os, time
with holdfast.open(retry_for=60) as store:
    if store.rank == 0: store.put("owner", NAME.encode())
    store.barrier("stored")
    print("OPEN")
    while not os.path.exists(os.environ["ROOT"] + "/end-" + NAME): time.sleep(0.05)
    if store.rank == 0: store.put("result", NAME.encode())
"""


def scenario(place):
    def start(name):
        program = place.python(f"NAME = {name!r}" + JOB)
        return place.ranks(3, program, **place.saving(dir=f"{place.root}/{name}", timeout=40))

    def has_opened(ranks):
        return all("OPEN" in rank.output() for rank in ranks)

    def is_decided(ranks):
        return has_opened(ranks) or any(rank.poll() is not None for rank in ranks)

    def end(name, ranks):
        place.touch("end-" + name)
        codes = [rank.wait(60) for rank in ranks]
        print(f"the {name} job exits with {codes}; the series has {place.listing()}")
        print(ranks[0].output())
        return not any(codes)

    first = start("first")
    until(lambda: has_opened(first), "the first job")
    for rank in () if CONTROL else first:
        rank.send_signal(signal.SIGSTOP)
    paused = time.time()
    second = start("second")
    with contextlib.suppress(AssertionError):
        until(lambda: is_decided(second), "the second job", 20)
    for rank in first:
        rank.send_signal(signal.SIGCONT)
    print(f"after {time.time() - paused:.1f} s the second job has opened: {has_opened(second)}")
    until(lambda: is_decided(second), "the second job")
    time.sleep(5)  # The first job may notice what has happened.
    closed = {"first": end("first", first), "second": end("second", second)}
    opened = {name for name, ranks in (("first", first), ("second", second)) if has_opened(ranks)}
    if failed := [name for name in opened if not closed[name]]:
        return f"the {failed[0]} job could not save"
    if len(opened) == 1 and (found := place.next_run_reads("result")) != [b"first"]:
        return f"the first job closed well, but the next run has {found}"
    return detached.judge(place, place.saved, "result", opened)


main(scenario)
