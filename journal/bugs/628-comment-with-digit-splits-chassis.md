# A comment that began with a digit became part of a domain's name, so one chassis could hold every copy

Rank: 1. Status: fixed. Tests: `kademlia.TopologyFile.RefusesACommentThatWouldSplitADomain`.

**Found by** a model testing the operator's tools. e3f1ec6 has it too.

**How it showed.** `n1,c1   #2024-05 new PSU` made a domain of its own, and `status` said that the job survives the loss of any.

**Cause.** `#` before a digit starts no comment, so that `Rack #5` is a name.

**Fix.** An unquoted domain with a blank before `#` is refused, unless only digits follow, and what stands before it has no digit and is no domain itself.

**What that left.** `left #4711` and `left #4712` cannot be told from two racks, if no row has a plain `left`.

**Later.** Those are refused too. Where the readings differ, a `#` is a number sign only after a word such as `rack`, or before a label of one or two characters.
