# Beside lost keys, `put_array` and `erase_array` ended `Unknown` at every repeat

Rank: 2. Status: fixed, and never released. Tests: `cases.fills.array_beside_lost_keys_stays_unknown`.

**Found** by a model testing fills. In a range whose older keys were lost, a small array was written, yet its put raised `Unknown` at once. So did a checkpoint's put.
The manual says to repeat such a call, so a program that follows it would loop, and never see `Lost`.

**Cause.** The key's list of uploads is read beside the write. A filler cannot tell that there never was a list, so that read is `Lost`. Any failure after the write was reported as `Unknown`.

**Fix.** If every write has been answered, a lost list is no failure. Any chunks that it named are left to the sweep that follows a reset.
