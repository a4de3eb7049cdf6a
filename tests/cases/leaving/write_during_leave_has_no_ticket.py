"""A write that is under way when its store leaves ends Unknown with no ticket, so settle says that
its argument is invalid.
"""

import time

from job import CONTROL, run


def scenario(job):
    ranks, guest = job.ranks(3), job.guest(retry_for=0)
    assert guest("store.put('key', b'')") > 0
    for rank in ranks:
        rank.pause()
    guest.must("task = store.put_async('key', b'value')")
    time.sleep(2.5 if CONTROL else 0.1)
    got = guest("""
store.leave()
try: task.wait()
except holdfast.Unknown as error: ticket = error.ticket
store.settle(ticket)""")
    return got != "Closed" and f"settle on a store that has left ended {got}"


run(scenario)
