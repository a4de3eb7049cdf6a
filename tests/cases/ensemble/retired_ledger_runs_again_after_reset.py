"""After `recover --reset-lost`, a retired ledger hands out its tasks again, or says that none was
finished.
"""

import json
import subprocess
import time

from procs import BUILD, CONTROL, run


def tool(job, *arguments):
    command = [BUILD + "/bin/holdfast", *arguments]
    return subprocess.run(command, env=job.env(), capture_output=True, text=True, timeout=60).stdout


def scenario(job):
    ranks = job.ranks(8, copies=3)
    worker = job.guest()
    worker.must("""
ledgers = [store.ledger(f'cycle/{n}', 3) for n in range(300)]
for ledger in ledgers:
    for task in ledger: assert task.finish()
    ledger.retire()""")
    dead = [h["rank"] for h in json.loads(tool(job, "locate", "key", "--json"))["holders"]]
    dead = dead[:2] if CONTROL else dead
    for r in dead:
        ranks[r].pause()
    for r in dead:
        ranks[r].kill()
    time.sleep(3)
    named = ",".join(map(str, dead))
    print(tool(job, "recover", "--dead-ranks", named, "--reset-lost", "--accept-old-values"))
    time.sleep(1.5)
    zero, again = worker("""
zero = sum(ledger.progress() != 3 for ledger in ledgers)
zero, sum(any([task.finish() for task in store.ledger(f'cycle/{n}', 3)]) for n in range(300))""")
    return (zero or again) and (
        f"of 300 retired ledgers, {zero} have lost their count and {again} had tasks finished again"
    )


run(scenario)
