"""Ranks keep the results of each killed guest's last writes, outside their budget.

Guests each overwrite the same 3,000 tiny keys, and are killed. With --control they close.
"""

from job import CONTROL, run

WORKERS = f"""
calls = [holdfast.Call.put(f"k{{n}}", b"1") for n in range(3000)]
for _ in range(300):
    if (child := os.fork()) == 0:
        guest = holdfast.attach(retry_for=60)
        guest.batch(calls)
        if {CONTROL}:
            guest.close()
        os.kill(os.getpid(), 9)
    os.waitpid(child, 0)
"""


def scenario(job):
    ranks = job.ranks(3, memory="4MiB")
    before = [rank.mib() for rank in ranks]
    job.process().must(WORKERS)
    growth = [rank.mib() - mib for rank, mib in zip(ranks, before)]
    print(result := f"ranks with a budget of 4 MiB have grown by {growth} MiB")
    return min(growth) > 16 and result


run(scenario)
