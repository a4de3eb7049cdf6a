# After a domain has lost power, second tries crash ranks whose fragments are needed

Rank: 1. Status: open. Tests: `cases.coordination.second_tries_after_power_loss_crash_keepers`.

**Found by** a model testing the fixes for copies, blocks and second tries.

**How it showed.** Three ranks of one domain of 16 nodes hold bad tasks when the domain falls silent. Three other ranks take them at once, and crash. At least 169 of 240 blocks were lost in each of 4 runs. With the domain killed instead, as in bug 2150, none was lost in 3 runs.

**Cause.** `Takeovers::weigh` answers `kTake` if `is_one_silence && is_hardware`. That path asks nothing of `Safety`, though the one that is taken 2 s later does. Neither enters the list of second tries, so any number run at once.
