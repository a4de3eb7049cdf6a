# In a topology table, a comment with no blank before its `#` and a digit after it, as in `c1#2024 new fan`, makes a domain of its own

Rank: 1. Status: fixed. Tests: `kademlia.TopologyFile.RefusesSuchACommentWithOrWithoutABlank`, `cases.topology.comment_without_blank_splits_chassis`.

**Found by** a model that tried to break the fix of bug 628.

**Cause.** `refuse_comments` looked only for a blank before the `#`, so that `rack#3` is a name. It was shown with `plan`.

**Fix.** Each `#` in an unquoted domain is read both ways. If cutting the name there joins it to no other, both readings group the hosts alike, and the table passes.
Otherwise it is refused if the cut name is like a whole name of the table, as `c1` is like `c2`, or if the `#` has two of a comment's three traits: a number before it, a blank before it, and text after its own number.

**Rejected.** Refusing whenever the readings differ would refuse `rack#3` and `rack#4`.

**Cost.** `R1#2 left` beside `R1#2 right` needs quotes, as does `c2#1` beside `c2#2` and `c1`. A lone `c1 #2024 new fan`, which splits nothing, is read again.

**What that left.** `c1#4711` and `c1#4712` are two names, like `R1#1` and `R1#2`, if no row has a name like a plain `c1`. So are `left#2 fans` and `left#3 disks` if no row has `left`.

**Later.** Those are refused too. Where the readings differ, a `#` is a number sign only after a word such as `rack`, or before a label of one or two characters.
