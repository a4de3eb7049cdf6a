"""If a caller whose link to a primary drops large packets also puts values of 4 KB, its gets of blocks go on failing."""

# Needs: root.
# The rule: after about 4 s the caller's large values go through another rank, and one call may
# fail at each new try of the link. In the control the other thread's values have 8 bytes.

import threading
import time

from lab import CONTROL, get, put, run, say

SECONDS = 48


def work(store, block, other, size):
    began, results = time.monotonic(), []

    def put_others():
        while time.monotonic() < began + SECONDS:
            put(store, other, size)
            time.sleep(0.1)

    threading.Thread(target=put_others).start()
    while time.monotonic() < began + SECONDS:
        results.append((round(time.monotonic() - began), get(store, block)[0]))
        time.sleep(0.1)
    return results


def scenario(job):
    ranks = job.launch(9, domains=3, wired=True, copies=3)
    lists = {f"k{n}": job.holders(f"k{n}") for n in range(60)}
    key, caller = next(
        (key, rank)
        for key, holders in lists.items()
        for rank in range(9)
        if not any(rank in other and holders[0] in other for other in lists.values())
    )
    primary = lists[key][0]
    other = next(each for each in lists if each != key and lists[each][0] == primary)
    assert ranks[caller](put, key, 1_000_000)[0] == "ok"
    time.sleep(2)
    for node, peer in (caller, primary), (primary, caller):
        rule = f"ip saddr 10.9.0.{peer + 1} meta length > 1400 drop;"
        chain = f"chain input {{ type filter hook input priority 0; {rule} }};"
        job.sh(node, "nft", "-f", "-", text=f"table ip mtu {{ {chain} }}\n")
    results = ranks[caller](work, key, other, 8 if CONTROL else 4000)
    failed = [at for at, how in results if how != "ok" and at > 6]
    say(f"{len(results)} gets; after 6 s they failed at {failed}")
    if len(failed) > 4:
        return f"{len(failed)} gets of 1 MB, of 2 s each, failed between 6 and {SECONDS} s"


if __name__ == "__main__":
    run(scenario)
