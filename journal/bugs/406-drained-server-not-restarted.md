# Under `launch`, a drained `holdfast serve` was not restarted on the spare

Rank: 3. Status: fixed. Tests: `cases.leaving.drained_server_is_not_restarted`.

**Found by** a model testing the operator's tools. e3f1ec6 has it too.

**Cause.** A drained server exits with 0, and a rank that had exited with 0 counted as done. Any program that ends well on `Closed` was treated so, with its work undone.

**Fix.** A rank that the view shows as drained before it had finished is not done, whatever its exit code.

**Cost.** None is known.
