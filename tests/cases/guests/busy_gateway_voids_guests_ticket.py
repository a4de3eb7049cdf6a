"""At a gateway with 930 guests, a ticket is void after 100 more writing guests, not about 1,000.

930 guests have each written once, and stay attached. Another's `add` ends `Unknown` during a pause,
and it goes on with other writes. 100 short-lived guests then count on the same key. `settle` now says
`InvalidArgument`, so the program can never learn whether its add happened.

Promise: holdfast.h and holdfast_settle in holdfast.h (a guest's ticket lasts until its rank has
served about 1,000 more writing guests), with docs/startup.md (a rank serves 1,000 guests).
With --control the 930 guests close after their write.
Needs: a hard `ulimit -n` of 20,000.
"""

import resource

from job import CONTROL, run

NODES = 5
STANDING = 930
PASSING = 100

DOUBTFUL_ADD = """
try: ticket = store.add("count") and None
except holdfast.Unknown as error: ticket = error.ticket
ticket
"""


def scenario(job):
    resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
    ranks = job.ranks(NODES)
    guest, others = job.process(node="n0"), job.process(node="n0")
    others.must(f"stores = [holdfast.attach(retry_for=30) for _ in range({STANDING})]")
    others.must("for store in stores: store.put('member', b'up')")
    if CONTROL:
        others.must("for store in stores: store.close()")
    guest.must("store = holdfast.attach()")
    assert guest("store.add('count')") == 1

    for rank in ranks[1:]:
        rank.pause()
    ticket = guest(DOUBTFUL_ADD)
    for rank in ranks[1:]:
        rank.resume()
    assert isinstance(ticket, int), ticket
    job.until_safe(NODES)
    assert guest("store.put('step', b'1')") > 0

    others.must(
        f"""
for _ in range({PASSING}):
    with holdfast.attach(retry_for=30) as store: store.add("count")
"""
    )
    got = guest("store.settle(ticket)")
    count = ranks[0]("store.add('count', 0)")
    print(f"settle gave {got}; the add {'happened' if count == PASSING + 2 else 'did not happen'}")
    assert got != "Unknown"
    return isinstance(got, str) and f"after {PASSING} more writing guests, settle gave {got}"


run(scenario)
