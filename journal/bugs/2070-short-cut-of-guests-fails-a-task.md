# With max_crashes=1, a sound task is set aside as failed after its owner, a guest, was cut off for 1 to 4 s while it waited for the task's input

Rank: 3. Status: fixed. Tests: `cases.coordination.short_cut_of_guests_fails_a_task`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Whether one cut does it depends on TCP's timers, so eight guests have a ledger and a cut each.
Promise: docs/ensembles.md and ensemble.h (only crashes fail a task); bug 1170 is the same fault, and counts as fixed.
With --control the guests are paused for as long instead.

**Cause** (read): the guest gives its silent gateway up (Guest::lose_gateway), and its GuestMove is lost in the cut. Its kernel then drops the socket, and resets the gateway's next packet. Gateway::adopt in src/guest/gateway.cpp takes any reset for a crash (Connection::was_cut).

**Fix.** Three parts.

- A guest that moves keeps its old socket half open, so its kernel goes on sending the notice and resets nothing.
- After a longer cut the kernel drops the socket all the same. So a gateway takes a reset for a crash only if it heard the guest in the last 0.3 s.
- An idle guest empties its socket, so that its exit is a close, which always counts.

**Wrong guess.** The second part alone seemed enough. The cuts of 1.9 to 4 s then passed, and those of 1.0 and 1.3 s still failed. By our reading the gateway got one resent segment and answered it, and the closed socket reset that answer.

**Test.** The case fails at 1a94ae0c, and passes with the fix.

**Cost.** A guest keeps up to four more descriptors. A guest that freezes for over 0.3 s with an answer unread, and then dies, does not count as a crash of its task.
