"""A paused job saves over its successor, if the operator has rolled the series back by a snapshot.

A job resumes from snapshot 2, and hangs. The operator moves that snapshot aside, and starts again.
Both jobs close well, and the next run has the hung one's data. The control moves nothing.
"""

import glob
import os
import signal

import detached
from saving import CONTROL, main, until

JOB = """
import holdfast, os, time
with holdfast.open(retry_for=60) as store:
    store.put("owner", NAME.encode())
    print("OPEN")
    while NAME == "hung" and not os.path.exists(os.environ["ROOT"] + "/end"): time.sleep(0.05)
"""


def scenario(place):
    def start(name):
        program = place.python(f"NAME = {name!r}" + JOB)
        return place.ranks(3, program, **place.saving(dir=f"{place.root}/{name}", snapshot_every=3600))

    def codes_of(ranks):
        return [rank.wait(60) for rank in ranks]

    for name in ("first", "second"):
        assert codes_of(start(name)) == [0] * 3
    hung = start("hung")
    until(lambda: all("OPEN" in rank.output() for rank in hung), "the job that hangs")
    for rank in hung:
        rank.send_signal(signal.SIGSTOP)
    if not CONTROL:
        os.rename(place.saved + "/snapshot-000002", place.root + "/suspect")
    assert codes_of(start("successor")) == [0] * 3
    place.touch("end")
    for rank in hung:
        rank.send_signal(signal.SIGCONT)
    print("the woken job exits with", codes := codes_of(hung), "and leaves", place.listing())
    if any(codes):
        return "the woken job could not save"
    if fault := detached.judge(place, place.saved, "owner", {"hung", "successor"}):
        return fault
    (folder,) = glob.glob(place.saved + "/detached-*")
    os.rename(folder, place.root + "/aside")
    found = place.next_run_reads("owner")
    return found != [b"successor"] and f"the successor closed well, but the next run has {found}"


main(scenario)
