# A domain that a table writes with two kinds of hyphen, accent or decimal counts as two

Rank: 3. Status: open. Tests: `kademlia.TopologyFile.RefusesNamesThatReadTheSameInAnyScript`, `cases.topology.one_domain_in_two_unicode_spellings`, `cases.topology.table_that_reads_two_ways_is_accepted`.

**Found by** a model that tried to break the fix of [bug 643](643-one-domain-in-two-spellings.md). No loss was shown: in jobs of 7, 10 and 17 nodes, every key kept a copy outside the split chassis.

**Cause.** `skeleton_of` and `plain` knew a list of characters, not Unicode's equivalences. They also missed `1,0`, and a comment with no blank before it.

**Fix.** Names are compared by Unicode's own data: decomposed, case-folded, and without punctuation or invisible characters. That replaces the folding of Latin-1 and the list of typeset ditto marks,
and covers the capitals of Greek and Cyrillic, which were a lead. Their letters that look Latin count as those. The fold only refuses, and never merges. `KeepsApartNamesThatReadOneWay` has what must still pass.

| Source of the data | Verdict |
|---|---|
| ICU or utf8proc | A new dependency for every package, and the documented build of earlier releases would fail |
| The C library | It has no decomposition, and its case depends on each host's locales |
| A table that `unicode_folds.py` prints | Chosen |

**Cost.** A generated file of 110 KB. One table cannot have both `a1` and `α1`.

**Limit.** The table ends at U+FFFF. `Sud` and `Süd` are two names, as racks may be lettered `A` and `Ä`.

**Open,** for that limit. The file is letter for letter a right one, so no reader can refuse it without refusing sound tables. `holdfast plan --topology` shows the count of domains.
