# `ibid`, `dito`, `undefined` and `not assigned` counted as domains

Rank: 1. Status: open. Tests: `kademlia.TopologyFile.RefusesAWordForNoDomainOrForTheOneAbove`, `cases.topology.table_that_reads_two_ways_is_accepted`.

**Found by** a model that tested topology tables, as a lead. Hosts of several chassis made one domain, apart from their own, as in [bug 634](634-other-ditto-marks-are-domains.md).

**Cause.** Only a list of words knew a placeholder.

**Fix.** A word for "as above" is now known by its place, in any language: it has no number, and continues the hosts of two numbered domains that are each written once.
A name of nothing but punctuation, in any script, is a placeholder. The list has the four words and their like.

**Cost.** A table such as `n1 c1`, `n2 spare`, `n3 c2`, `n4 spare` is refused until the rows of `spare` are together.

**Limit.** The list has to stay, as only its meaning tells one row's `undefined` from `hall`. A word that it lacks is a name if it stands below just one domain, or below names with no number.

**Open,** for that limit. The file is letter for letter a right one, so no reader can refuse it without refusing sound tables. `holdfast plan --topology` shows the count of domains.
