# `chaos` and `check` said that promise 1 was kept in a run that had lost blocks

Rank: 2. Status: fixed. Tests: `Report.ManyFindingsOfOneFlawHideNoOther`.

**Found by** a model reading the records of [bug 4800](4800-put-leaves-block-outside-the-odds.md).

**Cause.** A run kept its first 20 findings on keys outside the recorded sample, of whatever kind. Twenty overdue puts in storing left no room for the audit's losses.
Such a run always failed, but could name the wrong promises. An earlier "kept" is unproven if its run had 20 such findings.

**Fix.** It keeps 20 of each kind.
