"""With many ranks on a node, the store's default budget is half of the job's memory, not a quarter.

Eight ranks share Slurm's --mem=4G, as 128 would share 64G. They take 2 GiB between them. Repair may double
that, and buffers come on top, so the store alone can pass the limit. A model that was sized to the
other three quarters is killed for memory once the store fills. It holds below 1 GiB a rank.

Promise: docs/settings.md, "By default a node's ranks share a quarter of its tightest limit". No
page states a floor.
With --control the limit is 16G.
Needs: 16 GiB in the machine, which it does not use.
"""

from job import CONTROL, run

RANKS, LIMIT_MIB = 8, 16384 if CONTROL else 4096


def scenario(job):
    slurm = {"SLURM_MEM_PER_NODE": str(LIMIT_MIB), "SLURMD_NODENAME": "n0"}
    ranks = [
        job.add({**job.quiet_env(rank=rank, size=RANKS, node="n0"), **slurm})
        for rank in range(RANKS)
    ]
    assert [rank.answer() for rank in ranks] == ["open"] * RANKS
    share = job.status()["memory"]["budget_bytes"] / (LIMIT_MIB << 20)
    print(f"the budgets add up to {share:.2f} of the limit")
    return share > 0.26 and "the store takes more than its quarter"


run(scenario)
