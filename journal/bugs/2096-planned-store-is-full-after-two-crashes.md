# A store with the memory that `holdfast plan` sets is Full, and stays unsafe, after two node crashes

Rank: 2. Status: open. Tests: `cases.memory.planned_store_is_full_after_two_crashes`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** Seven nodes get the plan's HOLDFAST_MEMORY for 1000 MiB of blocks, and hold that much. Two nodes crash. The blocks are rewritten from 4+3 to 2+3, which takes twice the memory on each survivor, and more than the plan allows. The job then replaces blocks by new ones, and erases each old one first.
Promise: docs/guarantees.md (after the promised faults every key is writable again), docs/topology.md and docs/settings.md (take the budget from `holdfast plan`), and docs/guarantees.md (the job outlives two nodes unaided).

**Cause** (read): memory_needs in src/kademlia/budget.cpp tries the loss of each node and of each domain, but not of two nodes, which leave a narrower code than one does. The control kills one node.
