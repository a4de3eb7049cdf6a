# A thin rank's calls fail for seconds when all storers of its node pause

Rank: 3. Status: open. Tests: `cases.thin.calls_fail_while_all_storers_of_node_pause`.

**Found by** a model reading the manual, which admits it.

**How it showed.** With eight storers on the node, three puts in a row ended `Unknown` or `Unavailable`, in 2 runs of 2. With two storers none failed, in one run. Calls with `retry_for` are only delayed.

**Cause.** By reading: `MateScout` dials one storer at a time, at doubling intervals, and all of its own node's first. With seven mates it would reach another node only after the rank has given its gateway up, which takes 4 s.

**Fix.** Not built. [A patch](../unfinished/scout-asks-two-mates.patch) has it ask other nodes after two mates.

**Test.** The case is expected to fail. Its control passes.
