# A guest that only watches the job believes a cut-off gateway for good

Rank: 2. Status: fixed. Tests: `cases.guests.guest_believes_cut_off_gateway`.

**Found by** a model testing the clients and connectors.

**How it showed.** A guest reached every rank, and its gateway was cut off from the others. For as long as was tried, 40 s, its `down_ranks` was empty and its `status` said `unavailable`.
The job had two ranks down, and was `safe`. The case shows it in 3 of 3 runs, and 0 of 2 if the guest first gets a key. It also shows at 1a94ae0c.
The manual says that a guest moves if its rank fails.

**Cause.** `Guest::seek_better_gateway` does nothing unless a call on keys is under way. Questions about the job stay with the gateway, as it may be all that is left, and no other rank is tried.

**Fix.** A guest sends an echo with each request for the view, which is answered too soon for the usual one. If the gateway is in doubt, and only questions about the job are under way,
the guest dials one other rank, at most every 2 s (`gateway_scout.h`). It moves only if that rank has no doubt of its own. So it keeps a gateway that is all that is left.

The command's tools do not move for a question, as `recover` must give its order to the rank whose view it has read.

**Test.** The case showed the fault before the fix. It passes now, also with `--control`.

**Cost.** One more small packet each way for a view. The answer to the first question still comes from the old gateway.
