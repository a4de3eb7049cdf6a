"""Ranks of job.py that have no room for a copy, so that a range goes on with too few holders."""

import time

from losing import kill_together
from network import Host
from place import until

A, B = [0, 1, 2, 3], [4, 5, 6]
CALL = "eval(call)"
# The rank's program runs under `ulimit -d` of 1 GiB, and takes all of that but 24 MiB.
CROWD = """
import mmap, resource
resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30))
arrays = mmap.mmap(-1, (1000 << 20) - int(open("/proc/self/statm").read().split()[5]) * 4096, mmap.MAP_PRIVATE)
"""


def address(rank):
    return f"127.0.0.{rank + 10}"


def addresses(ranks):
    return "{ " + ", ".join(map(address, ranks)) + " }"


def erased_key_returns(job, crowded=True, after_erase=lambda: None):
    """Domain A erases a key while B is cut off, and dies. Gives the fault if `recover` undoes that."""
    host = Host()
    host.enter()
    ranks = job.launch(
        7, lambda r: {"address": address(r), "domain": "A" if r in A else "B", "copies": 3}
    )
    key, holders = next(
        (k, h)
        for k in (f"key{i}" for i in range(200))
        if len(set(h := job.holders(k)) & set(B)) == 2
    )
    for r in A:
        if r not in holders and crowded:
            assert ranks[r](CROWD) is None
    in_a, refusing = next(r for r in holders if r in A), [r for r in holders if r in B]
    put = f"store.put({key!r}, bytes(32_000_000))"
    version = until(lambda: isinstance(got := ranks[in_a](CALL, call=put), int) and got, "a put")
    time.sleep(1.5)
    host.nft(f"""table ip cut {{ chain c {{ type filter hook input priority 0; tcp flags & rst != 0 accept;
        ip saddr {addresses(A)} ip daddr {addresses(refusing)} meta l4proto tcp reject with tcp reset;
        ip saddr {addresses(A)} ip daddr {addresses(B)} drop; ip saddr {addresses(B)} ip daddr {addresses(A)} drop; }}; }}\n""")
    time.sleep(2)
    erased = ranks[in_a](CALL, call=f"store.erase({key!r})")
    print(
        f"{key} is on {holders}. With B cut off, the erase gives {erased}, and then a get",
        ranks[in_a](CALL, call=f"store.get({key!r}) and 'the value'"),
    )
    after_erase()
    kill_together(ranks, A)
    host.nft("flush ruleset\n")
    time.sleep(2)
    code, text = job.tool("recover", "--dead", "A")
    print(f"recover --dead A exits with {code}:\n{text}")
    time.sleep(1)
    got = ranks[B[0]](CALL, call=f"(item := store.get({key!r})) and item.version")
    print(f"a get then gives version {got}; the put had version {version}")
    if erased is True and code == 0 and got == version:
        return "an erased key is back, and recover did not ask for --accept-old-values"
    return None
