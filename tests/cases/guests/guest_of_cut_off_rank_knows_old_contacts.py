"""A guest stays with a cut-off rank if all the others have restarted since it attached."""

# Needs: root.

import time

from job import CONTROL, run, together
from network import Switch


def scenario(job):
    switch = Switch("10.78.0.1/24")
    far, outside = switch.plug("far"), switch.plug("outside")
    far.connect("10.78.0.2/24")
    outside.connect("10.78.0.3/24")

    def process(host, number, **settings):
        host.enter()
        each = job.process(address=f"10.78.0.{number}", **settings)
        switch.enter()
        return each

    def rank(r):
        return process(*((far, 2) if r == 5 else (switch, 1)), rank=r, size=6, node=f"n{r}")

    ranks = [rank(r) for r in range(6)]
    assert together(ranks, "store = holdfast.open()") == [None] * 6
    guest = process(outside, 3, node="n5")
    guest.must("store = holdfast.attach(retry_for=10)")
    assert guest("store.put('key', b'value')") > 0
    for r in range(0 if CONTROL else 5):
        ranks[r].must("store.leave()")
        ranks[r].kill()
        rank(r).must("store = holdfast.open()")
        job.until_safe(6)
    far.nft(
        "table ip t { chain i { type filter hook input priority 0; ip saddr 10.78.0.1 drop; }; "
        "chain o { type filter hook output priority 0; ip daddr 10.78.0.1 drop; }; }"
    )
    time.sleep(1)
    got = guest("store['key']")
    return got != b"value" and f"after 10 s of retry_for the guest's get ended {got}"


run(scenario)
