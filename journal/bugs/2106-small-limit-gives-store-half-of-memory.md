# With many ranks on a node, the store's default budget is half of the job's memory, not a quarter

Rank: 3. Status: fixed. Tests: `cases.memory.small_limit_gives_store_half_of_memory`, `config.Memory.ASmallShareGivesAQuarterToo`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** Eight ranks share Slurm's --mem=4G, as 128 would share 64G. They take 2 GiB between them. Repair may double that, and buffers come on top, so the store alone can pass the limit. A model that was sized to the other three quarters is killed for memory once the store fills. It holds below 1 GiB a rank.
Promise: docs/settings.md, "By default a node's ranks share a quarter of its tightest limit". No page states a floor.
With --control the limit is 16G.

**Cause** (read, and borne out by the control): default_memory_budget in src/bootstrap/memory_shares.cpp raises a rank's budget to 256 MiB, or to half of its share.

**Fix.** The floor is gone, so the default is a quarter of the share.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** With under 1 GiB a rank, the default budget is smaller by up to a half. A job that relied on it must set `HOLDFAST_MEMORY`.
