"""After HOLDFAST_DIR was deleted and written again, `recover` brings an erased key back without
its flag.
"""

# Needs: root.

import glob
import os
import shutil
import subprocess
import sys
import time

from job import CONTROL, run

NOTES_ONLY = "ONLY_NOTES_ARE_DELETED" in os.environ
A, B = [0, 1, 2, 3], [4, 5, 6]
if not os.environ.get("IN_OWN_NETWORK"):
    if subprocess.run(["unshare", "-n", "true"]).returncode:
        sys.exit(2)
    os.execvpe(
        "unshare",
        ["unshare", "-n", sys.executable, "-B", *sys.argv],
        {**os.environ, "IN_OWN_NETWORK": "1"},
    )

CALL = """
try: result = eval(call)
except holdfast.Error as error: result = type(error).__name__
"""


def address(rank):
    return f"127.0.0.{rank + 10}"


def addresses(ranks):
    return "{ " + ", ".join(map(address, ranks)) + " }"


def nft(command):
    subprocess.run(["nft", command], check=True)


# The rank's program runs under `ulimit -d` of 1 GiB, and takes all of that but 24 MiB.
CROWD = """
import mmap, resource
resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30))
arrays = mmap.mmap(-1, (1000 << 20) - int(open("/proc/self/statm").read().split()[5]) * 4096, mmap.MAP_PRIVATE)
"""


def scenario(job):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    ranks = job.launch(
        7, lambda r: {"address": address(r), "domain": "A" if r in A else "B", "copies": 3}
    )
    key, holders = next(
        (k, h)
        for k in (f"key{i}" for i in range(200))
        if len(set(h := job.holders(k)) & set(B)) == 2
    )
    for r in A:
        if r not in holders:
            assert ranks[r](CROWD) is None
    in_a, refusing = next(r for r in holders if r in A), [r for r in holders if r in B]
    version = ranks[in_a](CALL, call=f"store.put({key!r}, bytes(32_000_000))")
    assert isinstance(version, int), version
    time.sleep(1.5)
    nft(f"""table ip cut {{ chain c {{ type filter hook input priority 0; tcp flags & rst != 0 accept;
        ip saddr {addresses(A)} ip daddr {addresses(refusing)} meta l4proto tcp reject with tcp reset;
        ip saddr {addresses(A)} ip daddr {addresses(B)} drop; ip saddr {addresses(B)} ip daddr {addresses(A)} drop; }}; }}""")
    time.sleep(2)
    erased = ranks[in_a](CALL, call=f"store.erase({key!r})")
    print(
        f"{key} is on {holders}. With B cut off, the erase gives {erased}, and then a get",
        ranks[in_a](CALL, call=f"store.get({key!r}) and 'the value'"),
    )
    if not CONTROL:
        shutil.rmtree(glob.glob(job.dir + "/holdfast.restarts.*")[0] if NOTES_ONLY else job.dir)
    time.sleep(4)
    print("the directory has", sorted(os.listdir(job.dir)))
    for r in A:
        ranks[r].pause()
    for r in A:
        ranks[r].kill()
    nft("flush ruleset")
    time.sleep(2)
    code, text = job.tool("recover", "--dead", "A")
    print(f"recover --dead A exits with {code}:\n{text}")
    time.sleep(1)
    got = ranks[B[0]](CALL, call=f"(item := store.get({key!r})) and item.version")
    print(f"a get then gives version {got}; the put had version {version}")
    if erased is True and code == 0 and got == version:
        return "an erased key is back, and recover did not ask for --accept-old-values"


run(scenario)
