# A domain that a table writes with two kinds of hyphen, accent or decimal counts as two

Rank: 3. Status: open. Tests: `cases.membership.one_domain_in_two_unicode_spellings`.

**Found by** a model that tried to break the fix of [bug 643](643-one-domain-in-two-spellings.md). No loss was shown: in jobs of 7, 10 and 17 nodes, every key kept a copy outside the split chassis.

**Cause.** `skeleton_of` and `plain` know a list of characters, not Unicode's equivalences. They also miss `1,0`, and a comment with no blank before it.

**Not tried.** A longer list would miss the next pair. It needs Unicode's normalization, and so a library.
