# The default memory budget

## The problem

The budget was a quarter of the least limit, divided by the ranks at one IP address, and at least 256 MiB. A model testing limits found three ways in which that is wrong.
These are single runs on real processes:

| Set-up | Before | After |
|---|---|---|
| Six containers with their own networks, under one limit of 2 GiB | 512 MiB each, and a rank was killed | 170 MiB each, and puts end `Full` |
| Six ranks with 6 GiB each, on one network | 256 MiB | 1,536 MiB |
| Slurm's `--mem=1G`, enforced by polling | 32,240 MiB, and no put ended `Full` | 256 MiB, and puts end `Full` |

## Options

| Option | Result |
|---|---|
| Count ranks by boot ID | Mends the first row, and not the second |
| Count the processes in each cgroup | It cannot tell ranks from others, and they start at different times |
| **Each rank names its limits, and rank 0 divides each among those that named it** | Kept. A cgroup is named by its inode, as paths differ between containers |

A restart has no roster. It takes its rank's share of the launch, which the view carries, and lowers that if its limits are lower or its machine is more crowded.
Counting its present neighbours would give the first rank on a spare node the whole quarter. A restart that moves from a limit of its own into a shared one of the same size is not noticed.

The floor of 256 MiB may take half of a share, as repair may overdraw a budget twofold. Ancestors that a container cannot see are known only with cgroup v1.

## Uneven nodes

Ranges are dealt out by rank, so a node with six times the ranks fills first. Weighting the placement would change the IDs, and was not tried. `open` and `plan` instead compute when the first rank is full.
With 24 ranks on one of six nodes, `open` said 85.3 MiB, and puts ended `Full` at 81.

The tests' Slurm declares 100 MB a processor and does not enforce it, while some cases store 500 MiB. It now sets `HOLDFAST_MEMORY`.
