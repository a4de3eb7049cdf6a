# Machines with one name

## The problem

Six machines that all said `localhost` counted as one host, on which ranks count as nodes. With ranks dealt round robin, one machine held all copies of some ranges, and
its death lost them. The core knows only names, so start-up gives each machine its own.

The two mistakes are unequal. Two machines that pass for one cost a little spread, unless that leaves the job with one name. One machine that passes for two can hold two copies.

## What tells machines apart

| Evidence | Fails for |
|---|---|
| The rank's address | A host with several addresses, and containers of one host |
| `/etc/machine-id` | Nodes booted from one image, which are the ones that share a name |
| The boot ID | Namespaces on one kernel, and clones of a running VM |
| The network namespace's inode | Containers of one host; and it is the same on all real machines |

Containers and namespaces that stand in for machines look alike one by one, but not as a job. If the job spans several kernels, the boot ID decides, and a host's
containers stay one node. If it has one kernel, nothing survives that kernel whatever we do, so network stacks decide. Two ranks share a stack if one has the other's address
among its own. Only addresses in the roster count, since every host has the same `docker0`.

Names are only ever split. Merging different names on one kernel would be safer for containers with random host names, but would turn every job that names its nodes on one machine into one host.

## Restarts

The view has only names and addresses, so the tag is the evidence itself: `NAME@` and the boot ID or the address. Ranks that restart together on one spare
then reach the same name without talking. A rule that looked at which ranks are up was dropped, since two of them could see different views.
One case stays merged: in a job on several kernels, a name that needed no tag at launch turns up at a new address. That may be a spare, or a new container on the old host.
