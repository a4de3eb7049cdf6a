# After a domain has lost power, second tries crash ranks whose fragments are needed

Rank: 1. Status: fixed. Tests: `cases.coordination.second_tries_after_power_loss_crash_keepers`.

**Found by** a model testing the fixes for copies, blocks and second tries.

**How it showed.** Three ranks of one domain of 16 nodes hold bad tasks when the domain falls silent. Three other ranks take them at once, and crash. At least 169 of 240 blocks were lost in each of 4 runs. With the domain killed instead, as in bug 2150, none was lost in 3 runs.

**Cause.** `Takeovers::weigh` took the task of a silent node or domain at once, and asked nothing of `Safety`. No takeover from one silent owner entered the list of second tries, so any number ran at once.

**Fix.** Each enters the list, and waits while the crash of everyone on it could lose data. It does not wait for a margin, which may take 30 s. The case then passed in all of 6 runs.

**Cost.** Such takeovers count the blocks and write one shared record. No more run at once in a crew than its blocks have fragments to spare.
Simulated, with no blocks, one run: when 64 of 512 ranks lose power, the ledger ends 0.06 s late, against 0.03 s at 1a94ae0c. For 496 of 4,000 it is 0.41 s, against 0.05 s.
