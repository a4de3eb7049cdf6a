# Reading failure domains

The two mistakes are unequal. Reading two chassis as one domain wastes a chance to spread copies, and
`status` shows the low count. Reading one chassis as two can put every copy in it while `status` says
safe. So a form is read by its own grammar or refused, and what doubt remains leans towards merging.

The facts about Slurm come from its source at 26.11 (`src/plugins/topology/*/topology_*.c`,
`src/interfaces/topology.c`, `src/common/parse_config.c`), and from a real 22.05 of six nodes under three
leaves with dotted names, two spines, and a second leaf on two of the nodes. That version has only
trees, so the samples of blocks, rings, toruses and YAML follow the source and its manual pages.

| On that cluster | Before | After |
|---|---|---|
| `srun` | 1 domain | 3 |
| MPICH's `mpiexec`, one rank a node | 1 domain, the batch node's | None known |
| `srun`, with the output of `scontrol show topology` | Refused | 3 |
| `mpiexec`, with `topology.conf` | Refused | 3 |

## The address

Slurm joins names with dots and escapes nothing. The old reader counted dots from the left, so dotted
switches gave some middle part of a name. A ring's address is `ring0:3.node`, with the node's position,
so each node became a domain: the unsafe mistake. A torus does the same with coordinates.

| Option for dotted names | Verdict |
|---|---|
| Refuse them | The default would fail on such a site, though the address has all that is needed |
| Find where the leaf's name starts | Impossible: `a.b.c` over two levels reads two ways |
| Take all but the node's name | Right, since the switches above follow from the leaf. But it renames every ordinary domain |
| Take off the node's name, then one part for each higher level | Chosen. Ordinary names stay, and what is left of dotted ones is the same across a leaf |

A pattern that none of today's plugins writes is refused.

A node on two leaves gets `leaf[1-2]`, which stays a domain of its own. A rank cannot see whether other
nodes are on `leaf1` alone. Refusing would stop every site with two rails, where the name is right, and
the loss of one switch still cuts off one domain at most. A file shows the whole picture, so there
leaves with the same nodes merge, and a partial overlap is refused: merging it would let one typing
mistake join two racks.

## Whose variables they are

The old rule took a rank for `srun`'s if PMI's rank and size equalled Slurm's. That was a wrong guess.
Printing the variables showed that MPICH 4.0 with one rank a node passes the test: it leaves
`SLURM_PROCID`, `SLURM_NODEID` and `SLURM_STEP_NODELIST` as `srun` set them for its daemon, and overwrites
`SLURMD_NODENAME` and the address with the batch script's.

`MPI_LOCALNRANKS` tells the two apart, and was the first fix. It gave way to comparing `SLURMD_NODENAME`
with the step's node at `SLURM_NODEID`, which needs no launcher's private variable and also yields the
true name. That name is used only when the file lacks the host name, as `mpiexec` over ssh from inside
a step could copy those variables too. Open MPI could not be tried: it does not start on a cluster that
has only loopback. It gets the same distrust.

Slurm's name is used only to find the domain. As the node's name, it would count several `slurmd` on
one machine as several machines.

## Files

One reader used to guess the form and the separator line by line, so any line of two words was a host
and a domain, `cn1 slots=32` included. Now the file is first known as YAML, Slurm's `Key=Value` or a table,
and a table has one separator.

- `topology.yaml` may hold several topologies. Two that cover the same nodes need not nest, so mixing
  them could split a chassis. The default comes first, as in Slurm's address; others count if they are
  about other nodes, as with a partition of GPUs. Debian's archive of yaml-cpp does not link into a shared
  library, so it is copied along like fmt. Its name ends in `.so.0.7`, which the wheel's rule had to learn.
- `cn1 32` is a count of slots or a rack's number, and nothing in the file says which. Refusing all
  numbers breaks `n1 1`, `n2 2`, which is ordinary. Numbers that are all equal or all even are refused,
  and a header settles it. A hostfile with unequal counts, one of them odd, is still read as domains.
- An empty domain is not filled from the row above: that is right for merged cells and wrong for a gap.
  It is allowed if another row gives that host a domain.

Of 364 generated variants of ten samples (line endings, separators, titles, quoting and so on), 212 read as
before, 122 are refused as before, 29 are newly read, and one that was misread is refused. Of 79 small
files written to probe the edges, three sorts were read rightly and now need a header or quotes: mixed
forms or separators, even rack numbers, and `n1,Rack 1` beside `n2,Chassis 2`. That comparison also
caught a mistake of the new reader, which took `rack1n1,Rack 1` for a list of hosts.

The hope was for less code, and it failed: 818 lines became about 1,190. The table reader lost
its guess for each line, but the checks for titles and lists of hosts had to stay, as ordinary files
rely on them. YAML, includes, addresses and node names are new.
