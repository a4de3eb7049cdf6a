# A spare that the topology file lacked was found useless only when it was needed

Rank: 3. Status: fixed. Tests: `cases.hosts.spare_outside_the_topology_is_useless`.

**Found by** a model testing `launch` as a lab would use it.

**How it showed.** The job started without a word, and failed when it lost a host.

**Cause.** Each rank looks up only itself, and a spare has no rank.

**Fix.** Each node looks itself up before the start, and the launch is refused if only a spare fails. The script could not do the lookup, as a host's own name need not be the one in the list.
