# One keeper on a slow link makes a healthy rank's put of a block fail now and then

Rank: 3. Status: open. Tests: `cases.overload.slow_keeper_stalls_healthy_coder`.

**Found by** the model that fixed [bug 2502](2502-one-slow-writer-shuts-fuller-range.md), in that case's runs.

**How it shows.** One of eight nodes sends 10 Mbit/s, and its link is full. A healthy rank's puts of 24 MiB take 0.1 to 0.2 s, but one to three in a row failed in 6 of 24 runs, around the time that the node was suspended.
A slow link is to delay only its own calls.

**Cause,** traced in one stall. `FragmentSender` has one window and one line for all keepers. Between two puts it sends only what the slow keeper is still owed, so only late answers size the window: it fell to 29 KiB.
The next put's pieces then waited 2 s behind nine of those, which went one at a time. On busy processors the following puts wait for that scatter (`NodeTurns`).

**Not built.** Pieces that no put waits for could go last. But on a link that is slow for all, steady puts would then leave most stripes a fragment short. The rule would have to tell the late keeper from the others.
A keeper with a fixed delay of 40 to 200 ms did not show the fault in the simulator.
