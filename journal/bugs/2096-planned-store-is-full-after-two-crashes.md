# A store with the memory that `holdfast plan` sets is Full, and stays unsafe, after two node crashes

Rank: 2. Status: fixed. Tests: `cases.memory.planned_store_is_full_after_two_crashes`.

**Found by** a model testing memory, at 1a94ae0c.

**How it showed.** Seven nodes get the plan's HOLDFAST_MEMORY for 1000 MiB of blocks, and hold that much. Two nodes crash. The blocks are rewritten from 4+3 to 2+3, which takes twice the memory on each survivor, and more than the plan allows. The job then replaces blocks by new ones, and erases each old one first.
Promise: docs/guarantees.md (after the promised faults every key is writable again), docs/topology.md and docs/settings.md (take the budget from `holdfast plan`), and docs/guarantees.md (the job outlives two nodes unaided).

**Cause** (read): memory_needs in src/kademlia/budget.cpp tries the loss of each node and of each domain, but not of two nodes, which leave a narrower code than one does. The control kills one node.

**Fix.** `memory_needs` also tries pairs of nodes. Up to 128 ranks it tries all of them. In a larger job one of the two is among the nodes whose loss alone is worst, so a worse pair may be missed there.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`. After the two crashes the store is safe, at 63% of the advised 796 MiB.

**Cost.** `plan` advises more: 756 MiB where it advised 695 in the manual's example. That example takes 1.2 s, and took 0.8.
