# `rack 1 top #4711` and `rack 1 top #4712` counted as two domains, as did `1` and `1.0 #2024 new fan`

Rank: 1. Status: fixed. Tests: `cases.topology.comment_after_word_splits_rack`, `kademlia.TopologyFile.RefusesSuchACommentWithOrWithoutABlank`.

**Found by** a model that tried to break the fix of [bug 638](638-comment-without-blank-splits-chassis.md). The tables had been refused until that fix. It was shown with `plan`.

**Cause.** Only the last word before a `#` was searched for a number, and a name that was cut there kept its zero decimals.

**Fix.** Before a blank and a `#`, a number anywhere counts again, unless every name of the table ends in a number sign. Cut names are compared as whole ones are.

**Cost.** `Row 1 Rack #1` and `Row 1 Rack #2` beside `hall` need quotes, as they have the very form of such comments.
