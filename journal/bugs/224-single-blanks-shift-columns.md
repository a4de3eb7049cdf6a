# A topology table with single blanks was still read one column off

Rank: 3. Status: open. Tests: `cases.topology.single_blanks_shift_columns`, `kademlia.TopologyFile.RefusesARowThatMayBeAColumnOff`, `cases.topology.table_that_reads_two_ways_is_accepted`.

**Found by** a model testing the fix of [36](036-two-word-title-shifts-columns.md).

**How it showed.** `Node Name Chassis Slot OS` over `n1 c0 1 Debian 12` made the slots the domains.

**Cause.** The counts agree, and there is no alignment to go by.

**Fix.** A header between blanks is refused if, before the columns that matter, one blank is followed by a word that usually ends a title: name, ID, address, number and a few more.

**What is left.** With any other second word, and a two-word cell in every row, such a file is letter for letter a right table with one more column. No reader can tell.
Refusing every table with single blanks would, but `host chassis` over `n1 c1` is the manual's own form.

**Test.** The case failed before the fix.

**Cost.** `host id chassis` now needs two blanks or commas.

**Open,** for that limit. The file is letter for letter a right one, so no reader can refuse it without refusing sound tables. `holdfast plan --topology` shows the count of domains.
