# A topology table with single blanks was still read one column off

Rank: 1. Status: fixed. Tests: `cases.topology.single_blanks_shift_columns`, `kademlia.TopologyFile.RefusesSingleBlanksBetweenMoreThanTwoColumns`, `cases.topology.table_that_reads_two_ways_is_accepted`.

**Found by** a model testing the fix of [36](036-two-word-title-shifts-columns.md).

**How it showed.** `Node Name Chassis Slot OS` over `n1 c0 1 Debian 12` made the slots the domains.

**Cause.** The counts agree, and there is no alignment to go by.

**First fix.** A header between blanks was refused if it had a word that usually ends a title, such as name or ID. `Node Label` was still misread.

**Fix.** [Single blanks separate only a table of two columns](../ambiguous-tables.md), or one whose cells all stand under their titles. The error says so, and the list of words is gone.

**Test.** The last case failed before this fix, and passes now. `ReadsBlanksThatSeparateOneWay` has what must still be read.

**Cost.** `host chassis slot` over `n1 c1 1` now needs commas, tabs, alignment or two blanks.
