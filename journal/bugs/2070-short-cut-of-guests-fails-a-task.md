# With max_crashes=1, a sound task is set aside as failed after its owner, a guest, was cut off for 1 to 4 s while it waited for the task's input

Rank: 3. Status: open. Tests: `cases.coordination.short_cut_of_guests_fails_a_task`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Whether one cut does it depends on TCP's timers, so eight guests have a ledger and a cut each.
Promise: docs/ensembles.md and ensemble.h (only crashes fail a task); bug 1170 is the same fault, and counts as fixed.
With --control the guests are paused for as long instead.

**Cause** (read): the guest gives its silent gateway up (Guest::lose_gateway), and its GuestMove is lost in the cut. Its kernel then drops the socket, and resets the gateway's next packet. Gateway::adopt in src/guest/gateway.cpp takes any reset for a crash (Connection::was_cut).
