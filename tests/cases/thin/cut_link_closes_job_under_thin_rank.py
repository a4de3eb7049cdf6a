"""After one cut link, a job closes under a healthy thin rank that is computing, and its result is never stored."""

# Needs: root.
# One link between two of eight nodes is cut, so the job suspends the storers of one of them. They still run and
# serve, and their thin ranks beat to them and are answered. But a suspended storer reports nothing, and tells its
# thin ranks to move only if a mate is up. So those count as silent for as long as the cut lasts, and after 30 s
# the job closes without them. Every other rank's `close` succeeds. A storer of that node (--control) is waited for.
# Promises: F1, and "`close` waits for all other ranks".

import time

from lab import CONTROL, run, say, until

NODES, WIDTH, COMPUTES = 8, 4, 42


def scenario(job):
    ranks = job.launch(
        NODES, WIDTH, 4, wired=True, storers=2, ranks_per_node=WIDTH, memory="100MiB"
    )
    for a, b in ((5, 6), (6, 5)):
        rule = f"ip saddr 10.9.0.{b + 1} drop"
        job.hosts[a].nft(
            f"table ip cut {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}\n"
        )

    def suspended_node():
        ranks[0]("len(store.put_many((f'k{n}', b'x') for n in range(200)))")
        down = set(ranks[0]("store.down_ranks()"))
        return next((n for n in (5, 6) if {n * WIDTH, n * WIDTH + 1} <= down), None)

    number = until(suspended_node, "a suspension") * WIDTH + (0 if CONTROL else 2)
    time.sleep(2)
    worker = ranks[number]
    say("down:", ranks[0]("store.down_ranks()"), "; rank", number, "computes for", COMPUTES, "s")
    for rank in ranks:
        if rank is not worker:
            rank.start("store.close()")
    closed = ranks[0].answer(COMPUTES)
    say("rank 0's close:", "succeeded" if closed is None else closed)
    time.sleep(2)
    put = worker("store.put('result', b'42')")
    say("the put of its result:", put)
    return (
        closed is None and f"the job closed under healthy rank {number}, whose put then gave {put}"
    )


if __name__ == "__main__":
    run(scenario)
