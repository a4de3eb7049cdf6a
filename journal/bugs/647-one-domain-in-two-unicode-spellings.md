# A domain that a table writes with two kinds of hyphen, accent or decimal counts as two

Rank: 1. Status: fixed. Tests: `kademlia.TopologyFile.ShowsBothNamesThatDifferOnlyInAnAccentHyphenOrDecimalMark`, `kademlia.TopologyFile.RefusesNamesThatReadTheSameInAnyScript`, `cases.topology.one_domain_in_two_unicode_spellings`, `cases.topology.table_that_reads_two_ways_is_accepted`.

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

**Second fix.** `Sud` and `Süd` were still two names. [Accents no longer tell names apart](../ambiguous-tables.md), so such a table is refused, and the error shows both. So is one with racks `A` and `Ä`.
The generated table has since given way to [utf8proc](../csv-tables.md#unicode).

**Proof for the rest.** Names with other letters, such as `Süd` and `Sued`, or `left` and `lfet`, are two names. A site with two such racks writes the same bytes, as in [bug 760](760-words-for-no-domain.md), which has the test.
